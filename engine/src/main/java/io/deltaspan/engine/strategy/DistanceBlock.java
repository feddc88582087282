package io.deltaspan.engine.strategy;

import io.deltaspan.format.DistanceLayout;
import java.util.List;

/**
 * The unrounded distances from up to 64 sources to a cell's owned vertices: a row per vertex, with
 * a lane per source.
 *
 * @param words the rows, and then at least {@link #PADDING_ROW_COUNT} undefined ones
 * @param width the number of lanes
 */
public record DistanceBlock(long[] words, int width) {
  /** Lets a vector start at any word of the last row. */
  public static final int PADDING_ROW_COUNT = 8;

  /** Transposes {@code columns}, each with the distances of one source. */
  public static DistanceBlock fromColumns(DistanceLayout arithmetic, List<long[]> columns) {
    int width = columns.size();
    int vertexCount = columns.getFirst().length / arithmetic.getWordCount();
    long[] words = new long[(vertexCount + PADDING_ROW_COUNT) * width * arithmetic.getWordCount()];
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      for (int lane = 0; lane < width; lane++) {
        arithmetic.copyDistance(columns.get(lane), vertex, words, vertex * width + lane);
      }
    }
    return new DistanceBlock(words, width);
  }

  /** Returns the index of a distance in {@link #words}, as {@link DistanceLayout} counts it. */
  public int getIndex(int vertex, int lane) {
    return vertex * width + lane;
  }
}
