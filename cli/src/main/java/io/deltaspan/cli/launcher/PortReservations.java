package io.deltaspan.cli.launcher;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Keeps concurrent launchers from choosing ports that are not bound yet, by byte-range locks. */
final class PortReservations {
  /** Older ranges are released, so that a process with many clusters does not reserve all ports. */
  private static final int MAX_RANGE_COUNT = 4;

  private static final Deque<FileLock> LOCKS = new ArrayDeque<>();

  /** Never closed, since closing any channel of the file releases all locks of the process. */
  private static @Nullable FileChannel channel;

  private PortReservations() {}

  /** Returns false if a port is already reserved. Without a usable lock file, none is. */
  static synchronized boolean reserveRange(int basePort, int portCount) {
    try {
      if (channel == null) {
        Path file = Path.of(System.getProperty("java.io.tmpdir"), "deltaspan-ports.lock");
        channel = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS);
      }
      FileLock lock = channel.tryLock(basePort, portCount, false);
      if (lock == null) {
        return false;
      }
      LOCKS.addLast(lock);
      if (LOCKS.size() > MAX_RANGE_COUNT) {
        LOCKS.removeFirst().release();
      }
      return true;
    } catch (OverlappingFileLockException _) {
      return false;
    } catch (IOException _) {
      return true;
    }
  }
}
