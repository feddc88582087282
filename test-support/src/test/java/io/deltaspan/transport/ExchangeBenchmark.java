package io.deltaspan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.OperatingSystemMXBean;
import io.deltaspan.common.Hashing;
import io.deltaspan.runtime.Exchange;
import java.lang.management.ManagementFactory;
import java.util.function.Function;

/**
 * Measures the exchange over loopback, with all nodes in one JVM. Arguments: node count, threads
 * per node, and {@code true} for TLS.
 */
final class ExchangeBenchmark {
  private static final int STEP_COUNT = 1_000;
  private static final int RECORDS_PER_WORKER = 8 << 20;
  private static final int TRIAL_COUNT = 4;

  private final EndpointCluster cluster;
  private long epoch;

  private ExchangeBenchmark(EndpointCluster cluster) {
    this.cluster = cluster;
  }

  static void main(String[] arguments) {
    int nodeCount = Integer.parseInt(arguments[0]);
    int threadCount = Integer.parseInt(arguments[1]);
    try (var cluster =
        new EndpointCluster(nodeCount, threadCount, Boolean.parseBoolean(arguments[2]))) {
      ExchangeBenchmark benchmark = new ExchangeBenchmark(cluster);
      benchmark.measureTask(
          "empty superstep, us", STEP_COUNT * 1e3, e -> runSteps(e, STEP_COUNT, 0));
      benchmark.measureTask(
          "64 records per worker, us", STEP_COUNT * 1e3, e -> runSteps(e, STEP_COUNT, 64));
      benchmark.measureTask(
          "all-to-all, ns per 8-byte record",
          (double) RECORDS_PER_WORKER * nodeCount * threadCount,
          e -> runSteps(e, 1, RECORDS_PER_WORKER));
    }
  }

  /** Prints wall and process CPU nanoseconds divided by {@code divisor}, after one warm-up. */
  private void measureTask(String label, double divisor, Function<Exchange, Long> task) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    StringBuilder line = new StringBuilder(label + " (wall/cpu):");
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      long startNanos = System.nanoTime();
      long startCpuNanos = system.getProcessCpuTime();
      assertThat(cluster.runWorkers(epoch++, task).stream().mapToLong(Long::longValue).sum())
          .isZero();
      if (trial > 0) {
        line.append(
            " %.2f/%.1f"
                .formatted(
                    (System.nanoTime() - startNanos) / divisor,
                    (system.getProcessCpuTime() - startCpuNanos) / divisor));
      }
    }
    System.out.println(line);
  }

  /** Returns the sum of the received values minus the sum of the sent values. */
  private static long runSteps(Exchange exchange, int stepCount, int recordCount) {
    long[] balance = new long[1];
    for (int step = 0; step < stepCount; step++) {
      long[] _ =
          exchange.runSuperstep(
              outbox -> {
                long sum = sendRecords(exchange, outbox, recordCount);
                balance[0] -= sum;
                return new long[] {sum};
              },
              (_, records) -> {
                long sum = 0;
                while (records.hasRemaining()) {
                  sum += records.getLong();
                }
                balance[0] += sum;
              },
              Exchange.Reducer.MIN);
    }
    return balance[0];
  }

  private static long sendRecords(Exchange exchange, Exchange.Outbox outbox, int recordCount) {
    int workerCount = exchange.getWorkerCount();
    long sum = 0;
    for (long value = exchange.getRank(), end = value + recordCount; value < end; value++) {
      outbox.beginRecord(Hashing.selectBucket(value, workerCount)).putLong(value);
      sum += value;
    }
    return sum;
  }
}
