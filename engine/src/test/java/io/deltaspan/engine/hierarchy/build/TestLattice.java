package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/** A square lattice with one diagonal. Its first row is the boundary, and its last vertex a hub. */
public final class TestLattice {
  public final CoreCell cell;
  public final DistanceLayout arithmetic;
  private final boolean directed;

  public TestLattice(
      int width,
      boolean directed,
      boolean fixedPoint,
      SplittableRandom random,
      ToLongFunction<SplittableRandom> weightSource) {
    this.directed = directed;
    int hub = width * width;
    List<int[]> edges = new ArrayList<>();
    for (int vertex = 0; vertex < hub; vertex++) {
      for (int step : new int[] {1, width, width + 1}) {
        if (vertex + step < hub && (step == width || (vertex + 1) % width != 0)) {
          edges.add(new int[] {vertex, vertex + step});
          if (random.nextInt(4) > 0) {
            edges.add(new int[] {vertex + step, vertex});
          }
        }
      }
      if (vertex < width) {
        edges.add(new int[] {vertex, hub + 1});
      } else if (random.nextInt(100) == 0) {
        edges.add(random.nextBoolean() ? new int[] {vertex, hub} : new int[] {hub, vertex});
      }
    }
    long[] weights = edges.stream().mapToLong(_ -> weightSource.applyAsLong(random)).toArray();
    WeightSpan span = new WeightSpan();
    Arrays.stream(weights).forEach(span::addWeight);
    arithmetic =
        (fixedPoint ? WeightFormat.INTEGER : WeightFormat.ofExactSums(span)).toDistanceLayout();
    cell =
        new CoreCell(
            new CellLayout(0, width, hub, hub + 1, new int[] {0}, new long[1]),
            edges.stream().mapToInt(edge -> edge[0]).toArray(),
            edges.stream().mapToInt(edge -> edge[1]).toArray(),
            arithmetic.convertWeights(weights),
            arithmetic.getWordCount());
  }

  public ContractedCell contractCell() {
    return contractCell(ContractionOptions.DEFAULT);
  }

  ContractedCell contractCell(ContractionOptions options) {
    return CellContractor.contractCell(cell, new BitSet(), arithmetic, directed, options, () -> {});
  }
}
