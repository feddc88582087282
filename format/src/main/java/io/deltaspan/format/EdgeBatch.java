package io.deltaspan.format;

/** Input edges in columns, with the user's vertex ids and encoded weights. */
public record EdgeBatch(long[] sources, long[] targets, long[] weights, long[] edgeIds) {
  public int getEdgeCount() {
    return sources.length;
  }
}
