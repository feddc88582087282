package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.BucketLimits;
import io.deltaspan.engine.deltastepping.BucketSchedule;
import io.deltaspan.engine.deltastepping.DeltaStepping;
import io.deltaspan.engine.deltastepping.DistanceTable;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.SuperstepReport;
import io.deltaspan.engine.deltastepping.WorkBudget;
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
 * LandmarkGraph}). No saving exceeds the source's, so narrow lanes cannot overflow.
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
final class LandmarkSearch implements DistanceTable {
  private final Exchange exchange;
  private final LandmarkGraph graph;
  private final long originKey;
  private final LandmarkBlock[] blocks;

  /** The running phase ends when no smaller key is pending. */
  private long keyLimit;

  /** {@code tables} has the savings of each block; {@code originKey} is the largest offset. */
  LandmarkSearch(
      Exchange exchange,
      int[] rankOfCell,
      LandmarkGraph graph,
      LandmarkTable[] tables,
      long originKey) {
    this.exchange = exchange;
    this.graph = graph;
    this.originKey = originKey;
    blocks = new LandmarkBlock[tables.length];
    Arrays.setAll(
        blocks,
        index -> new LandmarkBlock(exchange, rankOfCell, graph, index, tables[index], originKey));
  }

  /** Starts {@code source} at a row that this worker owns. */
  void addSource(int source, int row) {
    blocks[source / LaneFormat.MAX_LANE_COUNT].addSource(source % LaneFormat.MAX_LANE_COUNT, row);
  }

  /** Collective: runs the search. Returns the cluster-wide work, without the reached arcs. */
  WorkCounters runSearch(WeightFormat format, long delta, DoubleConsumer progressListener) {
    SearchOptions options = SearchOptions.withInitialDelta(delta);
    // Keys below originKey are sparse and those above it dense, so each range is a search with its
    // own Δ.
    keyLimit = originKey;
    WorkCounters work = DeltaStepping.runSearch(exchange, this, format, options, _ -> {});
    keyLimit = WeightFormat.UNREACHABLE;
    work = work.add(DeltaStepping.runSearch(exchange, this, format, options, progressListener));
    long relaxationCount = Arrays.stream(blocks).mapToLong(LandmarkBlock::getRelaxationCount).sum();
    return work.withRelaxations(
        Reductions.sumValue(exchange, relaxationCount) - work.relaxationCount(),
        -work.reachedArcCount());
  }

  @Override
  public int getSearchCount() {
    return 1;
  }

  @Override
  public long getArcCount() {
    return (long) blocks.length * graph.getArcCount();
  }

  @Override
  public BucketLimits getBucketLimits() {
    return BucketLimits.LANES;
  }

  @Override
  public long[] relaxBuckets(
      Exchange.Outbox outbox,
      BucketSchedule[] schedules,
      WorkBudget budget,
      SuperstepReport report) {
    ByteWriter broadcast = new ByteWriter();
    for (LandmarkBlock block : blocks) {
      block.relaxBucket(outbox, schedules[0], keyLimit, report, broadcast);
    }
    report.ignorePendingFrom(0, keyLimit);
    return HubBroadcast.createOperand(broadcast);
  }

  @Override
  public void receiveUpdates(ByteReader records) {
    LandmarkBlock.receiveUpdates(blocks, records);
  }

  @Override
  public void applyHubUpdates(long[] updates) {
    LandmarkBlock.receiveHubBroadcast(blocks, HubBroadcast.readRecords(updates));
  }
}
