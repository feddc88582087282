package io.deltaspan.formats;

import java.io.IOException;

/** Joins tables of one schema, each a whole file, into one file. It writes only when appending. */
public interface TableJoiner {
  void appendTable(byte[] table) throws IOException;

  /** Completes the file, after at least one table. */
  void finishFile() throws IOException;
}
