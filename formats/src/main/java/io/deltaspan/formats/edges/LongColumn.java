package io.deltaspan.formats.edges;

import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  /** Reverses {@link #moveToStore}. */
  void moveToList() {
    long[] values = takeValues();
    list.addElements(0, values);
  }
}
