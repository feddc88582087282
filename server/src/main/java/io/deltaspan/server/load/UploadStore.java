package io.deltaspan.server.load;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds uploaded chunks until a load has used them. They are not synced, because the client can
 * upload them again; a chunk's id ends with its CRC-32C, so damage is detected. Thread-safe.
 */
public final class UploadStore {
  private static final Duration DEFAULT_EXPIRY = Duration.ofHours(6);
  private static final Duration MAX_EXPIRY_CHECK_INTERVAL = Duration.ofMinutes(1);
  private static final Pattern CHUNK_ID = Pattern.compile("[0-9a-f]{32}-[0-9a-f]{8}");

  /** What a chunk is charged beyond its size, which also bounds the number of files. */
  static final int FILE_OVERHEAD_BYTES = 4096;

  private final Path directory;
  private final long capacityBytes;
  private final Duration expiry;
  private final AtomicLong usedBytes = new AtomicLong();
  private Instant nextExpiryCheck = Instant.MIN;

  /** Opens a store that may fill half of the disk space that is free now. */
  public UploadStore(Path directory) {
    this(directory, measureUsableBytes(directory) / 2, DEFAULT_EXPIRY);
  }

  /** Opens a store whose chunks are deleted when unused for {@code expiry}. */
  public UploadStore(Path directory, long capacityBytes, Duration expiry) {
    this.directory = directory;
    this.capacityBytes = capacityBytes;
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

  /** Stores all of {@code content} on this node, {@code nodeId}. Throws TOO_LARGE or BUSY. */
  public UploadedChunk storeChunk(InputStream content, int nodeId) {
    deleteExpiredChunks();
    String name = UUID.randomUUID().toString().replace("-", "");
    Path temporary = directory.resolve(name + ".tmp");
    CRC32C checksum = new CRC32C();
    long chargedBytes = 0;
    try {
      try (OutputStream output =
          new CheckedOutputStream(Files.newOutputStream(temporary), checksum)) {
        chargedBytes += reserveBytes(FILE_OVERHEAD_BYTES);
        byte[] buffer = new byte[1 << 18];
        for (int length; (length = content.readNBytes(buffer, 0, buffer.length)) > 0; ) {
          if (chargedBytes - FILE_OVERHEAD_BYTES + length > UploadedChunk.MAX_SIZE_BYTES) {
            throw new DeltaspanException(
                ErrorCode.TOO_LARGE,
                "an uploaded chunk may have at most " + UploadedChunk.MAX_SIZE_BYTES + " bytes");
          }
          chargedBytes += reserveBytes(length);
          output.write(buffer, 0, length);
        }
      }
      String chunkId = name + formatChecksum(checksum);
      Files.move(temporary, directory.resolve(chunkId), StandardCopyOption.ATOMIC_MOVE);
      int sizeBytes = (int) chargedBytes - FILE_OVERHEAD_BYTES;
      chargedBytes = 0;
      return new UploadedChunk(chunkId, nodeId, sizeBytes);
    } catch (IOException e) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "cannot store an uploaded chunk: " + e, e);
    } finally {
      usedBytes.addAndGet(-chargedBytes);
      temporary.toFile().delete();
    }
  }

  /** Returns a chunk's verified content and postpones its expiry. Throws INPUT_LOST. */
  public byte[] readChunk(UploadedChunk chunk) {
    validateChunkId(chunk.chunkId());
    Path file = directory.resolve(chunk.chunkId());
    byte[] content;
    try {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
      content = Files.readAllBytes(file);
    } catch (IOException e) {
      throw createLostError(
          chunk, e instanceof NoSuchFileException ? "is missing" : "is unreadable");
    }
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    if (!chunk.chunkId().endsWith(formatChecksum(checksum))) {
      throw createLostError(chunk, "is damaged");
    }
    if (content.length != chunk.sizeBytes()) {
      throw createLostError(
          chunk, "has " + content.length + " bytes instead of " + chunk.sizeBytes());
    }
    return content;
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
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void validateChunkId(@Nullable String chunkId) {
    if (chunkId == null || !CHUNK_ID.matcher(chunkId).matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "chunk_id is not an id that an upload returned");
    }
  }

  static DeltaspanException createLostError(UploadedChunk chunk, String cause) {
    return new DeltaspanException(
        ErrorCode.INPUT_LOST,
        "uploaded chunk "
            + chunk.chunkId()
            + " on node "
            + chunk.nodeId()
            + " "
            + cause
            + "; upload the file again");
  }

  private long reserveBytes(long byteCount) {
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

  private static String formatChecksum(CRC32C checksum) {
    return "-" + HexFormat.of().toHexDigits((int) checksum.getValue());
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  private static long measureUsableBytes(Path directory) {
    try {
      return Files.getFileStore(Files.createDirectories(directory)).getUsableSpace();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
