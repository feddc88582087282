package io.deltaspan.server;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.slf4j.LoggerFactory;

/**
 * Ends the process when an error ends a thread that nothing restarts. Such threads catch an
 * exhausted heap, but their handlers can run out of memory too. The node would then count as up
 * without serving HTTP, voting or scheduling, whereas the cluster recovers from a dead one.
 */
public final class EssentialThreads {
  static final int EXIT_CODE = 3;

  /** An array, since the handler must not allocate. */
  private static final String[] NAME_PREFIXES = {
    "http-io", "voter", "control-", "scrubber", "leadership", "task-", "timer"
  };

  /** The JDK's timers of futures and of virtual threads, their unblocker, and Ratis's threads. */
  private static final String[] NAME_INFIXES = {
    "-delayScheduler", "VirtualThread-unblocker", "@group-"
  };

  private static final byte[] MESSAGE =
      "error: an essential thread has failed, so this node exits; restart it, with a larger --memory if the heap was exhausted\n"
          .getBytes(StandardCharsets.UTF_8);

  /** Unlike {@code System.err}, it has no buffer that grows. */
  private static final FileOutputStream STANDARD_ERROR = new FileOutputStream(FileDescriptor.err);

  private EssentialThreads() {}

  /** Affects the whole process, so only a node's main method calls it. */
  public static void installHandler() {
    // Loads and links the classes that the handler needs while memory is available.
    printMessage(0);
    Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
    var _ = isEssential(Thread.currentThread(), new OutOfMemoryError());
    Thread.setDefaultUncaughtExceptionHandler(EssentialThreads::handleFailure);
  }

  private static boolean isEssential(Thread thread, Throwable failure) {
    for (String prefix : NAME_PREFIXES) {
      if (failure instanceof Error && thread.getName().startsWith(prefix)) {
        return true;
      }
    }
    for (String infix : NAME_INFIXES) {
      if (failure instanceof OutOfMemoryError && thread.getName().contains(infix)) {
        return true;
      }
    }
    return false;
  }

  private static void printMessage(int length) {
    try {
      STANDARD_ERROR.write(MESSAGE, 0, length);
    } catch (IOException _) {
      // The exit code remains.
    }
  }

  private static void handleFailure(Thread thread, Throwable failure) {
    boolean isFatal = isEssential(thread, failure);
    try {
      if (isFatal) {
        printMessage(MESSAGE.length);
      }
      LoggerFactory.getLogger(EssentialThreads.class)
          .error("thread {} failed", thread.getName(), failure);
    } finally {
      if (isFatal) {
        Runtime.getRuntime().halt(EXIT_CODE);
      }
    }
  }
}
