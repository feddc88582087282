package io.deltaspan.common;

import java.util.ArrayList;
import java.util.List;

/** A sequence of bytes in a {@link SpillStore}, which grows at its end and is read as a whole. */
public final class SpillBuffer {
  private final SpillStore store;
  private final List<SpillStore.Page> pages = new ArrayList<>();

  /** The bytes after the last page, which do not count toward the store's limit. */
  private ByteWriter tail = new ByteWriter(0);

  private int size;

  SpillBuffer(SpillStore store) {
    this.store = store;
  }

  public int getSize() {
    return size;
  }

  public void appendBytes(byte[] source, int offset, int length) {
    size = Math.addExact(size, length);
    for (int start = offset, end = offset + length; start < end; ) {
      int count = Math.min(end - start, SpillStore.PAGE_BYTES - tail.getSize());
      tail.putBytes(source, start, count);
      start += count;
      if (tail.getSize() == SpillStore.PAGE_BYTES) {
        pages.add(store.addPage(tail.getArray(), 0, tail.getSize()));
        tail = new ByteWriter(0);
      }
    }
  }

  /** Appends to a buffer without a tail, and leaves none. */
  void appendPages(byte[] source, int offset, int length) {
    size = Math.addExact(size, length);
    for (int done = 0; done < length; done += SpillStore.PAGE_BYTES) {
      pages.add(
          store.addPage(source, offset + done, Math.min(SpillStore.PAGE_BYTES, length - done)));
    }
  }

  public byte[] readBytes() {
    return readBytes(new byte[size]);
  }

  /** Copies the bytes to the start of {@code target}, and returns it. */
  public byte[] readBytes(byte[] target) {
    int offset = 0;
    for (SpillStore.Page page : pages) {
      offset += store.readPage(page, target, offset);
    }
    System.arraycopy(tail.getArray(), 0, target, offset, tail.getSize());
    return target;
  }

  /** Returns the values of {@link SpillStore#storeLongs}. */
  public long[] readLongs() {
    return new ByteReader(readBytes()).getPackedLongs();
  }

  /** Returns the bytes and clears the buffer. */
  public byte[] takeBytes() {
    byte[] bytes = readBytes();
    clear();
    return bytes;
  }

  /** Returns the values of {@link SpillStore#storeLongs} and clears the buffer. */
  public long[] takeLongs() {
    return new ByteReader(takeBytes()).getPackedLongs();
  }

  public void clear() {
    pages.forEach(store::releasePage);
    pages.clear();
    tail = new ByteWriter(0);
    size = 0;
  }
}
