package io.deltaspan.filestore;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Makes one blocking call per item, on a bounded number of platform threads. A virtual thread that
 * waits for a file system keeps its carrier, which all virtual threads of the node share.
 */
public final class ParallelCalls {
  /** A call that may block. */
  public interface Call<A, R> {
    R apply(A argument) throws IOException;
  }

  /** A {@link Call} without a result. */
  public interface Action<A> {
    void accept(A argument) throws IOException;
  }

  private static final int THREAD_COUNT = 32;

  private ParallelCalls() {}

  /**
   * Returns the results in the order of {@code items}. After a failure, it skips the calls that
   * have not started, and waits for the others.
   */
  public static <A, R> List<R> mapItems(List<A> items, Call<A, R> call) throws IOException {
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("file-calls").daemon().factory())) {
      List<Future<R>> futures = new ArrayList<>();
      try {
        items.forEach(item -> futures.add(threads.submit(() -> call.apply(item))));
        List<R> results = new ArrayList<>();
        for (Future<R> future : futures) {
          results.add(future.get());
        }
        return results;
      } catch (ExecutionException failure) {
        throw unwrapFailure(failure);
      } catch (InterruptedException _) {
        throw describeInterrupt();
      } finally {
        futures.forEach(future -> future.cancel(false));
      }
    }
  }

  public static <A> void forEachItem(List<A> items, Action<A> action) throws IOException {
    var _ =
        mapItems(
            items,
            item -> {
              action.accept(item);
              return item;
            });
  }

  /** Returns the cause of {@code failure}, or throws it if it is unchecked. */
  static IOException unwrapFailure(ExecutionException failure) {
    return switch (failure.getCause()) {
      case IOException cause -> cause;
      case RuntimeException cause -> throw cause;
      case Error cause -> throw cause;
      case null, default -> new IOException(failure);
    };
  }

  /** Also restores the thread's interrupt status. */
  static DeltaspanException describeInterrupt() {
    Thread.currentThread().interrupt();
    return new DeltaspanException(ErrorCode.UNAVAILABLE, "a file access was interrupted");
  }
}
