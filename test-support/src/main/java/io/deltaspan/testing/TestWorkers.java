package io.deltaspan.testing;

import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.util.List;
import java.util.function.Function;

/** Runs an algorithm on workers in this JVM. */
public final class TestWorkers {
  private record LocalWorker(Exchange exchange, long memoryBudgetBytes, MemoryArtifact output)
      implements Worker {
    @Override
    public Exchange getExchange() {
      return exchange;
    }

    @Override
    public long getMemoryBudgetBytes() {
      return memoryBudgetBytes;
    }

    @Override
    public void reportProgress(String phase, double fraction) {
      if (!(fraction >= 0 && fraction <= 1)) {
        throw new AssertionError("the progress of %s is %s".formatted(phase, fraction));
      }
    }

    @Override
    public void writePart(int partIndex, byte[] content) {
      output.writePart(partIndex, content);
    }
  }

  private TestWorkers() {}

  /** Returns each rank's result. A non-zero {@code seed} perturbs the message order. */
  public static <T> List<T> runWorkers(
      int workerCount, long seed, MemoryArtifact output, Function<Worker, T> task) {
    return runWorkers(workerCount, seed, 1L << 31, output, task);
  }

  public static <T> List<T> runWorkers(
      int workerCount,
      long seed,
      long memoryBudgetBytes,
      MemoryArtifact output,
      Function<Worker, T> task) {
    return io.deltaspan.testing.LocalWorkers.run(
        workerCount,
        seed,
        exchange -> task.apply(new LocalWorker(exchange, memoryBudgetBytes, output)));
  }
}
