package io.deltaspan.engine.hierarchy.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.CellLayout;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Contracts lattices whose weights the distance matrix must round, against BigInteger sums. */
class ExactContractionTest {
  enum WeightStyle {
    SMALL_TIES,
    LARGE_TIES,
    LARGE_NEAR_TIES,
    SEVENTHS,
    ONE_ULP_APART,
    WIDE_RANGE,
    SUBNORMAL,
    HUGE;

    boolean isFixedPoint() {
      return this == SMALL_TIES || this == LARGE_TIES || this == LARGE_NEAR_TIES;
    }

    long drawWeight(SplittableRandom random) {
      long steps = random.nextInt(4);
      return switch (this) {
        case SMALL_TIES -> steps;
        case LARGE_TIES -> steps * 1_000_000_000_003L;
        case LARGE_NEAR_TIES -> steps * 1_000_000_000_003L + random.nextInt(2);
        case SEVENTHS -> Double.doubleToLongBits(3.0 * steps / 7);
        case ONE_ULP_APART -> Double.doubleToLongBits(0.1 * (1 + steps)) + random.nextInt(2);
        case WIDE_RANGE ->
            Double.doubleToLongBits(steps * Math.pow(10, 20 * random.nextInt(-2, 3)));
        case SUBNORMAL -> steps << (27 * random.nextInt(2));
        case HUGE -> Double.doubleToLongBits(Double.MAX_VALUE / 4 * steps);
      };
    }
  }

  private record Arc(int source, int target, BigInteger weight) {}

  @ParameterizedTest
  @EnumSource
  void preservesExactDistances(WeightStyle style) {
    for (long seed = 0; seed < 24; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      boolean directed = seed % 2 == 0;
      Lattice lattice =
          new Lattice(
              random.nextInt(3, 25), directed, style.isFixedPoint(), random, style::drawWeight);
      CoreCell cell = lattice.cell;
      ContractedCell contracted = lattice.contractCell();
      assertThat(contracted.order()).isNotEmpty();
      List<Arc> original = listArcs(cell.sources(), cell.targets(), cell.weights(), directed);
      List<Arc> core =
          listArcs(
              contracted.coreSources(),
              contracted.coreTargets(),
              contracted.coreWeights(),
              directed);
      List<Arc> upward = listArcs(contracted, contracted.outArcs());
      List<Arc> downward =
          listArcs(contracted, contracted.inArcs()).reversed().stream()
              .map(
                  arc ->
                      new Arc(/* source= */ arc.target(), /* target= */ arc.source(), arc.weight()))
              .toList();
      for (int source : random.ints(6, 0, cell.layout().ownedCount()).toArray()) {
        assertThat(computeDistances(source, List.of(upward, core, downward)))
            .as("seed %d, source %d", seed, source)
            .isEqualTo(computeDistances(source, List.of(original)));
      }
      checkStoredWeights(SweepCompiler.compileProgram(cell.layout(), directed, contracted));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTiesInAnyUnit(boolean directed) {
    int unitArcCount = countUniformArcs(directed, true, 1);
    assertThat(countUniformArcs(directed, true, 1_000_000_000_003L))
        .isLessThan(unitArcCount * 11 / 10);
    assertThat(countUniformArcs(directed, false, Double.doubleToLongBits(1.0 / 7)))
        .isLessThan(unitArcCount * 11 / 10);
  }

  private static int countUniformArcs(boolean directed, boolean fixedPoint, long weight) {
    ContractedCell contracted =
        new Lattice(40, directed, fixedPoint, new SplittableRandom(0), _ -> weight).contractCell();
    assertThat(contracted.order().length).isGreaterThan(40 * 39 * 9 / 10);
    return contracted.inArcs().neighbors().length + contracted.coreSources().length;
  }

  /**
   * A square lattice with one diagonal. Its first row is the boundary, and its last vertex a hub.
   */
  private static final class Lattice {
    final CoreCell cell;
    private final DistanceLayout arithmetic;
    private final boolean directed;

    Lattice(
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

    ContractedCell contractCell() {
      return CellContractor.contractCell(
          cell, new BitSet(), arithmetic, directed, ContractionOptions.DEFAULT, () -> {});
    }
  }

  private static void checkStoredWeights(SweepProgram program) {
    ByteWriter output = new ByteWriter();
    program.write(output);
    SweepArcs arcs = program.inArcs();
    assertThat(SweepProgram.read(new ByteReader(output.toByteArray()), arcs.wordCount))
        .usingRecursiveComparison()
        .isEqualTo(program);
  }

  private static List<Arc> listArcs(int[] sources, int[] targets, long[] words, boolean directed) {
    List<Arc> arcs = new ArrayList<>();
    for (int edge = 0; edge < sources.length; edge++) {
      BigInteger weight = joinWords(words, edge, words.length / sources.length);
      arcs.add(new Arc(sources[edge], targets[edge], weight));
      if (!directed) {
        arcs.add(new Arc(targets[edge], sources[edge], weight));
      }
    }
    return arcs;
  }

  private static List<Arc> listArcs(ContractedCell contracted, Arcs arcs) {
    int[] sources =
        IntStream.range(0, contracted.order().length)
            .flatMap(
                rank ->
                    IntStream.range(arcs.starts()[rank], arcs.starts()[rank + 1])
                        .map(_ -> contracted.order()[rank]))
            .toArray();
    return listArcs(sources, arcs.neighbors(), arcs.weights(), true);
  }

  private static BigInteger joinWords(long[] words, int index, int wordCount) {
    BigInteger value = BigInteger.ZERO;
    for (int word = index * wordCount; word < (index + 1) * wordCount; word++) {
      value = value.shiftLeft(DistanceLayout.WORD_BITS).add(BigInteger.valueOf(words[word]));
    }
    return value;
  }

  /** Runs Bellman-Ford on each list of arcs in turn. */
  private static Map<Integer, BigInteger> computeDistances(int source, List<List<Arc>> phases) {
    Map<Integer, BigInteger> distances = new HashMap<>(Map.of(source, BigInteger.ZERO));
    for (List<Arc> arcs : phases) {
      for (boolean changed = true; changed; ) {
        changed = false;
        for (Arc arc : arcs) {
          BigInteger start = distances.get(arc.source());
          if (start != null) {
            BigInteger previous = distances.get(arc.target());
            changed |=
                !distances
                    .merge(arc.target(), start.add(arc.weight()), BigInteger::min)
                    .equals(previous);
          }
        }
      }
    }
    return distances;
  }
}
