package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import java.util.Arrays;

/** One worker's state of the sources that are the lanes of one {@link RowStore}. */
final class MultiSourceBlock {
  /**
   * The rows after those of the graph, which hold seeds and the rows that other workers have sent.
   */
  static final int SCRATCH_ROW_COUNT = 64;

  /** Shorter rows do not repay the filter's branches. */
  static final int MIN_LONG_ROW_LENGTH = 12;

  final MultiSourceGraph graph;
  final RowStore store;
  final ScanQueue queue;

  /** The arcs that each tile may still scan in this superstep. */
  final long[] tileBudgets;

  /** The arcs that were scanned in this superstep. */
  long superstepArcCount;

  /** The smallest priority of the rows that were sent in this superstep. */
  long sentMinimum;

  /** The changed lanes of the rows that {@link #listArcs} has listed. */
  private long listedLanes;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** With many hops, most arcs stay in their tile, whose rows are in the cache. */
  private final boolean prefetchesHeads;

  /** Few arcs of a long row improve anything, so a cheaper kernel finds them first. */
  final boolean filtersArcs;

  /** See {@link RowStore#blendPriorities}. */
  private final boolean blendsPriorities;

  /** The initial value of every lane. */
  final long ceiling;

  MultiSourceBlock(
      MultiSourceGraph graph, RowFormat format, long ceiling, boolean blendsPriorities) {
    this.blendsPriorities = blendsPriorities;
    this.ceiling = ceiling;
    prefetchesHeads = MultiSourceSearch.getPreferredLaneCount(graph) == RowFormat.MAX_LANE_COUNT;
    filtersArcs =
        format.isVectorized()
            && !prefetchesHeads
            && graph.localArcs.countArcs(0, graph.tailCount)
                >= (long) MIN_LONG_ROW_LENGTH * graph.tailCount;
    this.graph = graph;
    store = RowStore.create(format, graph.rowCount + SCRATCH_ROW_COUNT);
    queue =
        graph.innerArcs == null
            ? new RowQueue(graph.tailCount)
            : new GroupQueue(graph.tailCount, graph.innerArcs.firstRow);
    tileBudgets = new long[queue.tileMinima.length];
  }

  /** Prepares the block for new sources. */
  void reset() {
    store.fillLanes(0, graph.rowCount, ceiling);
    queue.clear();
  }

  /**
   * Takes over the unsaturated lanes of a finished search in {@code narrow}, which are exact, and
   * queues those that an arc may take to the saturation.
   */
  void resumeSearch(RelaxationList list, RowStore narrow) {
    long saturation = narrow.format.getSaturation();
    long[] distance = new long[1];
    for (int row = 0; row < graph.rowCount; row++) {
      long lanes = narrow.findLanesBelow(row, saturation);
      long maxWeight = lanes == 0 ? 0 : graph.findWeightBound(row);
      for (long rest = lanes; rest != 0; rest &= rest - 1) {
        int lane = Long.numberOfTrailingZeros(rest);
        distance[0] = narrow.getKey(row, lane);
        if (distance[0] < saturation - maxWeight) {
          store.setDistance(row, lane, distance);
        } else {
          addSeed(list, row, lane, distance);
        }
      }
    }
  }

  /** Lowers one lane to {@code distance}, as an arc of weight zero from a scratch row. */
  void addSeed(RelaxationList list, int row, int lane, long[] distance) {
    store.fillLanes(graph.rowCount, graph.rowCount + 1, ceiling);
    store.setDistance(graph.rowCount, lane, distance);
    list.tails[0] = graph.rowCount;
    list.arcs[0] = RelaxationList.packArc(row, 0);
    Arrays.fill(list.words, 0, distance.length, 0);
    list.size = 1;
    relaxArcs(list, 1L << lane);
  }

  /**
   * Appends the {@code arcs} of {@code row} from {@code from} to {@code to}, which {@link
   * #relaxList} will relax in at least {@code lanes}. Relaxes {@code list} whenever it is full.
   */
  void listArcs(RelaxationList list, RowArcs arcs, int row, int from, int to, long lanes) {
    boolean readsWords = store.format.laneBits() == Long.SIZE;
    int arc = from;
    if (filtersArcs && to - from >= MIN_LONG_ROW_LENGTH) {
      for (; arc < to; arc += Long.SIZE) {
        if (list.size > RelaxationList.CAPACITY - Long.SIZE) {
          relaxList(list);
        }
        listedLanes |= lanes;
        arcs.appendImprovingArcs(row, arc, Math.min(to, arc + Long.SIZE), list, store, lanes);
      }
      return;
    }

    listedLanes |= lanes;
    while (to - arc > RelaxationList.CAPACITY - list.size) {
      int count = RelaxationList.CAPACITY - list.size;
      arcs.appendArcs(row, arc, count, list, readsWords);
      arc += count;
      relaxList(list);
      listedLanes = lanes;
    }
    arcs.appendArcs(row, arc, to - arc, list, readsWords);
  }

  void relaxList(RelaxationList list) {
    relaxArcs(list, listedLanes & -1L >>> -store.format.laneCount());
    listedLanes = 0;
  }

  /**
   * Relaxes and removes the arcs of {@code list} in at least {@code lanes}, and queues the heads.
   */
  void relaxArcs(RelaxationList list, long lanes) {
    for (long columns = store.findColumns(lanes); columns != 0; columns &= columns - 1) {
      int lane = Long.numberOfTrailingZeros(columns);
      prefetchSink += prefetchesHeads ? store.prefetchHeads(list, lane) : 0;
      int count = store.relaxColumn(list, lane);
      count = graph.tailCount < graph.rowCount ? list.keepRowsBelow(graph.tailCount, count) : count;
      store.findPriorities(list, count, lane);
      if (blendsPriorities) {
        store.blendPriorities(list, count);
      }
      count = graph.hasPotentials() ? addPotentials(list, count) : count;
      queue.addRows(list, count);
    }
    list.size = 0;
  }

  /**
   * Drops the improvements that no arc of their row can pass on, and returns the others' number.
   */
  private int addPotentials(RelaxationList list, int count) {
    long[] potentials = graph.potentials;
    prefetchSink += list.prefetchPairs(potentials, count);
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int row = list.heads[index];
      long value = list.priorities[index];
      list.heads[keptCount] = row;
      list.lanes[keptCount] = list.lanes[index];
      list.priorities[keptCount] = value + potentials[2 * row];
      keptCount += (int) ((potentials[2 * row + 1] - (ceiling - value)) >>> 63);
    }
    return keptCount;
  }

  /** Returns the weight from which the arcs of {@code row} improve no lane that has changed. */
  long findWeightLimit(int row, long priority) {
    return ceiling - (priority - graph.potentials[2 * row]);
  }
}
