package io.deltaspan.tables;

import io.deltaspan.format.WeightFormat;
import java.util.Map;

/** Writes a table row by row, each row's fields in column order. Not thread-safe. */
public interface RowWriter {
  /** Adds an id that is not expected to recur, such as an edge's. */
  void addId(long id);

  /**
   * Adds an id that may recur.
   *
   * @param key a small non-negative number that stands for this id throughout its column
   */
  void addVertexId(int key, long id);

  /** Like {@link #addVertexId}, for the UTF-8 text in {@code bytes[offset, offset + length)}. */
  void addVertexName(int key, byte[] bytes, int offset, int length);

  /** Adds an encoded weight or distance. */
  void addWeight(long value);

  /** Adds a non-negative number whose encoding is not that of the weights. */
  void addNumber(long value, WeightFormat format);

  /** Adds a point or a line, by the longitude and the latitude of each of its vertices. */
  void addGeometry(double... coordinates);

  /** Adds a null. */
  void addEmpty();

  void endRow();

  /** Makes the ids of the following rows load again unchanged. A result's bytes must not change. */
  default void markAsEdgeList() {}

  /** Adds entries to the metadata of the file, if its format has any. */
  default void addMetadata(Map<String, String> entries) {}
}
