package io.deltaspan.engine.verify;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.DecimalSums;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** One worker's check of the distances from at most 64 consecutive sources, its lanes. */
final class DistanceBatch {
  /** A block is read in one SIMD sweep, whose rows take as much memory again. */
  private static final int READ_BLOCK_WIDTH = 16;

  /** Fewer lanes do not repay {@link #sortBySource}. */
  private static final int MIN_SORTED_LANE_COUNT = 4;

  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final DistanceLayout arithmetic;
  private final int wordCount;
  private final List<CellLayout> layouts;
  private final ViolationLog violations;
  private final int firstSource;
  private final int laneCount;

  /** The words of the distances, by cell slot, lane and local index. */
  private final long[][][] distances;

  private final List<CellSupport> supports = new ArrayList<>();

  DistanceBatch(
      Exchange exchange,
      AssignedSnapshot snapshot,
      List<CellLayout> layouts,
      ViolationLog violations,
      int firstSource,
      int laneCount) {
    this.exchange = exchange;
    this.snapshot = snapshot;
    arithmetic = snapshot.layout().weightFormat().toDistanceLayout();
    wordCount = arithmetic.getWordCount();
    this.layouts = layouts;
    this.violations = violations;
    this.firstSource = firstSource;
    this.laneCount = laneCount;
    distances = new long[layouts.size()][laneCount][];
  }

  /** Collective: checks the batch and returns the summary of each lane. */
  List<DistanceVerifier.Summary> verifyLanes(
      long[] sourceAddresses, StoredDistances stored, CopyLinks links) {
    for (int slot = 0; slot < layouts.size(); slot++) {
      supports.add(new CellSupport(layouts.get(slot).getLocalCount()));
      for (int first = 0; first < laneCount; first += READ_BLOCK_WIDTH) {
        exchange.checkAborted();
        int count = Math.min(READ_BLOCK_WIDTH, laneCount - first);
        long[][] block =
            stored.readBlock(layouts.get(slot).cellIndex(), firstSource + first, count);
        for (int lane = first; lane < first + count; lane++) {
          readLane(block[lane - first], slot, lane, sourceAddresses[firstSource + lane]);
        }
      }
    }
    links.mergeIntoCopies(distances, wordCount);
    for (int slot = 0; slot < layouts.size(); slot++) {
      CellArcs cell =
          laneCount < MIN_SORTED_LANE_COUNT ? getCell(slot) : sortBySource(getCell(slot));
      long[] weights = arithmetic.convertWeights(cell.weights());
      for (int lane = 0; lane < laneCount; lane++) {
        exchange.checkAborted();
        CellSupport support = supports.get(slot);
        long[] values = distances[slot][lane];
        support.addSupportedVertices(
            wordCount == 1
                ? checkArcs(cell, values, support, lane)
                : checkExactArcs(cell, weights, values, support, lane),
            lane);
      }
      supports.get(slot).linkLevelArcs(cell, snapshot.layout().directed());
    }
    propagateSupport(links);
    IntStream.range(0, layouts.size()).forEach(this::reportUnsupportedVertices);
    return collectSummaries();
  }

  private CellArcs getCell(int slot) {
    return CellArcs.load(snapshot.openReader(), layouts.get(slot).cellIndex(), Direction.FORWARD);
  }

  /** Returns the arcs by ascending source, so that a check reads the distances in sequence. */
  private static CellArcs sortBySource(CellArcs cell) {
    int[] starts = new int[cell.layout().getLocalCount() + 1];
    for (int source : cell.sources()) {
      starts[source + 1]++;
    }
    for (int vertex = 1; vertex < starts.length; vertex++) {
      starts[vertex] += starts[vertex - 1];
    }
    int[] order = new int[cell.getArcCount()];
    for (int edge = 0; edge < order.length; edge++) {
      order[starts[cell.sources()[edge]]++] = edge;
    }
    return new CellArcs(
        cell.layout(),
        cell.vertexIds(),
        RadixSort.permute(cell.sources(), order),
        RadixSort.permute(cell.targets(), order),
        RadixSort.permute(cell.weights(), order),
        RadixSort.permute(cell.edgeIds(), order),
        RadixSort.permute(cell.arcIndexes(), order));
  }

