package io.deltaspan.format;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot or an index whose graph is read with every arc turned around, so that any search of it
 * is an inbound one (journal/inbound-runs.md). Its bytes and its {@link #getDecoded} values are
 * those of the forward graph: whoever decodes arcs checks {@link #isReversed}. All values that are
 * composed from them are cached apart.
 */
record ReversedParts(PartSource forward) implements PartSource {
  private record Key<T>(DerivedKey<T> forward) implements DerivedKey<T> {}

  @Override
  public boolean isReversed() {
    return true;
  }

  @Override
  public PartSource orientArcs(boolean reverses) {
    return reverses ? forward : this;
  }

  @Override
  public boolean hasLayer(int layer) {
    return forward.hasLayer(layer);
  }

  @Override
  public byte[] readPart(int partId) {
    return forward.readPart(partId);
  }

  @Override
  public byte[] readRange(int partId, int offset, int length) {
    return forward.readRange(partId, offset, length);
  }

  @Override
  public <T> T getDecoded(int partId, Decoder<T> decoder) {
    return forward.getDecoded(partId, decoder);
  }

  @Override
  public <T> T getComposed(
      int partId, DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
    return forward.getComposed(partId, new Key<>(key), function, sizeInBytes);
  }

  @Override
  public <T> T getDerived(DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
    return forward.getDerived(new Key<>(key), function, sizeInBytes);
  }

  @Override
  public <T> @Nullable T findDerived(DerivedKey<T> key) {
    return forward.findDerived(new Key<>(key));
  }

  @Override
  public <T> void putDerived(DerivedKey<T> key, T value, long sizeInBytes) {
    forward.putDerived(new Key<>(key), value, sizeInBytes);
  }

  @Override
  public <T> void putComposed(int partId, DerivedKey<T> key, T value, long sizeInBytes) {
    forward.putComposed(partId, new Key<>(key), value, sizeInBytes);
  }

  @Override
  public <T> @Nullable T findComposed(int partId, DerivedKey<T> key) {
    return forward.findComposed(partId, new Key<>(key));
  }
}
