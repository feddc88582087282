package io.deltaspan.engine.verify;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.DecimalSums;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that stored edges are a forest, each of whose trees has a terminal, and that they connect
 * all terminals that the snapshot connects. It shares no code with the kernel.
 *
 * <p>Labels spread from the terminals along the stored edges, and terminals whose labels meet are
 * connected. If that leaves several trees, the same is repeated along all edges.
 */
public final class TerminalForestVerifier {
  /** The verdict, and the totals recomputed from the stored forest. */
  public record Result(Verdict verdict, long edgeCount, BigDecimal totalWeight, long treeCount) {}

  /** A label is 1 plus the index of a terminal. */
  private static final long NO_LABEL = 0;

  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final long[] terminalAddresses;
  private final int[] cellIndexes;
  private final List<CellLayout> layouts = new ArrayList<>();
  private final List<BitSet> claims = new ArrayList<>();
  private final ViolationLog violations = new ViolationLog();

  /** By slot and local index, the root of the vertex's set in its cell. */
  private final int[][] roots;

  /** By slot, one column with the label of each root and of each vertex that cells share. */
  private final long[][][] labels;

  private TerminalForestVerifier(
      Exchange exchange, AssignedSnapshot snapshot, long[] terminalAddresses) {
    this.exchange = exchange;
    this.snapshot = snapshot;
    this.terminalAddresses = terminalAddresses;
    cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    roots = new int[cellIndexes.length][];
    labels = new long[cellIndexes.length][1][];
  }

  /** Collective; the result is complete on rank 0. The terminals are distinct. */
  public static Result verifyForest(
      Exchange exchange, AssignedSnapshot snapshot, long[] terminalAddresses, PartSource parts) {
    return new TerminalForestVerifier(exchange, snapshot, terminalAddresses).checkParts(parts);
  }

