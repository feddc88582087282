package io.deltaspan.tables.rows;

import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A column of a chunk: a list while it is parsed, and bit-packed in a store afterwards. */
final class LongColumn {
  private final LongArrayList list;
  private @Nullable SpillBuffer stored;

  LongColumn(int capacity) {
    list = new LongArrayList(capacity);
  }

  /** Returns the list itself, or a copy of the values once they are in a store. */
  LongArrayList getValues() {
    return stored == null ? list : LongArrayList.wrap(stored.readLongs());
  }

  /** Returns the values and empties the column. */
  long[] takeValues() {
    long[] values;
    if (stored == null) {
      list.trim();
      values = list.elements();
      list.clear();
      list.trim();
    } else {
      values = stored.takeLongs();
      stored = null;
    }
    return values;
  }

  void moveToStore(SpillStore store) {
    stored = store.storeLongs(takeValues());
  }

  /** Replaces each value, after {@link #moveToStore}. */
  void replaceStored(SpillStore store, LongUnaryOperator operator) {
    long[] values = takeValues();
    Arrays.setAll(values, row -> operator.applyAsLong(values[row]));
    stored = store.storeLongs(values);
  }
}
