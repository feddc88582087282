package io.deltaspan.engine;

import io.deltaspan.graph.Cell;
import java.util.function.Function;

/** Read access to the parts of one immutable artifact. Thread-safe. */
public interface PartSource {
  /** Derives an immutable value from a part's bytes; also the cache key, so keep it constant. */
  record Decoder<T>(
      Function<byte[], T> function, java.util.function.ToLongFunction<T> sizeInBytes) {}

  Decoder<Cell> CELL = new Decoder<>(Cell::decode, Cell::getMemoryBytes);

  byte[] readPart(int partIndex);

  /** Reads {@code length} bytes at {@code offset}, or fewer where the part ends. */
  byte[] readRange(int partIndex, int offset, int length);

  /** Returns the decoded part, from the node's cache when it is there. */
  <T> T getDecoded(int partIndex, Decoder<T> decoder);
}
