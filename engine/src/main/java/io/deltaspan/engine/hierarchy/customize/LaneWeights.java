package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;

/**
 * The weights of a graph's edges in 32-bit lanes. One that does not fit is clamped, and then
 * saturates its front.
 *
 * @param rounded whether each is instead scaled, and raised by more than 0 and at most about 1
 */
record LaneWeights(int[] values, boolean rounded) {
  /** The scale leaves room for a path of 2^this typical edges, or of four of the heaviest. */
  private static final int TYPICAL_PATH_BITS = 13;

  /** Requires weights of one word. */
  static LaneWeights copyWeights(CoreCell graph) {
    int[] values = new int[graph.sources().length];
    for (int edge = 0; edge < values.length; edge++) {
      values[edge] = (int) Math.min(graph.weights()[edge], FrontMatrices.WEIGHT_LIMIT);
    }
    return new LaneWeights(values, false);
  }

  static LaneWeights roundWeights(CoreCell graph, DistanceLayout arithmetic) {
    double[] numbers = new double[graph.sources().length];
    double maxNumber = Double.MIN_NORMAL;
    long exponentSum = 0;
    int positiveCount = 0;
    for (int edge = 0; edge < numbers.length; edge++) {
      long encoded = arithmetic.roundDistance(graph.weights(), edge);
      // A saturated weight has the bits of a NaN.
      double number = graph.wordCount() == 1 ? (double) encoded : Double.longBitsToDouble(encoded);
      numbers[edge] = Double.isNaN(number) ? Double.POSITIVE_INFINITY : number;
      if (number > 0) {
        maxNumber = number > maxNumber ? number : maxNumber;
        exponentSum += Math.getExponent(number);
        positiveCount++;
      }
    }
    int typicalExponent = (int) Math.floorDiv(exponentSum, Math.max(1, positiveCount));
    int exponent = Math.max(Math.getExponent(maxNumber) + 2, typicalExponent + TYPICAL_PATH_BITS);
    // A power of two, so that the products are exact.
    double scale = Math.scalb(FrontMatrices.WEIGHT_LIMIT / 2.0, -Math.max(exponent, -900));
    int[] values = new int[numbers.length];
    for (int edge = 0; edge < values.length; edge++) {
      values[edge] = Math.min((int) (numbers[edge] * scale), FrontMatrices.WEIGHT_LIMIT) + 1;
    }
    return new LaneWeights(values, true);
  }
}
