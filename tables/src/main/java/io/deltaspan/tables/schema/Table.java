package io.deltaspan.tables.schema;

import java.util.List;
import java.util.Optional;

/** The columns of a text or Parquet file, before they have roles. */
public interface Table {
  /** Returns the column names, or an empty list. */
  List<String> getHeader();

  int getColumnCount();

  /** Returns a column's value in the first row; nothing without rows or if its type is not text. */
  Optional<String> readFirstValue(int index);

  /** Returns a column's non-empty values in the first rows; none if its type is not text. */
  default List<String> listFirstValues(int index) {
    return List.of();
  }

  /**
   * Returns the values of a column as text, empty if null; nothing if its type has no text. Of a
   * text file, these are the values in its head.
   */
  Optional<List<String>> readTexts(int index);
}
