package io.deltaspan.testing;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.SequentialDijkstra.Arcs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Dijkstra's algorithm on doubles as exact fractions with a common denominator. The queue is
 * ordered by the rounded distances, so a vertex is queued again whenever its fraction improves.
 */
final class ExactDijkstra {
  private final int[] arcStarts;
  private final int[] arcTargets;
  private final long[] arcWeights;
  private final Int2ObjectMap<Arcs> replacedArcs;

  /** The denominator is 2 to the negative of this. */
  private final int unitExponent;

  private final BigDecimal unit;

  ExactDijkstra(
      int[] arcStarts, int[] arcTargets, long[] arcWeights, Int2ObjectMap<Arcs> replacedArcs) {
    this.replacedArcs = replacedArcs;
    this.arcStarts = arcStarts;
    this.arcTargets = arcTargets;
    this.arcWeights = arcWeights;
    long smallestWeight =
        LongStream.concat(
                Arrays.stream(arcWeights),
                replacedArcs.values().stream().flatMapToLong(arcs -> arcs.weights().longStream()))
            .filter(weight -> weight > 0)
            .min()
            .orElse(0);
    unitExponent = getUlpExponent(Double.longBitsToDouble(smallestWeight));
    unit = new BigDecimal(Math.scalb(1.0, unitExponent));
  }

  long[] computeRounded(int source) {
    return runSearch(source, new BigInteger[arcStarts.length - 1], false);
  }

  @Nullable BigDecimal[] computeExact(int source) {
    @Nullable BigInteger[] numerators = new BigInteger[arcStarts.length - 1];
    runSearch(source, numerators, true);
    return Arrays.stream(numerators)
        .map(numerator -> numerator == null ? null : toDecimal(numerator))
        .toArray(BigDecimal[]::new);
  }

  /** Unless {@code keepsNumerators}, releases those that no later relaxation can tie with. */
  private long[] runSearch(int source, @Nullable BigInteger[] numerators, boolean keepsNumerators) {
    long[] rounded = new long[numerators.length];
    Arrays.fill(rounded, WeightFormat.UNREACHABLE);
    numerators[source] = BigInteger.ZERO;
    rounded[source] = 0;
    RadixHeap queue = new RadixHeap();
    queue.addVertex(source, 0);
    IntArrayList vertices = new IntArrayList();
    IntArrayList visited = new IntArrayList();
    for (long previousKey = 0; !queue.isEmpty(); ) {
      long key = queue.removeMinima(vertices);
      if (key > previousKey && !keepsNumerators) {
        visited.forEach((int vertex) -> numerators[vertex] = null);
        visited.clear();
      }
      previousKey = key;
      for (int tail : vertices.intStream().filter(at -> rounded[at] == key).distinct().toArray()) {
        visited.add(tail);
        Arcs arcs = replacedArcs.get(tail);
        int firstArc = arcs == null ? arcStarts[tail] : 0;
        int endArc = arcs == null ? arcStarts[tail + 1] : arcs.heads().size();
        for (int arc = firstArc; arc < endArc; arc++) {
          int head = arcs == null ? arcTargets[arc] : arcs.heads().getInt(arc);
          if (rounded[head] < key) {
            continue;
          }
          long weight = arcs == null ? arcWeights[arc] : arcs.weights().getLong(arc);
          BigInteger sum = Objects.requireNonNull(numerators[tail]).add(toNumerator(weight));
          if (numerators[head] == null || sum.compareTo(numerators[head]) < 0) {
            numerators[head] = sum;
            rounded[head] = roundFraction(sum);
            queue.addVertex(head, rounded[head]);
          }
        }
      }
    }
    return rounded;
  }

  private BigInteger toNumerator(long weightBits) {
    double weight = Double.longBitsToDouble(weightBits);
    int exponent = getUlpExponent(weight);
    return BigInteger.valueOf((long) Math.scalb(weight, -exponent))
        .shiftLeft(exponent - unitExponent);
  }

  private long roundFraction(BigInteger numerator) {
    double number =
        numerator.bitLength() < Double.MAX_EXPONENT
            ? Math.scalb(numerator.doubleValue(), unitExponent)
            : toDecimal(numerator).doubleValue();
    return Double.isFinite(number) ? Double.doubleToLongBits(number) : WeightFormat.OVERFLOW;
  }

  private BigDecimal toDecimal(BigInteger numerator) {
    return new BigDecimal(numerator).multiply(unit);
  }

  private static int getUlpExponent(double number) {
    return Math.max(Double.MIN_EXPONENT, Math.getExponent(number)) - (Double.PRECISION - 1);
  }
}
