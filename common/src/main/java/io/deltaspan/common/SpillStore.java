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

  /** A page of at least this size gets an array of {@link #PAGE_BYTES}, which is used again. */
  private static final int MIN_RECYCLED_BYTES = PAGE_BYTES / 8 * 7;

  private static final int MAX_FREE_ARRAY_COUNT = 256;
  private static final int MAX_RETAINED_ENCODER_BYTES = 1 << 20;

  /** Holds its content either on the heap or in a slot of the file. */
  static final class Page {
    private final int length;
    private byte @Nullable [] content;
    private long slot;
    private int checksum;

    private Page(byte[] content, int length) {
      this.content = content;
      this.length = length;
    }
  }

  private final Path directory;
  private final SequencedSet<Page> heapPages = new LinkedHashSet<>();
  private final Deque<Long> freeSlots = new ArrayDeque<>();

  /**
   * Recycled arrays are already in the old generation, so the collector does not copy them again.
   */
  private final Deque<byte[]> freeArrays = new ArrayDeque<>();

  private ByteWriter encoder = new ByteWriter();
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
    freeArrays.clear();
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
    buffer.appendPages(content.getArray(), 0, content.getSize());
    return buffer;
  }

  /** Returns a buffer with the bit-packed {@code values}, for {@link SpillBuffer#readLongs}. */
  public SpillBuffer storeLongs(long[] values) {
    encoder.clear();
    SpillBuffer buffer = storeBytes(encoder.putPackedLongs(values));
    if (encoder.getSize() > MAX_RETAINED_ENCODER_BYTES) {
      encoder = new ByteWriter();
    }
    return buffer;
  }

  /** Returns a page with a copy of {@code length} bytes of {@code source}. */
  Page addPage(byte[] source, int offset, int length) {
    byte[] content =
        length < MIN_RECYCLED_BYTES
            ? new byte[length]
            : freeArrays.isEmpty() ? new byte[PAGE_BYTES] : freeArrays.pop();
    System.arraycopy(source, offset, content, 0, length);
    Page page = new Page(content, length);
    heapPages.add(page);
    heapBytes += content.length;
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
      releaseContent(page);
    } else {
      freeSlots.push(page.slot);
    }
  }

  private void releaseContent(Page page) {
    byte[] content = Objects.requireNonNull(page.content);
    page.content = null;
    heapBytes -= content.length;
    boolean hasRoom =
        freeArrays.size() < MAX_FREE_ARRAY_COUNT
            && heapBytes + (long) freeArrays.size() * PAGE_BYTES <= heapLimitBytes;
    if (content.length == PAGE_BYTES && hasRoom) {
      freeArrays.push(content);
    }
  }

  private void spillExcessPages() {
    while (heapBytes > heapLimitBytes) {
      Page page = heapPages.removeLast();
      byte[] content = Objects.requireNonNull(page.content);
      page.slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.pop();
      page.checksum = computeChecksum(content, 0, page.length);
      try {
        for (ByteBuffer buffer = ByteBuffer.wrap(content, 0, page.length);
            buffer.hasRemaining(); ) {
          openFile().write(buffer, page.slot * PAGE_BYTES + buffer.position());
        }
      } catch (IOException failure) {
        throw createFileError(failure);
      }
      releaseContent(page);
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
