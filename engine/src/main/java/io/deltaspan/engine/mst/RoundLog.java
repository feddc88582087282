package io.deltaspan.engine.mst;

import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Each round's work and received bytes on one worker, for the imbalance counters. */
final class RoundLog {
  private final Exchange exchange;

  /** The work count of round r at index 2r, and its received bytes at 2r + 1. */
  private final LongArrayList samples = new LongArrayList();

  private long previousReceivedBytes;

  RoundLog(Exchange exchange) {
    this.exchange = exchange;
    previousReceivedBytes = exchange.getCounters().bytesReceived();
  }

  void endRound(long workCount) {
    long receivedBytes = exchange.getCounters().bytesReceived();
    exchange.recordWork(workCount, 0);
    samples.add(workCount);
    samples.add(receivedBytes - previousReceivedBytes);
    previousReceivedBytes = receivedBytes;
  }

  /** Collective: returns the counters of all rounds and workers. */
  WorkCounters collectCounters(long minMeasuredRoundBytes) {
    long[] maxima = exchange.allReduce(samples.toLongArray(), Exchange.Reducer.MAX);
    long[] sums = exchange.allReduce(samples.toLongArray(), Exchange.Reducer.SUM);
    double workerCount = exchange.getWorkerCount();
    double busiestWork = 0;
    double meanWork = 0;
    double receiveImbalance = 0;
    for (int index = 0; index < sums.length; index += 2) {
      busiestWork += (double) maxima[index];
      meanWork += (double) sums[index] / workerCount;
      double meanBytes = (double) sums[index + 1] / workerCount;
      if (meanBytes >= minMeasuredRoundBytes) {
        receiveImbalance = Math.max(receiveImbalance, (double) maxima[index + 1] / meanBytes);
      }
    }
    return WorkCounters.collectTraffic(exchange)
        .add(new WorkCounters(0, 0, 0, busiestWork, meanWork, 0, 0, receiveImbalance));
  }
}
