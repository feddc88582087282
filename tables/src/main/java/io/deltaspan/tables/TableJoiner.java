package io.deltaspan.tables;

import java.io.IOException;

/** Joins tables of one schema, each a whole file, into one file. It writes only when appending. */
public interface TableJoiner {
  default void appendTable(byte[] table) throws IOException {
    appendTable(table, table.length);
  }

  /**
   * Appends the table in the first {@code tableBytes} of {@code table}, and keeps no reference to
   * it.
   */
  void appendTable(byte[] table, int tableBytes) throws IOException;

  /** Completes the file, after at least one table. */
  void finishFile() throws IOException;
}
