package io.deltaspan.format.index;

import io.deltaspan.format.PartSource;

/** Receives the parts that an index build writes, so that the first job need not decode them. */
public interface IndexCache {
  <T> void putDecoded(int partIndex, PartSource.Decoder<T> decoder, T value);
}
