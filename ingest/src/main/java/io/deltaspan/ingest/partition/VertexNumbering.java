package io.deltaspan.ingest.partition;

/** Gives each vertex id an owner and a dense index there, which together are its handle. */
sealed interface VertexNumbering permits RangeNumbering, VertexDictionary {
  int getOwner(long vertexId);

  /** Returns the number of this worker's indexes, some of which may have no vertex. */
  int getIndexCount();

  /** Returns the id at each of this worker's indexes. It may be called once. */
  long[] takeVertexIds();

  /** Replaces the first {@code count} endpoints, as the chunks hold them, by their handles. */
  void convertToHandles(long[] endpoints, int count);
}
