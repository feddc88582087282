package io.deltaspan.consensus;

import io.deltaspan.common.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of an entry that a member's log must hold. A log that ends before it is damaged,
 * although its end may look like a partial write. Any earlier value is correct too, so a missing or
 * invalid file counts as 0. Thread-safe.
 */
final class CommitMark {
  static final String COMMIT_MARK_FILE = "commit-mark";
  static final String SYNC_MARK_FILE = "sync-mark";

  private static final Logger LOG = LoggerFactory.getLogger(CommitMark.class);
  private static final int VALUE_BYTES = 2 * Long.BYTES;

  private final Path file;
  private final OpenOption[] writeOptions;
  private long writtenIndex;

  /** The mark of a committed entry, which is overwritten without a sync. */
  CommitMark(MemberDirectory directory) {
    this(directory.path().resolve(COMMIT_MARK_FILE), StandardOpenOption.WRITE);
  }

  private CommitMark(Path file, OpenOption... writeOptions) {
    this.file = file;
    this.writeOptions = writeOptions;
  }

  /** Returns the mark of the last acknowledged entry, which may be committed. Writes are synced. */
  static CommitMark createSyncMark(MemberDirectory directory) {
    return new CommitMark(
        directory.path().resolve(SYNC_MARK_FILE),
        StandardOpenOption.WRITE,
        StandardOpenOption.DSYNC);
  }

  /**
   * Takes the inode and the block, so that later writes succeed on a full disk. They keep the
   * creation times of the file and of its directory, which follow the index.
   */
  void createFile() throws IOException {
    Files.write(file, encodeValue(0));
    for (BasicFileAttributes attributes : readAttributes()) {
      Files.write(
          file, encodeValue(attributes.creationTime().toMillis()), StandardOpenOption.APPEND);
    }
  }

  /** For a mark on which no acknowledgement depends; the next call repeats a failed write. */
  synchronized void tryAdvanceIndex(long index) {
    try {
      if (index > writtenIndex && (int) Files.getAttribute(file, "unix:nlink") > 1) {
        // A backup of hard links lacks the later segments, so it must keep its own mark.
        DurableFiles.writeFile(file, Files.readAllBytes(file));
      }
      advanceIndex(index);
    } catch (IOException failure) {
      LOG.debug("cannot write {}", file, failure);
    }
  }

  synchronized void advanceIndex(long index) throws IOException {
    if (index > writtenIndex) {
      writeIndex(index);
    }
  }

  synchronized void lowerIndex(long index) throws IOException {
    if (index < writtenIndex) {
      writeIndex(index);
    }
  }

  private void writeIndex(long index) throws IOException {
    Files.write(file, encodeValue(index), writeOptions);
    writtenIndex = index;
  }

  long readIndex() throws IOException {
    return readValue(0);
  }

  /**
   * Returns whether a copy has replaced the file or its directory; a hard link keeps only the file.
   * False if that is unknown, as on a file system that reports the modification time as the
   * creation time.
   */
  boolean isReplaced() throws IOException {
    if (readValue(VALUE_BYTES) == 0) {
      return false;
    }
    boolean hasCreationTimes = false;
    boolean hasChanged = false;
    int offset = 0;
    for (BasicFileAttributes attributes : readAttributes()) {
      offset += VALUE_BYTES;
      long creationMillis = readValue(offset);
      // A small copy is created and written within one clock tick, so either difference counts.
      hasCreationTimes |= !attributes.creationTime().equals(attributes.lastModifiedTime());
      hasChanged |= creationMillis != 0 && attributes.creationTime().toMillis() != creationMillis;
    }
    return hasCreationTimes && hasChanged;
  }

  /** Returns the attributes of the file and of its directory. */
  private List<BasicFileAttributes> readAttributes() throws IOException {
    return List.of(
        Files.readAttributes(file, BasicFileAttributes.class),
        Files.readAttributes(file.resolveSibling("."), BasicFileAttributes.class));
  }

  private long readValue(int offset) throws IOException {
    try {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      return content.limit() >= offset + VALUE_BYTES
              && content.getLong(offset) == ~content.getLong(offset + Long.BYTES)
          ? content.getLong(offset)
          : 0;
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  private static byte[] encodeValue(long value) {
    return ByteBuffer.allocate(VALUE_BYTES).putLong(value).putLong(~value).array();
  }
}
