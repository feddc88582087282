package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillStore;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds uploaded chunks until the leader deletes them. A file is a sequence of blocks, each
 * followed by its CRC-32C. Thread-safe.
 */
public final class UploadStore {
  /** A chunk's file; it has {@code expired} if nothing has read it for the store's expiry. */
  public record StoredChunk(String chunkId, int sizeBytes, boolean expired) {}

  private static final Duration DEFAULT_EXPIRY = Duration.ofHours(6);
  private static final Pattern CHUNK_ID = Pattern.compile("[0-9a-f]{32}");
  private static final int BLOCK_BYTES = 64 << 10;

  /** What a chunk is charged beyond its size, which also bounds the number of files. */
  static final int FILE_OVERHEAD_BYTES = 4096;

  private final Path directory;

  /** Returns the limit of the stored bytes, given their current number. */
  private final LongUnaryOperator capacity;

  private final Duration expiry;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The chunks of which a read has failed since their file was written. */
  private final Set<String> readFailureIds = ConcurrentHashMap.newKeySet();

  /** The monotonic time of each chunk's last use. Its file's date carries that across a restart. */
  private final Map<String, Long> usedAtNanosOfChunk = new ConcurrentHashMap<>();

  private final LongSupplier nanoClock;

  /** Opens a store that may fill half of the space that other files leave at each upload. */
  public UploadStore(Path directory) {
    this(directory, directory.toFile()::getUsableSpace);
  }

  UploadStore(Path directory, LongSupplier freeBytes) {
    this(
        directory,
        storedBytes -> (storedBytes + freeBytes.getAsLong()) / 2,
        DEFAULT_EXPIRY,
        System::nanoTime);
  }

  /** Opens a store whose chunks expire when unused for {@code expiry}. */
  public UploadStore(Path directory, long capacityBytes, Duration expiry) {
    this(directory, _ -> capacityBytes, expiry, System::nanoTime);
  }