  private void readLane(long[] owned, int slot, int lane, long sourceAddress) {
    CellLayout layout = layouts.get(slot);
    if (owned.length != layout.ownedCount() * wordCount) {
      violations.addViolation(
          () ->
              "source index %d: cell %d has %d distances for %d vertices"
                  .formatted(
                      firstSource + lane,
                      layout.cellIndex(),
                      owned.length / wordCount,
                      layout.ownedCount()));
    }
    long[] values = new long[layout.getLocalCount() * wordCount];
    System.arraycopy(owned, 0, values, 0, Math.min(owned.length, layout.ownedCount() * wordCount));
    distances[slot][lane] = values;
    long[] masks = supports.get(slot).getMasks();
    long[] unreachable = arithmetic.createDistances(1);
    for (int vertex = 0; vertex < layout.ownedCount(); vertex++) {
      if (!arithmetic.isDistance(values, vertex)) {
        if (arithmetic.compareDistances(values, vertex, unreachable, 0) != 0) {
          arithmetic.copyDistance(unreachable, 0, values, vertex);
          reportVertex(slot, lane, vertex, "its stored value encodes no distance");
        }
        masks[vertex] |= 1L << lane;
      }
    }
    if (VertexAddress.getCellIndex(sourceAddress) == layout.cellIndex()) {
      int source = VertexAddress.getLocalIndex(sourceAddress);
      masks[source] |= 1L << lane;
      if (!Arrays.equals(arithmetic.getDistance(values, source), new long[wordCount])) {
        reportVertex(slot, lane, source, "it is the source");
      }
    }
  }

  /**
   * Reports violated arcs, and returns a bitmap of the vertices with a tight arc from a smaller
   * distance. An undirected edge can only be violated or tight from its end with the smaller
   * distance.
   */
  private long[] checkArcs(CellArcs cell, long[] values, CellSupport support, int lane) {
    boolean float64 = snapshot.layout().weightFormat().float64();
    long swapsEnds = snapshot.layout().directed() ? 0 : -1;
    int[] sources = cell.sources();
    int[] targets = cell.targets();
    long[] weights = cell.weights();
    // One bit per vertex fits in the L1 cache; the support masks do not.
    long[] tightHeads = new long[Math.ceilDiv(values.length, Long.SIZE)];
    for (int edge = 0; edge < sources.length; edge++) {
      int source = sources[edge];
      int target = targets[edge];
      long difference = values[target] - values[source];
      long swap = (difference >> 63) & swapsEnds;
      long tailDistance = values[source] + (difference & swap);
      long headDistance = values[target] - (difference & swap);
      if (tailDistance == UNREACHABLE) {
        continue;
      }
      // Unsigned, so a fixed-point sum cannot wrap; an infinite double exceeds every distance.
      long bound = float64 ? addDoubles(tailDistance, weights[edge]) : tailDistance + weights[edge];
      if (Long.compareUnsigned(bound, headDistance) < 0 || headDistance == UNREACHABLE) {
        reportArc(cell, values, lane, edge, swap == 0 ? target : source);
      } else if (difference == 0 && bound == headDistance) {
        support.addLevelEdge(cell, edge, lane);
      } else {
        long slack = bound - headDistance;
        int head = target ^ ((source ^ target) & (int) swap);
        tightHeads[head >>> 6] |= ((slack - 1) & ~slack) >>> 63 << head;
      }
    }
    return tightHeads;
  }

  /** {@link #checkArcs} for distances and {@code weights} of several words. */
  private long[] checkExactArcs(
      CellArcs cell, long[] weights, long[] values, CellSupport support, int lane) {
    boolean directed = snapshot.layout().directed();
    long[] tightHeads = new long[Math.ceilDiv(values.length / wordCount, Long.SIZE)];
    long[] bound = new long[wordCount];
    for (int edge = 0; edge < cell.getArcCount(); edge++) {
      int source = cell.sources()[edge];
      int target = cell.targets()[edge];
      int order = arithmetic.compareDistances(values, source, values, target);
      int tail = directed || order <= 0 ? source : target;
      int head = source ^ target ^ tail;
      if (values[tail * wordCount] == UNREACHABLE) {
        continue;
      }
      arithmetic.addDistances(values, tail, weights, edge, bound, 0);
      int slack = arithmetic.compareDistances(bound, 0, values, head);
      if (slack < 0) {
        reportArc(cell, values, lane, edge, head);
      } else if (slack == 0 && order == 0) {
        support.addLevelEdge(cell, edge, lane);
      } else if (slack == 0) {
        tightHeads[head >>> 6] |= 1L << head;
      }
    }
    return tightHeads;
  }

