package io.deltaspan.common;

import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Blocking access to futures. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}; any failure is thrown as a {@link DeltaspanException}. */
  public static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    } catch (ExecutionException | CancellationException failure) {
      throw DeltaspanException.from(failure);
    }
  }
}
