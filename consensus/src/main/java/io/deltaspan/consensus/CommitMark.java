package io.deltaspan.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of a committed entry that a member's log has held. A log that ends before it is
 * damaged, although its end may look like a partial write. Any earlier value is correct too, so the
 * file is overwritten without a sync, and a missing or invalid one counts as 0. Thread-safe.
 */
final class CommitMark {
  private static final Logger LOG = LoggerFactory.getLogger(CommitMark.class);

  private final Path file;
  private long writtenIndex;

  CommitMark(MemberDirectory directory) {
    file = directory.path().resolve("commit-mark");
  }

  /** Takes the inode and the block, so that later writes succeed on a full disk. */
  void createFile() throws IOException {
    Files.write(file, encodeIndex(0));
  }

  synchronized void advanceIndex(long index) {
    try {
      if (index > writtenIndex) {
        Files.write(file, encodeIndex(index), StandardOpenOption.WRITE);
        writtenIndex = index;
      }
    } catch (IOException failure) {
      LOG.debug("cannot write {}", file, failure);
    }
  }

  long readIndex() {
    try {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      return content.limit() == 2 * Long.BYTES && content.getLong() == ~content.getLong()
          ? content.getLong(0)
          : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  private static byte[] encodeIndex(long index) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(index).putLong(~index).array();
  }
}
