package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.Futures;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Reads parts that many nodes need at once. Each chunk is read by one node and relayed by others,
 * so a part's replica nodes send it only once (journal/top-broadcast.md).
 */
public record PartBroadcast(ChunkFetcher fetcher) {
  /** With its headers, a chunk is a response of one round trip on the control connection. */
  public static final int CHUNK_BYTES = (128 << 10) - 64;

  /** The number of the chunk that has a whole part. The others are numbered from 1. */
  private static final int WHOLE = 0;

  /** Returns the result of {@link #readChunk} on any node. Does not block. */
  public interface ChunkFetcher {
    CompletableFuture<byte[]> fetchChunk(int partIndex, int chunk);
  }

  public static byte[] readChunk(PartSource parts, int partIndex, int chunk) {
    return chunk == WHOLE
        ? parts.readPart(partIndex)
        : parts.readRange(partIndex, (chunk - 1) * CHUNK_BYTES, CHUNK_BYTES);
  }

  /** Returns a small part, or one without sections. */
  byte[] readPart(int partIndex) {
    return Futures.awaitResult(fetcher.fetchChunk(partIndex, WHOLE));
  }

  /**
   * Returns a prefix of a {@link Part} with its header and every section that {@code isNeeded}. The
   * other sections may be filled with zeros.
   */
  public byte[] readSections(int partIndex, Predicate<String> isNeeded) {
    byte[] first = Futures.awaitResult(fetcher.fetchChunk(partIndex, 1));
    Map<String, Part.Range> ranges = Part.parseRanges(first, partIndex);
    if (ranges.isEmpty()) {
      return readPart(partIndex);
    }
    int endOffset = first.length;
    Map<Integer, CompletableFuture<byte[]>> chunksByOffset = new HashMap<>();
    for (Map.Entry<String, Part.Range> section : ranges.entrySet()) {
      if (isNeeded.test(section.getKey())) {
        Part.Range range = section.getValue();
        int sectionEnd = range.offset() + range.length();
        endOffset = Math.max(endOffset, sectionEnd);
        IntStream.range(
                Math.max(1, range.offset() / CHUNK_BYTES), Math.ceilDiv(sectionEnd, CHUNK_BYTES))
            .forEach(
                index ->
                    chunksByOffset.computeIfAbsent(
                        index * CHUNK_BYTES, _ -> fetcher.fetchChunk(partIndex, index + 1)));
      }
    }
    byte[] content = Arrays.copyOf(first, endOffset);
    chunksByOffset.forEach(
        (offset, future) -> {
          byte[] chunk = Futures.awaitResult(future);
          System.arraycopy(
              chunk, 0, content, offset, Math.min(chunk.length, content.length - offset));
        });
    return content;
  }
}
