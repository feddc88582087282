package io.deltaspan.engine.verify;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.runtime.DecimalSums;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks a stored forest by certificate: it is the minimum spanning forest under (weight, edge id)
 * exactly if it is acyclic and connects the ends of every other edge by lighter edges.
 *
 * <p>Each cell checks what it can alone, in edge order. The heaviest edge of a cycle must be
 * unclaimed. The lightest edge that leaves a group of interior vertices must be claimed, and is
 * contracted. The other edges go to the {@link CrossCellCheck}; if the unclaimed ones exceed the
 * memory budget, it runs in several passes.
 */
public final class ForestVerifier {
  /** The verdict, and the totals recomputed from the stored forest. */
  public record Result(Verdict verdict, long edgeCount, BigDecimal totalWeight) {}

  /**
   * An unclaimed edge's columns, its two groups and their lightest edges, with room for array
   * growth.
   */
  private static final int BYTES_PER_UNCLAIMED_EDGE = 512;

  /** The same for a claimed edge, which every pass keeps. */
  private static final long BYTES_PER_CLAIMED_EDGE = 300;

  /** The unclaimed edges of a pass may take this fraction of the budget in any case. */
  private static final int MIN_WINDOW_DIVISOR = 8;

  private final SnapshotReader reader;
  private final PartSource forestParts;
  private final ViolationLog violations;
  private final CrossCellCheck crossCellCheck;
  private final ExactSum totalWeight;

  /** This pass checks the unclaimed cross-cell edges number {@code [windowStart, windowEnd)}. */
  private final long windowStart;

  private final long windowEnd;
  private long unclaimedCount;
  private long claimedCount;

  private ForestVerifier(
      Worker worker,
      AssignedSnapshot snapshot,
      PartSource forestParts,
      ViolationLog log,
      int pass) {
    reader = snapshot.openReader();
    this.forestParts = forestParts;
    // A pass after the first would repeat all violations but those of its window of unclaimed
    // edges, so it discards the others.
    violations = pass == 0 ? log : new ViolationLog();
    crossCellCheck = new CrossCellCheck(worker.getExchange(), violations, log);
    totalWeight = new ExactSum(snapshot.layout().weightFormat());
    long budgetBytes = worker.getMemoryBudgetBytes();
    long claimedBytes =
        estimateClaimedBytes(snapshot.layout()) / worker.getExchange().getWorkerCount();
    long windowBytes = Math.max(budgetBytes / MIN_WINDOW_DIVISOR, budgetBytes - claimedBytes);
    long windowLength = Math.max(1, windowBytes / BYTES_PER_UNCLAIMED_EDGE);
    windowStart = pass * windowLength;
    windowEnd = windowStart + windowLength;
  }

  /** Returns the memory of all workers for the forest edges between boundary vertices and hubs. */
  public static long estimateClaimedBytes(SnapshotLayout layout) {
    return BYTES_PER_CLAIMED_EDGE * (layout.boundaryVertexCount() + layout.hubCount());
  }

  /** Collective; the result is complete on rank 0. */
  public static Result verifyForest(
      Worker worker, AssignedSnapshot snapshot, PartSource forestParts) {
    Exchange exchange = worker.getExchange();
    ViolationLog violations = new ViolationLog();
    for (int pass = 0; ; pass++) {
      ForestVerifier verifier = new ForestVerifier(worker, snapshot, forestParts, violations, pass);
      for (int cellIndex : snapshot.getCellsOfRank(exchange.getRank())) {
        exchange.checkAborted();
        verifier.checkCell(EdgesByWeight.load(snapshot.openReader(), cellIndex));
      }
      verifier.crossCellCheck.checkEdges();
      long[] counts = {
        verifier.claimedCount, Math.max(0, verifier.unclaimedCount - verifier.windowEnd)
      };
      long[] totals = exchange.allReduce(counts, Exchange.Reducer.SUM);
      if (totals[1] == 0) {
        List<BigDecimal> weight = List.of(verifier.totalWeight.toDecimal());
        return new Result(
            violations.collectVerdict(exchange),
            totals[0],
            DecimalSums.sumAcrossWorkers(exchange, weight).getFirst());
      }
    }
  }

