package io.deltaspan.engine.mst;

import io.deltaspan.common.ByteReader;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Borůvka's algorithm for a graph whose cells decide few edges, because most edges are cut. After
 * the {@link VertexLinks}, it takes the edges in growing passes of ascending weight. The first
 * passes form a giant component, so the {@link PassEdges} discard most of the heavier edges, as in
 * Filter-Kruskal.
 */
final class FilterBoruvka {
  /** A random graph of this density has a giant component, but still few cycles. */
  private static final double FIRST_PASS_EDGES_PER_VERTEX = 0.625;

  /** Each pass adds this share of the edges before it. */
  private static final double PASS_GROWTH = 0.5;

  private static final int BYTES_PER_VERTEX = 80;
  private static final int BYTES_PER_STORED_EDGE = 20;
  private static final int BYTES_PER_PASS_EDGE = 32;
  private static final int BATCH_LENGTH = 256;

  /** The words of a component's lightest edge. A token is never 0. */
  private static final int WEIGHT = 0;

  private static final int EDGE_ID = 1;
  private static final int NEIGHBOR = 2;
  private static final int TOKEN = 3;
  private static final int WORD_COUNT = 4;

  private final Exchange exchange;
  private final int[] rankOfCell;
  private final ForestMarks marks;
  private final RoundLog rounds;
  private final boolean combinesCandidates;
  private final DistributedSets sets;
  private final EdgesByWeight[] cells;
  private final LabelCache proposed = new LabelCache();

  /** By index in {@link #sets}, the lightest edge that was offered in this round. */
  private final long[] lightest;

  private final IntArrayList offeredIndexes;
  private final long[] batch = new long[BATCH_LENGTH * WORD_COUNT];
  private final int[] batchIndexes = new int[BATCH_LENGTH];

  private final PassEdges edges;
  private final SelectedEdges selected;

  /** Keeps the loads that prefetch a batch from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  FilterBoruvka(
      Exchange exchange,
      AssignedSnapshot snapshot,
      ForestOptions options,
      IntFunction<EdgesByWeight> cellReader,
      ForestMarks marks,
      RoundLog rounds) {
    this.exchange = exchange;
    rankOfCell = snapshot.rankOfCell();
    this.marks = marks;
    this.rounds = rounds;
    combinesCandidates = options.isEnabled(Optimization.COMBINED_CANDIDATES);
    sets =
        new DistributedSets(
            exchange, snapshot, options.isEnabled(Optimization.DEDUPLICATED_QUERIES));
    cells = new EdgesByWeight[snapshot.getCellsOfRank(exchange.getRank()).length];
    Arrays.setAll(cells, cellReader);
    edges = new PassEdges(exchange, cells, sets);
    selected = new SelectedEdges(cells);
    offeredIndexes = new IntArrayList();
    lightest = new long[Math.multiplyExact(WORD_COUNT, sets.countIndexes())];
  }

  /** Returns the share of the edges of {@code cellIndexes} that one pass has memory for, if any. */
  static double computeFittingShare(SnapshotLayout layout, int[] cellIndexes, long budgetBytes) {
    double freeBytes = (double) budgetBytes;
    double passBytes = 1;
    for (int cell : cellIndexes) {
      freeBytes -= (double) BYTES_PER_VERTEX * layout.cellVertexCounts()[cell];
      freeBytes -= (double) BYTES_PER_STORED_EDGE * layout.cellEdgeCounts()[cell];
      passBytes += (double) BYTES_PER_PASS_EDGE * layout.cellEdgeCounts()[cell];
    }
    return freeBytes / passBytes;
  }

  /** Collective: marks the forest. */
  void runPasses(SnapshotLayout layout, PassLimits limits, double fittingShare, Worker worker) {
    VertexLinks.linkVertices(exchange, cells, sets, selected);
    rounds.endRound(sets.countIndexes());
    double share =
        FIRST_PASS_EDGES_PER_VERTEX * layout.vertexCount() / Math.max(1, layout.edgeCount());
    for (double totalShare = share; ; totalShare += share) {
      limits.startPass(Math.min(share, fittingShare));
      worker.reportProgress("merging components", Math.sqrt(limits.getProgress()));
      sets.compressPaths();
      sets.selectGiant();
      edges.collectEdges(limits);
      while (Reductions.matchAny(exchange, edges.count > 0)) {
        int workCount = edges.count;
        mergeComponents();
        edges.updateEnds();
        rounds.endRound(workCount);
      }
      if (limits.isLastPass()) {
        selected.markEdges(exchange, rankOfCell, marks);
        return;
      }
      share = PASS_GROWTH * totalShare;
    }
  }

