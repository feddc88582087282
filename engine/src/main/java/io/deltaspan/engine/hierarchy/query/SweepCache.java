package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.PartSource;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Keeps single sources' columns of one batch, which would crowd the node's cache of parts. */
public interface SweepCache {
  /** Has the contract of {@link PartSource#getDerived}. */
  <T> T getValue(PartSource.DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes);

  /** May run {@code loader}, which gets the value of {@code key}, on another thread. */
  default void prefetchValue(PartSource.DerivedKey<?> key, Runnable loader) {}
}
