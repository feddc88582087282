package io.deltaspan.api;

/** A piece of an input file, held by one node until a load has used it. */
public record UploadedChunk(String chunkId, int nodeId, int sizeBytes) {
  public static final int MAX_SIZE_BYTES = 64 << 20;
}
