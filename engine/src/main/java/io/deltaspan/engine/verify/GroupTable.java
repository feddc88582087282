package io.deltaspan.engine.verify;

import io.deltaspan.common.Hashing;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Assigns consecutive indexes to the names of groups, which are vertex ids. */
final class GroupTable {
  private final Long2IntOpenHashMap indexes;
  private final LongArrayList names;

  GroupTable(int expectedCount) {
    indexes = new Long2IntOpenHashMap(expectedCount);
    indexes.defaultReturnValue(-1);
    names = new LongArrayList(expectedCount);
  }

  /** Returns the index of {@code name}; a new name gets the next index. */
  int addGroup(long name) {
    int index = indexes.putIfAbsent(name, names.size());
    if (index >= 0) {
      return index;
    }
    names.add(name);
    return names.size() - 1;
  }

  /** Returns the index of {@code name}, or -1. */
  int findIndex(long name) {
    return indexes.get(name);
  }

  long getName(int index) {
    return names.getLong(index);
  }

  /** Returns the worker that reduces the edges of the group at {@code index}. */
  int getOwnerRank(int index, Exchange exchange) {
    return Hashing.selectBucket(getName(index), exchange.getWorkerCount());
  }

  int getSize() {
    return names.size();
  }
}
