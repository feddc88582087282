package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.PartSource;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Keeps single sources' sweeps of one batch's groups, so that the reads of their members share
 * them.
 */
public interface SweepCache {
  /** Has the contract of {@link PartSource#getDerived}. */
  <T> T getValue(PartSource.DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes);
}
