package io.deltaspan.common;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Runs tasks concurrently and consumes their results in order, in bounded memory. */
public final class OrderedWindow {
  /** Consumes one result. */
  public interface Sink<R> {
    void acceptResult(R result) throws IOException;
  }

  private OrderedWindow() {}

  /**
   * Starts a task per item while fewer than {@code windowSize} results are unconsumed. The first
   * failure, or an interrupt, cancels the others.
   */
  public static <T, R> void runTasks(
      Iterator<T> items, IntSupplier windowSize, Function<T, Future<R>> starter, Sink<R> sink)
      throws IOException {
    Deque<Future<R>> window = new ArrayDeque<>();
    try {
      while (items.hasNext() || !window.isEmpty()) {
        while (items.hasNext() && window.size() < Math.max(1, windowSize.getAsInt())) {
          window.add(starter.apply(items.next()));
        }
        sink.acceptResult(Futures.awaitOrCancel(window.remove()));
      }
    } finally {
      window.forEach(task -> task.cancel(true));
    }
  }
}
