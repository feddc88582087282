package io.deltaspan.engine.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;

/** Bit-packed edges whose endpoints are vertex handles. They stay on the worker that read them. */
record EdgeChunk(byte[] sources, byte[] targets, byte[] weights, byte[] edgeIds) {
  static byte[] packColumn(long[] values) {
    return new ByteWriter(64 + 4 * values.length).putPackedLongs(values).toByteArray();
  }

  static long[] unpackColumn(byte[] column) {
    return new ByteReader(column).getPackedLongs();
  }
}
