package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.PartSource;

/** Identifies the {@link StoredColumn} at {@code sourceInPart} of a batch part. */
record ColumnKey(int partIndex, int sourceInPart) implements PartSource.DerivedKey<long[]> {}
