package io.deltaspan.query.result;

import io.deltaspan.common.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks the leader whether a result still exists, while that result is read. No read ends without
 * the answer, since a node that is cut off cannot know of a deletion.
 *
 * @param check throws unless the job has a result, and {@code UNAVAILABLE} without a leader
 */
record JobChecker(Consumer<String> check) {
  /** A failed check takes precedence over whatever {@code reader} returns or throws. */
  <T> T runChecked(String jobId, Supplier<T> reader) {
    CompletableFuture<Void> running =
        CompletableFuture.runAsync(() -> check.accept(jobId), Thread::startVirtualThread);
    try {
      return reader.get();
    } finally {
      Futures.awaitResult(running);
    }
  }
}