  private static long addDoubles(long distance, long weight) {
    return Double.doubleToRawLongBits(
        Double.longBitsToDouble(distance) + Double.longBitsToDouble(weight));
  }

  private void propagateSupport(CopyLinks links) {
    long[][][] masks =
        supports.stream()
            .map(support -> new long[][] {support.getMasks()})
            .toArray(long[][][]::new);
    long changedCellCount;
    do {
      links.mergeIntoOriginals(masks);
      links.mergeIntoCopies(masks, 1);
      changedCellCount = 0;
      for (CellSupport support : supports) {
        changedCellCount += support.propagateSupport() ? 1 : 0;
      }
    } while (Reductions.sumValue(exchange, changedCellCount) > 0);
  }

  private void reportUnsupportedVertices(int slot) {
    long[] masks = supports.get(slot).getMasks();
    for (int vertex = 0; vertex < layouts.get(slot).ownedCount(); vertex++) {
      for (long lanes = ~masks[vertex] & (-1L >>> -laneCount); lanes != 0; lanes &= lanes - 1) {
        reportVertex(
            slot,
            Long.numberOfTrailingZeros(lanes),
            vertex,
            "no path from the source has that length");
      }
    }
  }

  private void reportVertex(int slot, int lane, int vertex, String reason) {
    violations.addViolation(
        () ->
            "source index %d: %s, but %s"
                .formatted(
                    firstSource + lane,
                    describeVertex(getCell(slot), distances[slot][lane], vertex),
                    reason));
  }

  /** Only the primary copy reports, so that a cut edge counts once. */
  private void reportArc(CellArcs cell, long[] values, int lane, int edge, int head) {
    int tail = cell.sources()[edge] ^ cell.targets()[edge] ^ head;
    if (cell.sources()[edge] < cell.layout().getFirstGhost()) {
      violations.addViolation(
          () ->
              "source index %d: %s, but %s and edge %d from it has weight %s"
                  .formatted(
                      firstSource + lane,
                      describeVertex(cell, values, head),
                      describeVertex(cell, values, tail),
                      cell.edgeIds()[edge],
                      snapshot.layout().weightFormat().format(cell.weights()[edge])));
    }
  }

  private String describeVertex(CellArcs cell, long[] values, int vertex) {
    long distance = arithmetic.roundDistance(values, vertex);
    return "vertex "
        + cell.vertexIds()[vertex]
        + (distance == UNREACHABLE
            ? " is unreachable"
            : " has distance " + snapshot.layout().weightFormat().format(distance));
  }

  private List<DistanceVerifier.Summary> collectSummaries() {
    long[] reachedCounts = new long[laneCount];
    long[] maxima = new long[laneCount];
    List<BigDecimal> sums = new ArrayList<>();
    for (int lane = 0; lane < laneCount; lane++) {
      ExactSum sum = new ExactSum(snapshot.layout().weightFormat());
      for (int slot = 0; slot < layouts.size(); slot++) {
        long[] values =
            arithmetic.roundDistances(distances[slot][lane], layouts.get(slot).ownedCount());
        for (int vertex = layouts.get(slot).ownedCount() - 1; vertex >= 0; vertex--) {
          if (values[vertex] != UNREACHABLE) {
            reachedCounts[lane]++;
            maxima[lane] = Math.max(maxima[lane], values[vertex]);
            sum.add(values[vertex]);
          }
        }
      }
      sums.add(sum.toDecimal());
    }
    long[] totalCounts = exchange.allReduce(reachedCounts, Exchange.Reducer.SUM);
    long[] totalMaxima = exchange.allReduce(maxima, Exchange.Reducer.MAX);
    List<BigDecimal> totalSums = DecimalSums.sumAcrossWorkers(exchange, sums);
    return IntStream.range(0, laneCount)
        .mapToObj(
            lane ->
                new DistanceVerifier.Summary(
                    totalCounts[lane], totalMaxima[lane], totalSums.get(lane)))
        .toList();
  }
}
