package io.deltaspan.format.snapshot;

/** The {@code vertexCount} consecutive vertex ids from {@code firstId} on. */
public record VertexRange(long firstId, long vertexCount) {
  public static final VertexRange EMPTY = new VertexRange(0, 0);
}
