package io.deltaspan.format;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The edge schema, in columns: one row per edge id, with the user's signed vertex ids in the
 * orientation of the input, and encoded weights.
 *
 * @param weights the weight of each row; of a row with two arcs, the smaller one
 * @param arcCodes the rows' {@link ArcCodes}; null stands for zeros
 * @param closureCodes the rows' {@link ClosureCodes}; null stands for zeros, and any other value
 *     requires {@code arcCodes}
 */
public record EdgeBatch(
    long[] sources,
    long[] targets,
    long[] weights,
    long[] edgeIds,
    long @Nullable [] arcCodes,
    long @Nullable [] closureCodes) {
  /** The weight of a direction in which a row cannot be traveled. */
  public static final long NO_ARC = -1;

  /** The columns that every batch has. */
  public static final int REQUIRED_COLUMN_COUNT = 4;

  /** Creates rows with one weight each. */
  public EdgeBatch(long[] sources, long[] targets, long[] weights, long[] edgeIds) {
    this(sources, targets, weights, edgeIds, null);
  }

  /** Creates rows without suspended arcs. */
  public EdgeBatch(
      long[] sources, long[] targets, long[] weights, long[] edgeIds, long @Nullable [] arcCodes) {
    this(sources, targets, weights, edgeIds, arcCodes, null);
  }

  /** Creates rows of a directed graph. One of each row's weights may be {@link #NO_ARC}. */
  public static EdgeBatch fromTwoWayRows(
      long[] sources,
      long[] targets,
      long[] forwardWeights,
      long[] reverseWeights,
      long[] edgeIds) {
    long[] weights = new long[sources.length];
    long[] arcCodes = new long[sources.length];
    for (int row = 0; row < sources.length; row++) {
      long forward = forwardWeights[row];
      long reverse = reverseWeights[row];
      weights[row] = ArcCodes.selectSmallerWeight(forward, reverse);
      if (weights[row] == NO_ARC) {
        throw new IllegalArgumentException("edge " + edgeIds[row] + " has no arc");
      }
      arcCodes[row] = ArcCodes.encode(forward, reverse);
    }
    return new EdgeBatch(sources, targets, weights, edgeIds, arcCodes);
  }

  /** The inverse of {@link #listColumns}. */
  public static EdgeBatch fromColumns(List<long[]> columns) {
    return new EdgeBatch(
        columns.get(0),
        columns.get(1),
        columns.get(2),
        columns.get(3),
        columns.size() > REQUIRED_COLUMN_COUNT ? columns.get(REQUIRED_COLUMN_COUNT) : null,
        columns.size() > REQUIRED_COLUMN_COUNT + 1 ? columns.getLast() : null);
  }

  /** Returns the required columns, and then the optional ones that this batch has. */
  public List<long[]> listColumns() {
    return Stream.of(sources, targets, weights, edgeIds, arcCodes, closureCodes)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Applies {@code function} to every column, for example to select rows. */
  public EdgeBatch mapColumns(UnaryOperator<long[]> function) {
    return fromColumns(listColumns().stream().map(function).toList());
  }

  public EdgeBatch copyRange(int start, int end) {
    return mapColumns(column -> Arrays.copyOfRange(column, start, end));
  }

  public EdgeBatch withEndpoints(long[] newSources, long[] newTargets) {
    return new EdgeBatch(newSources, newTargets, weights, edgeIds, arcCodes, closureCodes);
  }

  public EdgeBatch withClosureCodes(long[] codes) {
    return new EdgeBatch(
        sources,
        targets,
        weights,
        edgeIds,
        arcCodes == null ? new long[codes.length] : arcCodes,
        codes);
  }

  /**
   * Returns a new column with the weight of each row's forward or reverse arc, or {@link #NO_ARC}.
   */
  public long[] listWeights(boolean reverse) {
    long[] arcWeights = new long[weights.length];
    for (int row = 0; row < weights.length; row++) {
      arcWeights[row] =
          ArcCodes.decodeWeight(weights[row], arcCodes == null ? 0 : arcCodes[row], reverse);
    }
    return arcWeights;
  }

  public int getEdgeCount() {
    return sources.length;
  }
}
