package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;

/**
 * Decodes received arcs in batches. Each arc leads to a random access, and the processor overlaps
 * those cache misses only in a short loop that does no decoding.
 */
final class ArcBuffer {
  static final int CAPACITY = 256;

  final int[] vertices = new int[CAPACITY];
  final long[] arcs = new long[CAPACITY];

  /** Reads what {@link DistributedGraph#sendArc} wrote, and returns the number of arcs. */
  int readArcs(ByteReader records, boolean withLengthClasses) {
    int count = 0;
    for (; count < CAPACITY && records.hasRemaining(); count++) {
      vertices[count] = records.getVarInt();
      long arc = DistributedGraph.readArc(records);
      arcs[count] = withLengthClasses ? DistributedGraph.addLength(arc, records.getByte()) : arc;
    }
    return count;
  }
}