  static String describeMissingEdge(long edgeId) {
    return "edge " + edgeId + " is not in the forest, and no lighter forest edges connect its ends";
  }

  private void checkCell(EdgesByWeight cell) {
    CellLayout layout = cell.getLayout();
    BitSet claims = readClaims(cell);
    int[] connected = IntStream.range(0, layout.getLocalCount()).toArray();
    int[] contracted = connected.clone();
    int[] sources = new int[cell.getEdgeCount()];
    int[] targets = new int[sources.length];
    cell.unpackEnds(0, sources.length, sources, targets);
    for (int edge = 0; edge < cell.getEdgeCount(); edge++) {
      int source = sources[edge];
      int target = targets[edge];
      if (source >= layout.getFirstGhost()) {
        if (claims.get(edge)) {
          reportClaim(cell.getEdgeId(edge), "is marked in its secondary copy");
        }
        continue;
      }
      int sourceSet = findRoot(connected, source);
      int targetSet = findRoot(connected, target);
      if (sourceSet != targetSet) {
        connected[Math.max(sourceSet, targetSet)] = Math.min(sourceSet, targetSet);
        checkConnectingEdge(
            cell,
            edge,
            findRoot(contracted, source),
            findRoot(contracted, target),
            claims.get(edge),
            contracted);
      } else if (claims.get(edge)) {
        reportClaim(cell.getEdgeId(edge), "is the heaviest edge of a cycle");
      }
    }
  }

  private BitSet readClaims(EdgesByWeight cell) {
    int cellIndex = cell.getLayout().cellIndex();
    BitSet claims = ForestPart.decode(forestParts.readPart(cellIndex), reader, cellIndex);
    if (claims.length() > cell.getEdgeCount()) {
      violations.addViolation(
          () ->
              "the forest marks edge index %d of cell %d, which has %d edges"
                  .formatted(claims.length() - 1, cellIndex, cell.getEdgeCount()));
    }
    claims.get(0, cell.getEdgeCount()).stream()
        .forEach(edge -> totalWeight.add(cell.getWeight(edge)));
    claimedCount += claims.cardinality();
    return claims;
  }

  /**
   * {@code source} and {@code target} are the roots of the ends of {@code edge} in {@code
   * contracted}. A set of it has at most one vertex that is not interior, which is then its root.
   */
  private void checkConnectingEdge(
      EdgesByWeight cell, int edge, int source, int target, boolean isClaimed, int[] contracted) {
    CellLayout layout = cell.getLayout();
    if (isInterior(layout, source) || isInterior(layout, target)) {
      int interior = isInterior(layout, source) ? source : target;
      contracted[interior] = source ^ target ^ interior;
      if (!isClaimed) {
        violations.addViolation(() -> describeMissingEdge(cell.getEdgeId(edge)));
      }
    } else if (isClaimed || advanceWindow()) {
      crossCellCheck.addEdge(
          cell.getVertexId(source),
          cell.getVertexId(target),
          cell.getWeight(edge),
          cell.getEdgeId(edge),
          isClaimed);
    }
  }

  /** Counts an unclaimed cross-cell edge, and returns whether this pass checks it. */
  private boolean advanceWindow() {
    long index = unclaimedCount++;
    return index >= windowStart && index < windowEnd;
  }

  private void reportClaim(long edgeId, String reason) {
    violations.addViolation(() -> "forest edge " + edgeId + " " + reason);
  }

  private static boolean isInterior(CellLayout layout, int vertex) {
    return vertex >= layout.boundaryCount() && vertex < layout.firstHub();
  }

  static int findRoot(int[] parents, int start) {
    int vertex = start;
    while (parents[vertex] != vertex) {
      parents[vertex] = parents[parents[vertex]];
      vertex = parents[vertex];
    }
    return vertex;
  }
}
