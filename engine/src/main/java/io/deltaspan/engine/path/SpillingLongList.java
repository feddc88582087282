package io.deltaspan.engine.path;

import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/**
 * A list that grows at its end, and keeps its full blocks in a {@link SpillStore}. It decodes one
 * block at a time, so consecutive reads should have close indexes.
 */
final class SpillingLongList implements AutoCloseable {
  private static final int BLOCK_LENGTH = 8192;

  private final SpillStore store;
  private final List<SpillBuffer> blocks = new ArrayList<>();
  private final LongArrayList tail = new LongArrayList();
  private long[] decodedBlock = LongArrays.EMPTY_ARRAY;
  private int decodedBlockIndex = -1;

  SpillingLongList(SpillStore store) {
    this.store = store;
  }

  long getSize() {
    return (long) BLOCK_LENGTH * blocks.size() + tail.size();
  }

  void addValue(long value) {
    tail.add(value);
    if (tail.size() == BLOCK_LENGTH) {
      blocks.add(store.storeLongs(tail.toLongArray()));
      tail.clear();
    }
  }

  long getValue(long index) {
    int blockIndex = Math.toIntExact(index / BLOCK_LENGTH);
    int offset = (int) (index % BLOCK_LENGTH);
    if (blockIndex == blocks.size()) {
      return tail.getLong(offset);
    }
    if (blockIndex != decodedBlockIndex) {
      decodedBlock = blocks.get(blockIndex).readLongs();
      decodedBlockIndex = blockIndex;
    }
    return decodedBlock[offset];
  }

  @Override
  public void close() {
    blocks.forEach(SpillBuffer::clear);
  }
}
