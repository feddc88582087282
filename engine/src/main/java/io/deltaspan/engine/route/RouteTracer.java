package io.deltaspan.engine.route;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.snapshot.SnapshotLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Recovers the routes of many pairs by the rule of {@link ArcKind}, as one {@link RouteTree} per
 * source.
 *
 * <p>The trees of a block of sources grow together, so that they share their round trips ({@link
 * RouteBlock}). A block has as many pairs as the tracer's memory and the cells' caches allow. An
 * instance belongs to one thread (journal/bulk-routes.md).
 */
public final class RouteTracer {
  /** Receives the routes of the consecutive pairs from {@code start} to {@code end}, exclusive. */
  public interface TreeConsumer {
    /** Returns false to end the trace after this tree. */
    boolean acceptTree(RouteTree tree, int start, int end);
  }

  /** The heap that a tracer may use. */
  public interface Memory {
    long getSizeBytes();

    /** Waits for more memory, for one tree. Returns false if there is no more. */
    boolean expandReservation();
  }

  /** The cells to which a route may still return: those around its current end. */
  private static final int CACHED_CELLS_PER_ROUTE = 8;

  /** Fewer targets rarely shrink a region of zero weight, so its refusal takes larger steps. */
  private static final int LEVEL_DIVISOR = 32;

  /**
   * A tree with more arcs per target gets more memory, since its parts would repeat shared arcs.
   */
  private static final int LONG_ROUTE_ARC_COUNT = 64;

  private final SnapshotLayout layout;
  private final RouteCells cells;
  private final RouteOptions options;
  private final long[] sourceAddresses;
  private final long maxSweepCount;
  private final Memory memory;

  /** Adapts to the size of the previous block's trees. */
  private long maxPairCount = Integer.MAX_VALUE;

  /** A part of the targets of the smallest tree that did not fit alone. */
  private int maxTargetCount = Integer.MAX_VALUE;

  /**
   * @param sourceAddresses by the index of the source
   * @param maxSweepCount the {@link TightArcs} that all cells together can cache for a block
   */
  public RouteTracer(
      SnapshotLayout layout,
      RouteCells cells,
      RouteOptions options,
      long[] sourceAddresses,
      long maxSweepCount,
      Memory memory) {
    this.layout = layout;
    this.cells = cells;
    this.options = options;
    this.sourceAddresses = sourceAddresses;
    this.maxSweepCount = maxSweepCount;
    this.memory = memory;
  }

  /** Estimates the {@link TightArcs} that the routes of one source use at a time. */
  public static long estimateSweepCount(SnapshotLayout layout, long targetCount) {
    return Math.min(layout.countCells(), CACHED_CELLS_PER_ROUTE * targetCount);
  }

  /**
   * The pairs are ordered by source, and each of {@code targets} is reachable from its source.
   * Returns the number of pairs that {@code consumer} has received.
   */
  public int traceRoutes(int[] sources, long[] targets, TreeConsumer consumer) {
    return traceRoutes(sources, targets, 0, consumer);
  }

  /** For a {@code consumer} that allocates {@code consumerNodeBytes} for each node of a tree. */
  public int traceRoutes(
      int[] sources, long[] targets, long consumerNodeBytes, TreeConsumer consumer) {
    int start = 0;
    while (start < sources.length) {
      RouteBlock block =
          new RouteBlock(layout, cells, options, memory.getSizeBytes(), consumerNodeBytes);
      int[] cuts = cutBlock(sources, start, block.getMaxArcCount());
      List<RouteTree> trees = new ArrayList<>();
      for (int run = 0; run + 1 < cuts.length; run++) {
        int source = sources[cuts[run]];
        long[] runTargets = Arrays.copyOfRange(targets, cuts[run], cuts[run + 1]);
        trees.add(new RouteTree(source, sourceAddresses[source], runTargets, options));
      }
      if (!block.growTrees(trees)) {
        boolean isLevel = trees.removeFirst().hasMostlyLevelArcs();
        int targetCount = cuts[1] - start;
        if (targetCount <= Math.ceilDiv(block.getMaxArcCount(), LONG_ROUTE_ARC_COUNT)
            && memory.expandReservation()) {
          maxTargetCount = Integer.MAX_VALUE;
        } else if (targetCount > 1) {
          maxTargetCount = Math.ceilDiv(targetCount, isLevel ? LEVEL_DIVISOR : 2);
        } else {
          throw createRefusal(isLevel, block.getMaxArcCount());
        }
        continue;
      }
      long arcCount = trees.stream().mapToLong(RouteTree::countChargedArcs).sum();
      maxPairCount = (cuts[trees.size()] - start) * block.getMaxArcCount() * 7 / 8 / arcCount;
      for (int run = 0; run < trees.size(); run++) {
        trees.get(run).finishRoutes();
        start = cuts[run + 1];
        if (!consumer.acceptTree(trees.get(run), cuts[run], start)) {
          return start;
        }
      }
    }
    return start;
  }

  private DeltaspanException createRefusal(boolean isLevel, long maxArcCount) {
    String reason =
        isLevel
            ? "a route crosses a region of more than %d zero-weight edges, the limit for the %d MiB of this node's memory for routes; `path` still finds it"
            : "a route has more than %d edges, the limit for the %d MiB of this node's memory for routes";
    return new DeltaspanException(
        ErrorCode.INSUFFICIENT_CAPACITY,
        reason.formatted(maxArcCount, memory.getSizeBytes() >> 20));
  }

  /** Returns the first pair of each source of the block at {@code start}, then the block's end. */
  private int[] cutBlock(int[] sources, int start, long maxArcCount) {
    long pairLimit = Math.max(1, Math.min(maxPairCount, maxArcCount / 2));
    IntArrayList cuts = IntArrayList.of(start);
    long sweepCount = 0;
    for (int first = start, end; first < sources.length; first = end) {
      end = first + 1;
      while (end < sources.length && sources[end] == sources[first]) {
        end++;
      }
      sweepCount += estimateSweepCount(layout, end - first);
      long pairCount = (long) end - start;
      if (end - first > maxTargetCount
          || sweepCount > maxSweepCount
          || pairCount > pairLimit
          || pairCount + (long) RouteTree.OVERHEAD_ARC_COUNT * cuts.size() > maxArcCount) {
        // A source is divided only if it is alone, since each part traces its shared arcs again.
        if (first == start) {
          long targetLimit = Math.clamp(maxArcCount / 2, 1, maxTargetCount);
          cuts.add(start + (int) Math.min(pairCount, targetLimit));
        }
        break;
      }
      cuts.add(end);
    }
    return cuts.toIntArray();
  }
}
