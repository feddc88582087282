package io.deltaspan.api;

import java.util.List;

/**
 * A piece of an input file, held until a load has used it.
 *
 * @param nodeIds the nodes that hold a copy
 */
public record UploadedChunk(String chunkId, List<Integer> nodeIds, int sizeBytes) {
  public static final int MAX_SIZE_BYTES = 64 << 20;
}
