package io.deltaspan.ingest.input;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds uploaded chunks until a load has used them. They are not synced, because the client can
 * upload them again. A file is a sequence of blocks, each followed by its CRC-32C. Thread-safe.
 */
public final class UploadStore {
  private static final Logger LOG = LoggerFactory.getLogger(UploadStore.class);
  private static final Duration DEFAULT_EXPIRY = Duration.ofHours(6);
  private static final Duration MAX_EXPIRY_CHECK_INTERVAL = Duration.ofMinutes(1);
  private static final Pattern CHUNK_ID = Pattern.compile("[0-9a-f]{32}");
  private static final int BLOCK_BYTES = 64 << 10;

  /** What a chunk is charged beyond its size, which also bounds the number of files. */
  static final int FILE_OVERHEAD_BYTES = 4096;

  private final Path directory;

  /** Returns the limit of the stored bytes, given their current number. */
  private final LongUnaryOperator capacity;

  private final Duration expiry;
  private final AtomicLong usedBytes = new AtomicLong();
  private Instant nextExpiryCheck = Instant.MIN;

  /** Opens a store that may fill half of the space that other files leave at each upload. */
  public UploadStore(Path directory) {
    this(directory, directory.toFile()::getUsableSpace);
  }

  UploadStore(Path directory, LongSupplier freeBytes) {
    this(directory, storedBytes -> (storedBytes + freeBytes.getAsLong()) / 2, DEFAULT_EXPIRY);
  }

  /** Opens a store whose chunks are deleted when unused for {@code expiry}. */
  public UploadStore(Path directory, long capacityBytes, Duration expiry) {
    this(directory, _ -> capacityBytes, expiry);
  }

  private UploadStore(Path directory, LongUnaryOperator capacity, Duration expiry) {
    this.directory = directory;
    this.capacity = capacity;
    this.expiry = expiry;
    try {
      Files.createDirectories(directory);
      for (Path file : listFiles(directory)) {
        if (isChunk(file)) {
          usedBytes.addAndGet(Files.size(file) + FILE_OVERHEAD_BYTES);
        } else if (file.toString().endsWith(".tmp")) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Opens a store for a load's temporary data, on the disk of the uploads. */
  public SpillStore openSpillStore() {
    return new SpillStore(directory);
  }

  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  public static String createChunkId() {
    return UUID.randomUUID().toString().replace("-", "");
  }

  /** Stores all of {@code content} on this node, {@code nodeId}. Throws TOO_LARGE or BUSY. */
  public UploadedChunk storeChunk(InputStream content, String chunkId, int nodeId) {
    validateChunkId(chunkId);
    deleteExpiredChunks();
    Path temporary = directory.resolve(chunkId + ".tmp");
    long chargedBytes = 0;
    int sizeBytes = 0;
    // Once per chunk: this takes a system call, and storing blocks leaves the capacity unchanged.
    long capacityBytes = capacity.applyAsLong(usedBytes.get());
    try {
      try (OutputStream output = Files.newOutputStream(temporary)) {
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
      }
      Files.move(temporary, directory.resolve(chunkId), StandardCopyOption.ATOMIC_MOVE);
      chargedBytes = 0;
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
   * Fills {@code target} with verified bytes, and postpones the chunk's expiry. Throws INPUT_LOST.
   */
  public void readFully(UploadedChunk chunk, int offset, ByteBuffer target) {
    validateChunkId(chunk.chunkId());
    Path path = directory.resolve(chunk.chunkId());
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      Files.setLastModifiedTime(path, FileTime.from(Instant.now()));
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
          throw createLostError(chunk, "is damaged");
        }
        int count = Math.min(target.remaining(), start + length - position);
        target.put(block, position - start, count);
        position += count;
      }
    } catch (IOException _) {
      throw createLostError(chunk, Files.exists(path) ? "is unreadable" : "is missing");
    }
  }

  /** Deletes the chunks that this store holds out of {@code chunkIds}. */
  public synchronized void deleteChunks(Collection<String> chunkIds) {
    chunkIds.forEach(UploadStore::validateChunkId);
    chunkIds.forEach(chunkId -> deleteChunkFile(directory.resolve(chunkId)));
  }

  /** Deletes abandoned chunks. A call soon after the last one does nothing. */
  public synchronized void deleteExpiredChunks() {
    Instant now = Instant.now();
    if (now.isBefore(nextExpiryCheck)) {
      return;
    }
    nextExpiryCheck = now.plus(Collections.min(List.of(expiry, MAX_EXPIRY_CHECK_INTERVAL)));
    try {
      for (Path file : listFiles(directory)) {
        if (isChunk(file)
            && Files.getLastModifiedTime(file).toInstant().plus(expiry).isBefore(now)) {
          deleteChunkFile(file);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("cannot delete expired uploads in {}; the next check tries again", directory, e);
    }
  }

  static void validateChunkId(@Nullable String chunkId) {
    if (chunkId == null || !CHUNK_ID.matcher(chunkId).matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "chunk_id is not an id that an upload returned");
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
    long sizeBytes = file.toFile().length();
    if (file.toFile().delete()) {
      usedBytes.addAndGet(-sizeBytes - FILE_OVERHEAD_BYTES);
    }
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