  /**
   * Collective: links every component but the giant along its lightest edge, and selects that edge.
   */
  private void mergeComponents() {
    exchange.exchangeRecords(this::sendCandidates, this::receiveCandidates);
    int[] indexes = offeredIndexes.toIntArray();
    offeredIndexes.clear();
    long[] neighbors = new long[indexes.length];
    long[] tokens = new long[indexes.length];
    for (int slot = 0; slot < indexes.length; slot++) {
      int offset = WORD_COUNT * indexes[slot];
      neighbors[slot] = lightest[offset + NEIGHBOR];
      tokens[slot] = ~lightest[offset + TOKEN];
      lightest[offset + TOKEN] = 0;
    }
    sets.linkRoots(indexes, neighbors, indexes.length);
    exchange.exchangeRecords(
        outbox -> {
          for (long token : tokens) {
            outbox.beginRecord((int) (token >>> 32)).putInt((int) token);
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            long origin = edges.origins[records.getInt()];
            selected.selectEdge((int) (origin >>> 32), (int) origin);
          }
        });
  }

  /** A cell's edges ascend, so only the first one of a component in a cell can be its lightest. */
  private void sendCandidates(Exchange.Outbox outbox) {
    long[] ends = edges.ends;
    long[] origins = edges.origins;
    int currentSlot = -1;
    for (int edge = 0; edge < edges.count; edge++) {
      int slot = (int) (origins[edge] >>> 32);
      if (slot != currentSlot) {
        currentSlot = slot;
        proposed.clear();
      }
      long weight = cells[slot].getWeight((int) origins[edge]);
      long edgeId = cells[slot].getEdgeId((int) origins[edge]);
      for (int end = 2 * edge; end < 2 * edge + 2; end++) {
        if (!sets.isGiant(ends[end])
            && (!combinesCandidates || proposed.putIfAbsent(ends[end], end) == end)) {
          outbox
              .beginRecord(sets.getRank(ends[end]))
              .putVarLong(sets.getIndex(ends[end]))
              .putVarLong(weight)
              .putVarLong(edgeId)
              .putVarLong(ends[end ^ 1])
              .putVarLong(edge);
        }
      }
    }
  }

  /** Decodes a batch before it compares, so that the batch's cache misses overlap. */
  private void receiveCandidates(int senderRank, ByteReader records) {
    while (records.hasRemaining()) {
      int count = 0;
      for (; count < BATCH_LENGTH && records.hasRemaining(); count++) {
        batchIndexes[count] = (int) records.getVarLong();
        batch[WORD_COUNT * count + WEIGHT] = records.getVarLong();
        batch[WORD_COUNT * count + EDGE_ID] = records.getVarLong();
        batch[WORD_COUNT * count + NEIGHBOR] = records.getVarLong();
        batch[WORD_COUNT * count + TOKEN] = ~((long) senderRank << 32 | records.getVarLong());
      }
      long sum = 0;
      for (int row = 0; row < count; row++) {
        int offset = WORD_COUNT * batchIndexes[row];
        sum += lightest[offset + WEIGHT] + lightest[offset + TOKEN];
      }
      prefetchSum += sum;
      for (int row = 0; row < count; row++) {
        offerEdge(batchIndexes[row], WORD_COUNT * row);
      }
    }
  }

  private void offerEdge(int index, int batchOffset) {
    int offset = WORD_COUNT * index;
    if (lightest[offset + TOKEN] == 0) {
      offeredIndexes.add(index);
    } else if (!EdgeRun.isLighter(
        batch[batchOffset + WEIGHT],
        batch[batchOffset + EDGE_ID],
        lightest[offset + WEIGHT],
        lightest[offset + EDGE_ID])) {
      return;
    }
    System.arraycopy(batch, batchOffset, lightest, offset, WORD_COUNT);
  }
}
