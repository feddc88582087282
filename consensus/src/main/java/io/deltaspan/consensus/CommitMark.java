package io.deltaspan.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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

  /** Takes the inode and the block, so that later writes succeed on a full disk. */
  void createFile() throws IOException {
    Files.write(file, encodeValue(0));
  }

  /** For a mark on which no acknowledgement depends; the next call repeats a failed write. */
  synchronized void tryAdvanceIndex(long index) {
    try {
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
    try {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      return content.limit() >= VALUE_BYTES && content.getLong(0) == ~content.getLong(Long.BYTES)
          ? content.getLong(0)
          : 0;
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  private static byte[] encodeValue(long value) {
    return ByteBuffer.allocate(VALUE_BYTES).putLong(value).putLong(~value).array();
  }
}