  private Result checkParts(PartSource parts) {
    ExactSum weight = new ExactSum(snapshot.layout().weightFormat());
    long ownEdgeCount = 0;
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      EdgesByWeight cell = loadCell(slot);
      int cellIndex = cellIndexes[slot];
      BitSet marks = ForestPart.decode(parts.readPart(cellIndex), snapshot.openReader(), cellIndex);
      layouts.add(cell.getLayout());
      claims.add(marks.get(0, cell.getEdgeCount()));
      if (marks.length() > cell.getEdgeCount()) {
        violations.addViolation(() -> "the forest marks an edge that cell " + cellIndex + " lacks");
      }
      claims.getLast().stream().forEach(edge -> weight.add(cell.getWeight(edge)));
      ownEdgeCount += claims.getLast().cardinality();
    }
    CopyLinks links = new CopyLinks(exchange, snapshot.rankOfCell(), layouts);
    int[] trees = connectTerminals(links, true);
    long treeCount =
        IntStream.range(0, trees.length).filter(index -> trees[index] == index).count();
    long[] totals =
        exchange.allReduce(
            new long[] {ownEdgeCount, countLabelledVertices()}, Exchange.Reducer.SUM);
    if (exchange.getRank() == 0 && totals[0] != totals[1] - treeCount) {
      violations.addViolation(() -> "the forest has a cycle, or an edge that reaches no terminal");
    }
    if (treeCount > 1) {
      reportSeparatedTerminals(trees, connectTerminals(links, false));
    }
    return new Result(
        violations.collectVerdict(exchange),
        totals[0],
        DecimalSums.sumAcrossWorkers(exchange, List.of(weight.toDecimal())).getFirst(),
        treeCount);
  }

  private EdgesByWeight loadCell(int slot) {
    exchange.checkAborted();
    return EdgesByWeight.load(snapshot.openReader(), cellIndexes[slot]);
  }

  /** Returns the position in {@link #cellIndexes}, which is negative for another worker's cell. */
  private int findSlot(int terminal) {
    return Arrays.binarySearch(
        cellIndexes, VertexAddress.getCellIndex(terminalAddresses[terminal]));
  }

  /** Collective: returns for each terminal the first one that the edges connect it with. */
  private int[] connectTerminals(CopyLinks links, boolean usesOnlyClaims) {
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      roots[slot] = connectVertices(loadCell(slot), usesOnlyClaims ? claims.get(slot) : null);
      labels[slot][0] = new long[roots[slot].length];
    }
    int[] terminalSets = IntStream.range(0, terminalAddresses.length).toArray();
    for (int terminal = 0; terminal < terminalAddresses.length; terminal++) {
      int slot = findSlot(terminal);
      if (slot >= 0) {
        int vertex = VertexAddress.getLocalIndex(terminalAddresses[terminal]);
        var _ = offerLabel(labels[slot][0], roots[slot][vertex], terminal + 1, terminalSets);
      }
    }
    boolean hasChanged;
    do {
      hasChanged = spreadLabels(links, terminalSets);
    } while (Reductions.matchAny(exchange, hasChanged));
    long[] merged =
        exchange.allReduce(
            Arrays.stream(terminalSets).asLongStream().toArray(),
            (left, right) -> {
              int[] sets = Arrays.stream(left).mapToInt(Math::toIntExact).toArray();
              IntStream.range(0, sets.length)
                  .forEach(each -> joinSets(sets, each, (int) right[each]));
              return Arrays.stream(sets).asLongStream().toArray();
            });
    return flattenSets(Arrays.stream(merged).mapToInt(Math::toIntExact).toArray());
  }

  private static int[] connectVertices(EdgesByWeight cell, @Nullable BitSet usedEdges) {
    int[] sets = IntStream.range(0, cell.getLayout().getLocalCount()).toArray();
    int[] sources = new int[cell.getEdgeCount()];
    int[] targets = new int[sources.length];
    cell.unpackEnds(0, sources.length, sources, targets);
    for (int edge = 0; edge < sources.length; edge++) {
      if (usedEdges == null || usedEdges.get(edge)) {
        joinSets(sets, sources[edge], targets[edge]);
      }
    }
    return flattenSets(sets);
  }

  /** Collective: moves the labels one cell further, and returns whether a set has got its first. */
  private boolean spreadLabels(CopyLinks links, int[] terminalSets) {
    List<long[]> earlierLabels = new ArrayList<>();
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      long[] column = labels[slot][0];
      int[] cellRoots = roots[slot];
      streamSharedVertices(slot).forEach(vertex -> column[vertex] = column[cellRoots[vertex]]);
      earlierLabels.add(streamSharedVertices(slot).mapToLong(vertex -> column[vertex]).toArray());
    }
    links.spreadMaxima(labels);
    boolean hasChanged = false;
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      long[] column = labels[slot][0];
      int[] vertices = streamSharedVertices(slot).toArray();
      long[] received = Arrays.stream(vertices).mapToLong(vertex -> column[vertex]).toArray();
      // A shared vertex may be a root, whose own label must meet the received one.
      for (int index = 0; index < vertices.length; index++) {
        column[vertices[index]] = earlierLabels.get(slot)[index];
      }
      for (int index = 0; index < vertices.length; index++) {
        hasChanged |=
            offerLabel(column, roots[slot][vertices[index]], received[index], terminalSets);
      }
    }
    return hasChanged;
  }

  private IntStream streamSharedVertices(int slot) {
    CellLayout layout = layouts.get(slot);
    return IntStream.concat(
        IntStream.range(0, layout.boundaryCount()),
        IntStream.range(layout.firstHub(), layout.getLocalCount()));
  }

  /** Returns whether {@code label} is the first of {@code root}. Otherwise the two labels meet. */
  private static boolean offerLabel(long[] column, int root, long label, int[] terminalSets) {
    if (label == NO_LABEL) {
      return false;
    }
    if (column[root] == NO_LABEL) {
      column[root] = label;
      return true;
    }
    joinSets(terminalSets, (int) column[root] - 1, (int) label - 1);
    return false;
  }

  private long countLabelledVertices() {
    return IntStream.range(0, cellIndexes.length)
        .mapToLong(
            slot ->
                Arrays.stream(roots[slot], 0, layouts.get(slot).ownedCount())
                    .filter(root -> labels[slot][0][root] != NO_LABEL)
                    .count())
        .sum();
  }

  private void reportSeparatedTerminals(int[] trees, int[] components) {
    for (int terminal = 0; terminal < trees.length; terminal++) {
      int slot = findSlot(terminal);
      if (slot >= 0 && trees[terminal] != components[terminal]) {
        int vertex = VertexAddress.getLocalIndex(terminalAddresses[terminal]);
        violations.addViolation(
            () ->
                "the forest does not connect vertex %d with all terminals that the snapshot does"
                    .formatted(loadCell(slot).getVertexId(vertex)));
      }
    }
  }

  /** The lowest element of a set is its root. */
  private static void joinSets(int[] sets, int first, int second) {
    int firstRoot = ForestVerifier.findRoot(sets, first);
    int secondRoot = ForestVerifier.findRoot(sets, second);
    sets[Math.max(firstRoot, secondRoot)] = Math.min(firstRoot, secondRoot);
  }

  private static int[] flattenSets(int[] sets) {
    Arrays.setAll(sets, element -> ForestVerifier.findRoot(sets, element));
    return sets;
  }
}