  UploadStore(Path directory, LongUnaryOperator capacity, Duration expiry, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.directory = directory;
    this.capacity = capacity;
    this.expiry = expiry;
    try {
      DurableFiles.createDirectories(directory);
      for (Path file : listFiles(directory)) {
        if (isChunk(file)) {
          usedBytes.addAndGet(getChargedBytes(file));
          restoreUseTime(file.toFile());
        } else if (file.toString().endsWith(".tmp")) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void restoreUseTime(File chunk) {
    long modifiedMillis = chunk.lastModified(); // 0 after an I/O error.
    long ageMillis = modifiedMillis == 0 ? 0 : System.currentTimeMillis() - modifiedMillis;
    usedAtNanosOfChunk.put(
        chunk.getName(),
        nanoClock.getAsLong() - TimeUnit.MILLISECONDS.toNanos(Math.max(0, ageMillis)));
  }

  /** Opens a store for a load's temporary data, on the disk of the uploads. */
  public SpillStore openSpillStore() {
    restoreDirectory();
    return new SpillStore(directory);
  }

  public long getFreeBytes() {
    restoreDirectory();
    return directory.toFile().getUsableSpace();
  }

  public static String createChunkId() {
    return UUID.randomUUID().toString().replace("-", "");
  }

  /** Stores all of {@code content} on this node, {@code nodeId}. Throws TOO_LARGE or BUSY. */
  public UploadedChunk storeChunk(InputStream content, String chunkId, int nodeId) {
    return writeChunk(content, chunkId, nodeId, false);
  }

  /** Like {@link #storeChunk}, but the chunk survives a power loss. */
  public UploadedChunk storeDurableChunk(InputStream content, String chunkId, int nodeId) {
    return writeChunk(content, chunkId, nodeId, true);
  }

  private UploadedChunk writeChunk(InputStream content, String chunkId, int nodeId, boolean syncs) {
    validateChunkId(chunkId);
    restoreDirectory();
    // A late copy and its repetition may run at once.
    Path temporary = directory.resolve(createChunkId() + ".tmp");
    long chargedBytes = 0;
    int sizeBytes = 0;
    // Once per chunk: this takes a system call, and storing blocks leaves the capacity unchanged.
    long capacityBytes = capacity.applyAsLong(usedBytes.get());
    try {
      try (FileOutputStream output = new FileOutputStream(temporary.toFile())) {
        chargedBytes += reserveBytes(FILE_OVERHEAD_BYTES, capacityBytes);
        byte[] block = new byte[BLOCK_BYTES + Integer.BYTES];
        for (int length; (length = content.readNBytes(block, 0, BLOCK_BYTES)) > 0; ) {
          if (sizeBytes + length > UploadedChunk.MAX_SIZE_BYTES) {
            throw new DeltaspanException(
                ErrorCode.TOO_LARGE,
                "an uploaded chunk may have at most " + UploadedChunk.MAX_SIZE_BYTES + " bytes");
          }
          chargedBytes += reserveBytes(length + Integer.BYTES, capacityBytes);
          ByteBuffer.wrap(block).putInt(length, computeChecksum(chunkId, sizeBytes, block, length));
          output.write(block, 0, length + Integer.BYTES);
          sizeBytes += length;
        }
        if (syncs) {
          output.getFD().sync();
        }
      }
      Path file = directory.resolve(chunkId);
      long replacedBytes = file.toFile().exists() ? getChargedBytes(file) : 0;
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      chargedBytes = replacedBytes;
      usedAtNanosOfChunk.put(chunkId, nanoClock.getAsLong());
      readFailureIds.remove(chunkId);
      if (syncs) {
        DurableFiles.syncDirectory(directory);
      }
      return new UploadedChunk(chunkId, List.of(nodeId), sizeBytes);
    } catch (IOException e) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "cannot store an uploaded chunk: " + e, e);
    } finally {
      usedBytes.addAndGet(-chargedBytes);
      temporary.toFile().delete();
    }
  }

  /**
   * Fills {@code target} with verified bytes, and postpones the chunk's expiry. Throws INPUT_LOST,
   * and deletes a damaged chunk so that it is replaced.
   */
  public void readFully(UploadedChunk chunk, int offset, ByteBuffer target) {
    validateChunkId(chunk.chunkId());
    Path path = directory.resolve(chunk.chunkId());
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      usedAtNanosOfChunk.put(chunk.chunkId(), nanoClock.getAsLong());
      // A disk that has become read-only still serves its chunks.
      var _ = path.toFile().setLastModified(System.currentTimeMillis());
      if (file.length() != getFileOffset(chunk.sizeBytes())) {
        throw createLostError(chunk, "does not have " + chunk.sizeBytes() + " bytes");
      }
      byte[] block = new byte[BLOCK_BYTES + Integer.BYTES];
      file.seek(getFileOffset(offset - offset % BLOCK_BYTES));
      for (int position = offset; target.hasRemaining(); ) {
        int start = position - position % BLOCK_BYTES;
        int length = Math.min(BLOCK_BYTES, chunk.sizeBytes() - start);
        file.readFully(block, 0, length + Integer.BYTES);
        if (ByteBuffer.wrap(block).getInt(length)
            != computeChecksum(chunk.chunkId(), start, block, length)) {
          deleteChunkFile(path);
          throw createLostError(chunk, "is damaged");
        }
        int count = Math.min(target.remaining(), start + length - position);
        target.put(block, position - start, count);
        position += count;
      }
    } catch (IOException _) {
      if (!Files.exists(path)) {
        throw createLostError(chunk, "is missing");
      }
      readFailureIds.add(chunk.chunkId());
      throw createLostError(chunk, "is unreadable");
    }
  }

