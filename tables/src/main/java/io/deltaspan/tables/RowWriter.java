package io.deltaspan.tables;

/** Writes a table row by row, each row's fields in column order. Not thread-safe. */
public interface RowWriter {
  /** Adds a non-negative vertex id or edge id. */
  void addId(long id);

  /** Adds the UTF-8 text id in {@code bytes[offset, offset + length)}. */
  void addText(byte[] bytes, int offset, int length);

  /** Adds an encoded weight or distance. */
  void addWeight(long value);

  /** Adds a null. */
  void addEmpty();

  void endRow();
}
