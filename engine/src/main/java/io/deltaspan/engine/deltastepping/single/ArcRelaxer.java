package io.deltaspan.engine.deltastepping.single;

import static io.deltaspan.engine.graph.SearchGraph.CHUNK_LENGTH;
import static io.deltaspan.format.DistanceLayout.WORD_BITS;
import static io.deltaspan.format.DistanceLayout.WORD_MASK;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Relaxes a batch of rows, which are ranges of a {@link SearchGraph}'s arcs.
 *
 * <p>Distances of one word take short loops, in which a mispredicted branch is rare. The first
 * expands the rows into one list of targets and candidate distances, a vector of arcs at a time.
 * The next ones load the targets' distances, compare them with the candidates as vectors, and store
 * the improvements. journal/search-kernel.md compares the alternatives.
 */
final class ArcRelaxer {
  static final int MAX_ROW_COUNT = 128;

  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(LONGS.vectorBitSize() / 2));

  /** The arcs of one vector. Loading a row's last vector reads fewer than this beyond its end. */
  static final int LANE_COUNT = LONGS.length();

  /** The JIT compiler allocates shorter vectors on the heap, which is slower than scalar code. */
  private static final int MIN_LANE_COUNT = 4;

  /** Two keys below these limits add up without overflow. */
  private static final long INTEGER_LIMIT = 1L << 61;

  private static final long DOUBLE_LIMIT = Double.doubleToLongBits(Double.MAX_VALUE / 2);
  private static final int CACHE_LINE_LONGS = 8;

  /** The batch, which the caller fills: each row's vertex, first arc and end. */
  final int[] vertices = new int[MAX_ROW_COUNT];

  final int[] starts = new int[MAX_ROW_COUNT];
  final int[] ends = new int[MAX_ROW_COUNT];

  /** The slots that the last batch improved, possibly with duplicates. */
  final int[] improvedSlots = new int[MAX_ROW_COUNT * CHUNK_LENGTH + 1];

  private final DistanceLayout arithmetic;
  private final long[] candidateWords;
  private final long[] rowKeys = new long[MAX_ROW_COUNT];
  private final int[] targets = new int[MAX_ROW_COUNT * CHUNK_LENGTH + Long.SIZE];
  private final long[] candidates = new long[targets.length];
  private final long[] targetDistances = new long[targets.length];

  /** One bit per candidate, set if it is below its target's distance. */
  private final long[] improvementBits = new long[targets.length / Long.SIZE];

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  ArcRelaxer(DistanceLayout arithmetic) {
    this.arithmetic = arithmetic;
    candidateWords = new long[arithmetic.getWordCount()];
  }

  /** Relaxes the first {@code rowCount} rows, and returns the number of improved slots. */
  int relaxRows(SearchGraph graph, long[] distances, int rowCount, long arcCount) {
    long largestKey = Math.max(graph.maxKey, loadRowKeys(distances, graph.wordCount, rowCount));
    prefetchRows(graph, rowCount, arcCount);
    boolean canOverflow = largestKey >= (arithmetic.isAssociative() ? INTEGER_LIMIT : DOUBLE_LIMIT);
    if (graph.wordCount > 1) {
      return graph.wordCount == 2 && !canOverflow
          ? relaxPairArcs(graph, distances, rowCount)
          : relaxWordArcs(graph, distances, rowCount);
    }
    if (LANE_COUNT < MIN_LANE_COUNT
        || canOverflow
        || (graph.isPacked() && !arithmetic.isAssociative())) {
      return relaxScalarArcs(graph, distances, rowCount);
    }
    if (graph.isPacked()) {
      expandPackedRows(graph.weights, rowCount);
    } else {
      expandWideRows(graph, rowCount);
    }
    markImprovements(distances, (int) arcCount);
    return storeImprovements(distances, (int) arcCount);
  }

  /** Returns the largest key. */
  private long loadRowKeys(long[] distances, int wordCount, int rowCount) {
    long largestKey = 0;
    for (int row = 0; row < rowCount; row++) {
      rowKeys[row] = distances[vertices[row] * wordCount];
      largestKey = Math.max(largestKey, rowKeys[row]);
    }
    return largestKey;
  }

  /**
   * Loads both ends of each row, and every cache line of long rows. Java has no prefetch
   * instruction, but the cache misses of a short loop of loads overlap.
   */
  private void prefetchRows(SearchGraph graph, int rowCount, long arcCount) {
    long[] weights = graph.weights;
    int wordCount = graph.wordCount;
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += weights[starts[row] * wordCount] + weights[ends[row] * wordCount];
    }
    if (!graph.isPacked()) {
      for (int row = 0; row < rowCount; row++) {
        sum += graph.targets[starts[row]] ^ graph.targets[ends[row]];
      }
    }
    if (arcCount * wordCount > 3L * CACHE_LINE_LONGS / 2 * rowCount) {
      for (int row = 0; row < rowCount; row++) {
        int end = ends[row] * wordCount;
        for (int word = starts[row] * wordCount; (word += CACHE_LINE_LONGS) < end; ) {
          sum += weights[word];
        }
      }
    }
    prefetchSink += sum;
  }

  /** Each row overwrites the lanes that the previous one wrote beyond its end. */
  private void expandPackedRows(long[] arcs, int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int start = starts[row];
      int length = ends[row] - start;
      expandPackedArcs(arcs, start, rowKeys[row], count);
      for (int offset = LANE_COUNT; offset < length; offset += LANE_COUNT) {
        expandPackedArcs(arcs, start + offset, rowKeys[row], count + offset);
      }
      count += length;
    }
  }

  private void expandPackedArcs(long[] arcs, int firstArc, long distance, int position) {
    LongVector packed = LongVector.fromArray(LONGS, arcs, firstArc);
    packed
        .lanewise(VectorOperators.LSHR, Integer.SIZE)
        .add(distance)
        .intoArray(candidates, position);
    ((IntVector) packed.convertShape(VectorOperators.L2I, INTS, 0)).intoArray(targets, position);
  }

  private void expandWideRows(SearchGraph graph, int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int start = starts[row];
      int length = ends[row] - start;
      expandWideArcs(graph, start, rowKeys[row], count);
      for (int offset = LANE_COUNT; offset < length; offset += LANE_COUNT) {
        expandWideArcs(graph, start + offset, rowKeys[row], count + offset);
      }
      count += length;
    }
  }

  private void expandWideArcs(SearchGraph graph, int firstArc, long distance, int position) {
    LongVector weights = LongVector.fromArray(LONGS, graph.weights, firstArc);
    if (arithmetic.isAssociative()) {
      weights.add(distance).intoArray(candidates, position);
    } else {
      DoubleVector sums = weights.reinterpretAsDoubles().add(Double.longBitsToDouble(distance));
      sums.reinterpretAsLongs().intoArray(candidates, position);
    }
    IntVector.fromArray(INTS, graph.targets, firstArc).intoArray(targets, position);
  }

  private void markImprovements(long[] distances, int arcCount) {
    for (int position = 0; position < arcCount; position++) {
      targetDistances[position] = distances[targets[position]];
    }
    Arrays.fill(candidates, arcCount, arcCount + Long.SIZE, Long.MAX_VALUE);
    for (int first = 0; first < arcCount; first += Long.SIZE) {
      long bits = 0;
      for (int lane = 0; lane < Long.SIZE; lane += LANE_COUNT) {
        LongVector current = LongVector.fromArray(LONGS, targetDistances, first + lane);
        bits |= LongVector.fromArray(LONGS, candidates, first + lane).lt(current).toLong() << lane;
      }
      improvementBits[first / Long.SIZE] = bits;
    }
  }

  private int storeImprovements(long[] distances, int arcCount) {
    int count = 0;
    for (int first = 0; first < arcCount; first += Long.SIZE) {
      for (long bits = improvementBits[first / Long.SIZE]; bits != 0; bits &= bits - 1) {
        int position = first + Long.numberOfTrailingZeros(bits);
        int target = targets[position];
        // A branch-free minimum: an earlier position may have lowered distances[target] below this
        // candidate.
        long difference = candidates[position] - distances[target];
        distances[target] += difference & difference >> 63;
        improvedSlots[count++] = target;
      }
    }
    return count;
  }

  /** Relaxes distances of one word without vectors, with sums that saturate. */
  private int relaxScalarArcs(SearchGraph graph, long[] distances, int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      for (int arc = starts[row], end = ends[row]; arc < end; arc++) {
        int target = graph.getTarget(arc);
        long difference = arithmetic.add(rowKeys[row], graph.getWeight(arc)) - distances[target];
        distances[target] += difference & difference >> 63;
        improvedSlots[count] = target;
        count -= (int) (difference >> 63);
      }
    }
    return count;
  }

  /** {@link #relaxWordArcs} for two words, without a branch that depends on a distance. */
  private int relaxPairArcs(SearchGraph graph, long[] distances, int rowCount) {
    long[] weights = graph.weights;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      long high = distances[2 * vertices[row]];
      long low = distances[2 * vertices[row] + 1];
      for (int arc = starts[row], end = ends[row]; arc < end; arc++) {
        int target = graph.targets[arc];
        long lowSum = low + weights[2 * arc + 1];
        long highSum = high + weights[2 * arc] + (lowSum >>> WORD_BITS);
        long highDifference = highSum - distances[2 * target];
        long lowDifference = (lowSum & WORD_MASK) - distances[2 * target + 1];
        long improvedMask = (highDifference + (lowDifference >> 63)) >> 63;
        distances[2 * target] += highDifference & improvedMask;
        distances[2 * target + 1] += lowDifference & improvedMask;
        improvedSlots[count] = target;
        count -= (int) improvedMask;
      }
    }
    return count;
  }

  /** Relaxes any layout's arcs, with sums that saturate. */
  private int relaxWordArcs(SearchGraph graph, long[] distances, int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      for (int arc = starts[row]; arc < ends[row]; arc++) {
        graph.copyWeight(arc, candidateWords);
        arithmetic.addDistances(distances, vertices[row], candidateWords, 0, candidateWords, 0);
        if (arithmetic.lowerDistance(distances, graph.getTarget(arc), candidateWords, 0)) {
          improvedSlots[count++] = graph.getTarget(arc);
        }
      }
    }
    return count;
  }
}
