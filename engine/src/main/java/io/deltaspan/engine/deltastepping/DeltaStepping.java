package io.deltaspan.engine.deltastepping;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import java.util.Arrays;
import java.util.function.DoubleConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Bulk-synchronous Δ-stepping (Meyer and Sanders, 2003) for any {@link DistanceTable}. All searches
 * of the table share their supersteps.
 *
 * <p>In a superstep each search has a current bucket ({@link BucketSchedule}), which every worker
 * relaxes as far as its {@link WorkBudget} reaches. The barrier reduces a {@link SuperstepReport}.
 * That yields the improved hubs and each search's smallest pending distance, which selects the next
 * non-empty bucket and detects termination.
 *
 * <p>Departures from the paper: Δ adapts per search, and a bucket opens before the previous ones
 * are final. The search is label-correcting, so neither these choices nor the order of messages
 * affect the result.
 */
public final class DeltaStepping {
  private DeltaStepping() {}

  /**
   * Collective: relaxes {@code table} until no worker has a pending distance. Returns cluster-wide
   * work counters; the traffic counters are zero ({@link WorkCounters#collectTraffic} has them).
   *
   * @param progressListener receives the share of all searches' arcs that was reached
   */
  public static WorkCounters runSearch(
      Exchange exchange,
      DistanceTable table,
      WeightFormat format,
      SearchOptions options,
      DoubleConsumer progressListener) {
    int searchCount = table.getSearchCount();
    return runQueue(
        exchange, table, format, options, searchCount, _ -> searchCount, progressListener);
  }

  /**
   * Like {@link #runSearch}, for more searches than the table holds. The table is a sliding window:
   * search i has the position i modulo {@link DistanceTable#getSearchCount}.
   *
   * @param finishListener receives each search in order, once it is finished on all workers, and
   *     starts the next search in its position. It returns the number of searches to finish, which
   *     may only fall
   */
  public static WorkCounters runQueue(
      Exchange exchange,
      DistanceTable table,
      WeightFormat format,
      SearchOptions options,
      int searchCount,
      IntUnaryOperator finishListener,
      DoubleConsumer progressListener) {
    int windowSize = table.getSearchCount();
    BucketSchedule[] schedules = new BucketSchedule[windowSize];
    Arrays.setAll(schedules, _ -> new BucketSchedule(format, options, table.getBucketLimits()));
    Exchange.Reducer reducer = SuperstepReport.createReducer(windowSize, table::mergeHubUpdates);
    long[] arcCounts = table.reduceArcCounts(exchange);
    long arcCount = arcCounts[0];
    WorkBudget budget =
        new WorkBudget(options, table.getBucketLimits(), windowSize, arcCount, arcCounts[1]);
    long busiestWork = 0;
    long totalWork = 0;
    long reachedArcCount = 0;
    // By position, the reached share of the arcs of an unfinished search.
    double[] reachedShares = new double[windowSize];
    SuperstepReport next = new SuperstepReport(windowSize);
    long lastBusiestWork = 0;
    for (int finishedCount = 0, endCount = searchCount; finishedCount < endCount; ) {
      SuperstepReport local = next;
      SuperstepReport early = new SuperstepReport(windowSize);
      long[] reduction =
          exchange.runSuperstep(
              outbox -> local.encode(table.relaxBuckets(outbox, schedules, budget, local)),
              (_, records) -> table.receiveUpdates(records),
              reducer,
              budget.overlapsBarriers
                  ? isWaiting -> table.relaxAhead(schedules, budget, early, isWaiting)
                  : Exchange.IdleTask.NONE);
      early.markEarlyWork(local);
      next = early;
      SuperstepReport report = new SuperstepReport(windowSize, reduction);
      table.applyHubUpdates(report.getHubUpdates());
      for (int position = 0; position < windowSize; position++) {
        schedules[position].advanceBucket(report, position, arcCount);
        if (schedules[position].lacksResolution() && table.moveOrigin(position)) {
          schedules[position] = new BucketSchedule(format, options, table.getBucketLimits());
        }
        reachedArcCount += report.getReachedArcCount(position);
        double addedShare = report.getReachedArcCount(position) / Math.max(1.0, (double) arcCount);
        reachedShares[position] = Math.min(1, reachedShares[position] + addedShare);
      }
      for (;
          finishedCount < endCount && schedules[finishedCount % windowSize].isFinished();
          finishedCount++) {
        endCount = finishListener.applyAsInt(finishedCount);
        reachedShares[finishedCount % windowSize] = 0;
        if (finishedCount + windowSize < endCount) {
          schedules[finishedCount % windowSize] =
              new BucketSchedule(format, options, table.getBucketLimits());
        }
      }
      budget.updateLimits(report);
      busiestWork += report.getPreviousBusiestWork();
      lastBusiestWork = report.getBusiestWork();
      totalWork += report.getTotalWork();
      double reachedCount = finishedCount + Arrays.stream(reachedShares).sum();
      progressListener.accept(Math.min(1, reachedCount / searchCount));
    }
    return WorkCounters.ofWork(busiestWork + lastBusiestWork, totalWork, exchange.getWorkerCount())
        .withRelaxations(totalWork, reachedArcCount);
  }
}
