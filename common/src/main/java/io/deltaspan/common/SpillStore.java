package io.deltaspan.common;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One thread's temporary data, in pages that stay on the heap up to a limit and otherwise go to a
 * file. The file is created by the first such page. It is unlinked while open, so it disappears
 * with the process too.
 */
public final class SpillStore implements AutoCloseable {
  /** Small enough that the collector needs no contiguous regions for a page. */
  public static final int PAGE_BYTES = 64 << 10;

  /** Holds its content either on the heap or in a slot of the file. */
  static final class Page {
    private final int length;
    private byte @Nullable [] content;
    private long slot;
    private int checksum;

    private Page(byte[] content) {
      this.content = content;
      length = content.length;
    }
  }

  private final Path directory;
  private final SequencedSet<Page> heapPages = new LinkedHashSet<>();
  private final Deque<Long> freeSlots = new ArrayDeque<>();
  private @Nullable FileChannel file;
  private long slotCount;
  private long heapBytes;
  private long heapLimitBytes = Long.MAX_VALUE;
  private long spilledBytes;

  public SpillStore(Path directory) {
    this.directory = directory;
  }

  /** Opens a store whose file is in the system's temporary directory. */
  public static SpillStore openTemporary() {
    return new SpillStore(Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Sets the limit, and writes the newest pages beyond it to the file. */
  public void setHeapLimit(long limitBytes) {
    heapLimitBytes = Math.max(0, limitBytes);
    spillExcessPages();
  }

  /** Returns the bytes that have been written to the file. */
  public long getSpilledBytes() {
    return spilledBytes;
  }

  public SpillBuffer createBuffer() {
    return new SpillBuffer(this);
  }

  /** Returns a buffer with a copy of what {@code content} holds. */
  public SpillBuffer storeBytes(ByteWriter content) {
    SpillBuffer buffer = createBuffer();
    buffer.appendBytes(content.getArray(), 0, content.getSize());
    buffer.flush();
    return buffer;
  }

  /** Returns a buffer with the bit-packed {@code values}, for {@link SpillBuffer#readLongs}. */
  public SpillBuffer storeLongs(long[] values) {
    return storeBytes(new ByteWriter(64 + 4 * values.length).putPackedLongs(values));
  }

  Page addPage(byte[] content) {
    Page page = new Page(content);
    heapPages.add(page);
    heapBytes += page.length;
    spillExcessPages();
    return page;
  }

  /** Copies {@code page} to {@code target} from {@code offset}, and returns its length. */
  int readPage(Page page, byte[] target, int offset) {
    if (page.content != null) {
      System.arraycopy(page.content, 0, target, offset, page.length);
      return page.length;
    }
    try {
      ByteBuffer buffer = ByteBuffer.wrap(target, offset, page.length).slice();
      while (buffer.hasRemaining()) {
        if (openFile().read(buffer, page.slot * PAGE_BYTES + buffer.position()) < 0) {
          throw new EOFException("slot " + page.slot + " is truncated");
        }
      }
      if (computeChecksum(target, offset, page.length) != page.checksum) {
        throw new IOException("slot " + page.slot + " has a wrong checksum");
      }
      return page.length;
    } catch (IOException failure) {
      throw createFileError(failure);
    }
  }

  void releasePage(Page page) {
    if (heapPages.remove(page)) {
      heapBytes -= page.length;
    } else {
      freeSlots.push(page.slot);
    }
  }

  private void spillExcessPages() {
    while (heapBytes > heapLimitBytes) {
      Page page = heapPages.removeLast();
      byte[] content = Objects.requireNonNull(page.content);
      page.slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.pop();
      page.checksum = computeChecksum(content, 0, page.length);
      try {
        for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.hasRemaining(); ) {
          openFile().write(buffer, page.slot * PAGE_BYTES + buffer.position());
        }
      } catch (IOException failure) {
        throw createFileError(failure);
      }
      page.content = null;
      heapBytes -= page.length;
      spilledBytes += page.length;
    }
  }

  private FileChannel openFile() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              directory.resolve("spill-" + UUID.randomUUID() + ".tmp"),
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return file;
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private DeltaspanException createFileError(IOException failure) {
    return new DeltaspanException(
        ErrorCode.UNAVAILABLE, "the spill file in " + directory + " failed: " + failure, failure);
  }

  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException failure) {
      throw createFileError(failure);
    }
  }
}
