package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Futures;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Reads parts that many nodes need at once. Each chunk is read by one node, from which the others
 * fetch it, so a part's replica nodes send it only once (journal/open-groups.md).
 */
public record PartBroadcast(ChunkFetcher fetcher) {
  static final int CHUNK_BYTES = 1 << 17;

  /** The number of the chunk that has a whole part. The others are numbered from 1. */
  private static final int WHOLE = 0;

  /** Returns the result of {@link #readChunk} on the chunk's owner. Does not block. */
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

  /** Returns a prefix of a {@link Part} that contains every section that {@code isNeeded}. */
  public byte[] readPrefix(int partIndex, Predicate<String> isNeeded) {
    byte[] first = Futures.awaitResult(fetcher.fetchChunk(partIndex, 1));
    Map<String, Part.Range> ranges = Part.parseRanges(first, partIndex);
    if (ranges.isEmpty()) {
      return readPart(partIndex);
    }
    int endOffset =
        ranges.entrySet().stream()
            .filter(section -> isNeeded.test(section.getKey()))
            .mapToInt(section -> section.getValue().offset() + section.getValue().length())
            .reduce(first.length, Math::max);
    List<CompletableFuture<byte[]>> others =
        IntStream.rangeClosed(2, Math.ceilDiv(endOffset, CHUNK_BYTES))
            .mapToObj(chunk -> fetcher.fetchChunk(partIndex, chunk))
            .toList();
    ByteWriter content = new ByteWriter(endOffset).putBytes(first, 0, first.length);
    for (CompletableFuture<byte[]> other : others) {
      byte[] chunk = Futures.awaitResult(other);
      content.putBytes(chunk, 0, Math.min(chunk.length, endOffset - content.getSize()));
    }
    return content.getArray();
  }
}