  /**
   * Returns false if the chunk's file cannot be opened, or if a read of it has failed. Such a file
   * is kept and still served, since the error may be transient or affect a single block.
   */
  public boolean isReadable(String chunkId) {
    Path file = directory.resolve(chunkId);
    return !readFailureIds.contains(chunkId) && Files.isRegularFile(file) && Files.isReadable(file);
  }

  /** Deletes the chunks that this store holds out of {@code chunkIds}. */
  public void deleteChunks(Collection<String> chunkIds) {
    chunkIds.forEach(UploadStore::validateChunkId);
    chunkIds.forEach(chunkId -> deleteChunkFile(directory.resolve(chunkId)));
  }

  public List<StoredChunk> listChunks() {
    restoreDirectory();
    List<StoredChunk> chunks = new ArrayList<>();
    try {
      for (Path path : listFiles(directory)) {
        if (isChunk(path)) {
          describeChunk(path).ifPresent(chunks::add);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, "cannot list " + directory + ": " + e, e);
    }
    return chunks;
  }

  /** Returns nothing if the file was deleted meanwhile or is unreadable. */
  private Optional<StoredChunk> describeChunk(Path file) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      long blockCount = Math.ceilDiv(attributes.size(), BLOCK_BYTES + Integer.BYTES);
      String chunkId = String.valueOf(file.getFileName());
      long usedAtNanos = usedAtNanosOfChunk.computeIfAbsent(chunkId, _ -> nanoClock.getAsLong());
      return Optional.of(
          new StoredChunk(
              chunkId,
              (int) (attributes.size() - Integer.BYTES * blockCount),
              nanoClock.getAsLong() - usedAtNanos > expiry.toNanos()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Creates the directory again if another program has deleted it. */
  private void restoreDirectory() {
    if (Files.notExists(directory)) {
      try {
        DurableFiles.createDirectories(directory);
        usedBytes.set(0);
      } catch (IOException e) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE, "cannot create " + directory + ": " + e, e);
      }
    }
  }

  public static void validateChunkId(@Nullable String chunkId) {
    if (chunkId == null || !CHUNK_ID.matcher(chunkId).matches()) {
      throw createError("chunk_id is not an id that an upload returned");
    }
  }

  public static DeltaspanException createLostError(UploadedChunk chunk, String cause) {
    return new DeltaspanException(
        ErrorCode.INPUT_LOST,
        "uploaded chunk "
            + chunk.chunkId()
            + " of the nodes "
            + chunk.nodeIds()
            + " "
            + cause
            + "; upload the file again");
  }

  private long reserveBytes(long byteCount, long capacityBytes) {
    if (usedBytes.addAndGet(byteCount) > capacityBytes) {
      usedBytes.addAndGet(-byteCount);
      throw new DeltaspanException(
          ErrorCode.BUSY, "pending uploads fill this node's limit of " + capacityBytes + " bytes");
    }
    return byteCount;
  }

  private void deleteChunkFile(Path file) {
    long chargedBytes = getChargedBytes(file);
    if (file.toFile().delete()) {
      usedBytes.addAndGet(-chargedBytes);
      String chunkId = String.valueOf(file.getFileName());
      readFailureIds.remove(chunkId);
      usedAtNanosOfChunk.remove(chunkId);
    }
  }

  private static long getChargedBytes(Path file) {
    return file.toFile().length() + FILE_OVERHEAD_BYTES;
  }

  private static boolean isChunk(Path file) {
    return CHUNK_ID.matcher(String.valueOf(file.getFileName())).matches();
  }

  /** Returns the bytes that the first {@code contentBytes} take with their checksums. */
  private static long getFileOffset(int contentBytes) {
    return contentBytes + (long) Integer.BYTES * Math.ceilDiv(contentBytes, BLOCK_BYTES);
  }

  /** The chunk id and the offset are included, so that a block of another position is detected. */
  private static int computeChecksum(String chunkId, int offset, byte[] block, int length) {
    return Hashing.computeCrc32c(block, 0, length) ^ chunkId.hashCode() ^ offset;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
