package io.deltaspan.tables.edges;

import java.util.List;

/** The columns of a text or Parquet file, before they have roles. */
interface Table {
  int SAMPLE_ROW_COUNT = 100;

  /** Returns the column names, or an empty list. */
  List<String> getHeader();

  /** Returns the header, or else the title directly above the rows, which may name a column. */
  default List<String> listPossibleNames() {
    return getHeader();
  }

  int getColumnCount();

  /** Returns the column count without the empty fields after a trailing separator. */
  default int getUsedColumnCount() {
    return getColumnCount();
  }

  /** Returns the non-empty values of a column in the first rows; none if its type is not text. */
  List<String> sampleColumn(int index);

  /**
   * Returns a column's value in each of the first rows; none if they cannot be codes or numbers.
   */
  default List<String> sampleRows(int index) {
    return List.of();
  }

  /** Returns every value of a column of vertex ids. Throws INVALID_INPUT for a bad row. */
  List<String> readIds(int index);
}
