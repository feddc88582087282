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
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's temporary data, in pages that stay on the heap up to a limit and otherwise go to a
 * file. The file is created by the first such page. It is unlinked while open, so it disappears
 * with the process too.
 */
public final class SpillStore implements AutoCloseable {
  public static final int PAGE_BYTES = 64 << 10;

  /** A smaller page has an array of its own instead of a frame in a slab. */
  private static final int MIN_FRAMED_BYTES = PAGE_BYTES / 2;

  /**
   * A slab is just below a power of two, up to 8 MiB. G1 never copies such an array, while copying
   * the pages one by one paused each node, and with it the cluster, for seconds.
   */
  private static final int MAX_SLAB_FRAME_COUNT = 128;

  /** A slab is at most the limit divided by this, so that a lower limit releases little excess. */
  private static final int MIN_SLAB_COUNT = 8;

  private static final int MAX_RETAINED_ENCODER_BYTES = 1 << 20;

  /** A failure of the local file. Other nodes receive it as a plain {@link DeltaspanException}. */
  public static final class FileException extends DeltaspanException {
    private FileException(String message, IOException cause) {
      super(ErrorCode.UNAVAILABLE, message, cause);
    }
  }

  /** The bytes of one page on the heap. */
  private static final class Frame {
    private final byte[] array;
    private final int offset;
    private @Nullable Page page;

    private Frame(byte[] array, int offset) {
      this.array = array;
      this.offset = offset;
    }
  }

  /** Holds its content either in a frame or in a slot of the file. */
  static final class Page {
    private final int length;
    private @Nullable Frame frame;
    private long slot;
    private int checksum;

    private Page(int length) {
      this.length = length;
    }
  }

  private final Path directory;
  private final LongSupplier heapGrowth;
  private final Deque<List<Frame>> slabs = new ArrayDeque<>();
  private final Deque<Frame> freeFrames = new ArrayDeque<>();
  private final SequencedSet<Page> smallPages = new LinkedHashSet<>();

  /** Lowest first, so that consecutive pages tend to be consecutive in the file. */
  private final Queue<Long> freeSlots = new PriorityQueue<>();

  private ByteWriter encoder = new ByteWriter();
  private @Nullable FileChannel file;
  private long slotCount;
  private long heapBytes;
  private long heapLimitBytes = Long.MAX_VALUE;
  private long spilledBytes;

  public SpillStore(Path directory) {
    this(directory, () -> 0);
  }

  /** If the file cannot take a new page, {@code heapGrowth} returns further bytes of heap, or 0. */
  public SpillStore(Path directory, LongSupplier heapGrowth) {
    this.directory = directory;
    this.heapGrowth = heapGrowth;
  }

  /** Opens a store whose file is in the system's temporary directory. */
  public static SpillStore openTemporary() {
    return new SpillStore(Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Sets the limit, and writes the newest pages beyond it to the file. */
  public void setHeapLimit(long limitBytes) {
    heapLimitBytes = Math.max(0, limitBytes);
    while (heapBytes > heapLimitBytes && !slabs.isEmpty()) {
      List<Frame> slab = slabs.removeLast();
      freeFrames.removeAll(Set.copyOf(slab));
      slab.stream().map(frame -> frame.page).filter(Objects::nonNull).forEach(this::spillPage);
      heapBytes -= slab.getFirst().array.length;
    }
    while (heapBytes > heapLimitBytes) {
      Page page = smallPages.removeLast();
      spillPage(page);
      heapBytes -= page.length;
    }
  }

  public long getHeapLimit() {
    return heapLimitBytes;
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
    Page page = new Page(length);
    Frame frame = length < MIN_FRAMED_BYTES ? allocateSmallFrame(page) : allocateFrame();
    if (frame == null) {
      try {
        writePage(page, source, offset);
      } catch (FileException failure) {
        long growthBytes = heapGrowth.getAsLong();
        if (growthBytes == 0) {
          throw failure;
        }
        heapLimitBytes += growthBytes;
        return addPage(source, offset, length);
      }
    } else {
      System.arraycopy(source, offset, frame.array, frame.offset, length);
      frame.page = page;
      page.frame = frame;
    }
    return page;
  }

  private @Nullable Frame allocateSmallFrame(Page page) {
    if (page.length > heapLimitBytes - heapBytes) {
      return null;
    }
    heapBytes += page.length;
    smallPages.add(page);
    return new Frame(new byte[page.length], 0);
  }

  private @Nullable Frame allocateFrame() {
    if (freeFrames.isEmpty()) {
      long preferredCount = Math.min(heapBytes, heapLimitBytes / MIN_SLAB_COUNT) / PAGE_BYTES;
      int frameCount =
          Integer.highestOneBit(Math.clamp(preferredCount, 2, MAX_SLAB_FRAME_COUNT)) - 1;
      if ((long) frameCount * PAGE_BYTES <= heapLimitBytes - heapBytes) {
        byte[] array = new byte[frameCount * PAGE_BYTES];
        slabs.add(
            IntStream.range(0, frameCount)
                .mapToObj(index -> new Frame(array, index * PAGE_BYTES))
                .toList());
        freeFrames.addAll(slabs.getLast());
        heapBytes += array.length;
      }
    }
    return freeFrames.poll();
  }

  /** Copies {@code page} to {@code target} from {@code offset}, and returns its length. */
  int readPage(Page page, byte[] target, int offset) {
    if (page.frame != null) {
      System.arraycopy(page.frame.array, page.frame.offset, target, offset, page.length);
      return page.length;
    }
    try {
      ByteBuffer buffer = ByteBuffer.wrap(target, offset, page.length).slice();
      while (buffer.hasRemaining()) {
        if (openFile().read(buffer, page.slot * PAGE_BYTES + buffer.position()) < 0) {
          throw new EOFException("slot " + page.slot + " is truncated");
        }
      }
      if (Hashing.computeCrc32c(target, offset, page.length) != page.checksum) {
        throw new IOException("slot " + page.slot + " has a wrong checksum");
      }
      return page.length;
    } catch (IOException failure) {
      throw createFileError(failure);
    }
  }

  void releasePage(Page page) {
    Frame frame = page.frame;
    if (frame == null) {
      freeSlots.add(page.slot);
    } else if (smallPages.remove(page)) {
      heapBytes -= page.length;
    } else {
      frame.page = null;
      freeFrames.push(frame);
    }
  }

  private void spillPage(Page page) {
    Frame frame = Objects.requireNonNull(page.frame);
    writePage(page, frame.array, frame.offset);
    page.frame = null;
  }

  private void writePage(Page page, byte[] source, int offset) {
    page.slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.remove();
    page.checksum = Hashing.computeCrc32c(source, offset, page.length);
    try {
      ByteBuffer buffer = ByteBuffer.wrap(source, offset, page.length).slice();
      while (buffer.hasRemaining()) {
        openFile().write(buffer, page.slot * PAGE_BYTES + buffer.position());
      }
    } catch (IOException failure) {
      throw createFileError(failure);
    }
    spilledBytes += page.length;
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

  private DeltaspanException createFileError(IOException failure) {
    return new FileException("the spill file in " + directory + " failed: " + failure, failure);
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
