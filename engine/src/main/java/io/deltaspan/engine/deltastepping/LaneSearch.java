package io.deltaspan.engine.deltastepping;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.LaneFormat;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import java.util.Arrays;
import java.util.function.DoubleConsumer;

/**
 * One worker's part of a bulk-synchronous Δ-stepping search in which blocks of 64 sources are the
 * lanes of one row per vertex, so that they share every cache miss and message. All blocks share
 * their supersteps and buckets.
 *
 * <p>With the offset A(s) the distance from s to a landmark, and the potential D(v) that from the
 * landmark to v, the distance from s to v is at most A(s) + D(v). A lane holds the <em>saving</em>:
 * how much shorter the best known path is than that. All savings start at 0, except A(s) + D(s) at
 * the source itself, and an arc offers its target the saving less its reduced weight ({@link
 * LaneGraph}). No saving exceeds the source's, so narrow lanes cannot overflow.
 *
 * <p>Buckets are ranges of D(v) - saving, the distance less A(s). That aligns the sources: all
 * reach the landmark together, and every lane of v is final when the search reaches D(v). An arc is
 * light while its weight is below the row's largest changed saving, since only then it leads to a
 * bucket before D(v). Light arcs are relaxed whenever a lane changes, and the heavy ones once, at
 * D(v). In a small-world graph savings are small and nearly all arcs are heavy.
 *
 * <p>An arc to another worker is sent as it is relaxed. A changed hub goes to its owner, which
 * broadcasts it on the next barrier. The search is label-correcting, so neither the buckets nor the
 * order of messages affect the result.
 */
final class LaneSearch {
  private final Exchange exchange;
  private final LaneGraph graph;
  private final long originKey;
  private final LaneBlock[] blocks;

  /** {@code tables} has the savings of each block; {@code originKey} is the largest offset. */
  LaneSearch(
      Exchange exchange, int[] rankOfCell, LaneGraph graph, LaneTable[] tables, long originKey) {
    this.exchange = exchange;
    this.graph = graph;
    this.originKey = originKey;
    blocks = new LaneBlock[tables.length];
    Arrays.setAll(
        blocks,
        index -> new LaneBlock(exchange, rankOfCell, graph, index, tables[index], originKey));
  }

  /** Starts {@code source} at a row that this worker owns. */
  void addSource(int source, int row) {
    blocks[source / LaneFormat.MAX_LANE_COUNT].addSource(source % LaneFormat.MAX_LANE_COUNT, row);
  }

  /** Collective: runs the search. Returns the cluster-wide work, without the reached arcs. */
  WorkCounters runSearch(WeightFormat format, long delta, DoubleConsumer progressListener) {
    long arcCount = blocks.length * Reductions.sumValue(exchange, graph.getArcCount());
    Exchange.Reducer reducer = HubBroadcast.createReducer(SuperstepReport.createReducer(1, 1));
    long busiestWork = 0;
    long totalWork = 0;
    // The approach to the landmark is sparse and ends abruptly, so its Δ must not carry over.
    for (long keyLimit : new long[] {originKey, WeightFormat.UNREACHABLE}) {
      BucketSchedule schedule =
          new BucketSchedule(format, SearchOptions.withInitialDelta(delta), BucketLimits.LANES);
      do {
        long[] reduction =
            exchange.runSuperstep(
                outbox -> relaxBucket(outbox, schedule, keyLimit),
                (_, records) -> LaneBlock.receiveUpdates(blocks, records),
                reducer);
        LaneBlock.receiveHubBroadcast(blocks, HubBroadcast.readRecords(reduction));
        SuperstepReport total = new SuperstepReport(1, HubBroadcast.readReport(reduction));
        schedule.advanceBucket(total, 0, arcCount);
        busiestWork += total.getBusiestWork();
        totalWork += total.getTotalWork();
        progressListener.accept(Math.min(1, totalWork / (arcCount + 1.0)));
      } while (schedule.getMinimum() < keyLimit);
    }
    long relaxationCount = Arrays.stream(blocks).mapToLong(LaneBlock::getRelaxationCount).sum();
    return WorkCounters.ofWork(busiestWork, totalWork, exchange.getWorkerCount())
        .withRelaxations(Reductions.sumValue(exchange, relaxationCount), 0);
  }

  private long[] relaxBucket(Exchange.Outbox outbox, BucketSchedule schedule, long keyLimit) {
    SuperstepReport report = new SuperstepReport(1);
    ByteWriter broadcast = new ByteWriter();
    for (LaneBlock block : blocks) {
      block.relaxBucket(outbox, schedule, keyLimit, report, broadcast);
    }
    return HubBroadcast.createOperand(report.encode(new long[0]), broadcast);
  }
}
