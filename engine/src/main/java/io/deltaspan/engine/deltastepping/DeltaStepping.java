package io.deltaspan.engine.deltastepping;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import java.util.Arrays;
import java.util.function.DoubleConsumer;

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
final class DeltaStepping {
  private DeltaStepping() {}

  /**
   * Collective: relaxes {@code table} until no worker has a pending distance. Returns cluster-wide
   * work counters; the traffic counters are zero ({@link WorkCounters#collectTraffic} has them).
   *
   * @param progressListener receives the share of all searches' arcs that was reached
   */
  static WorkCounters runSearch(
      Exchange exchange,
      DistanceTable table,
      WeightFormat format,
      SearchOptions options,
      DoubleConsumer progressListener) {
    int searchCount = table.getSearchCount();
    BucketSchedule[] schedules = new BucketSchedule[searchCount];
    Arrays.setAll(schedules, _ -> new BucketSchedule(format, options, table.getBucketLimits()));
    WorkBudget budget = new WorkBudget(options, exchange.getWorkerCount(), searchCount);
    Exchange.Reducer reducer = SuperstepReport.createReducer(searchCount, table::mergeHubUpdates);
    long arcCount = Reductions.sumValue(exchange, table.getArcCount());
    double searchArcCount = Math.max(1, (double) arcCount * searchCount);
    long busiestWork = 0;
    long totalWork = 0;
    long reachedArcCount = 0;
    do {
      long[] reduction =
          exchange.runSuperstep(
              outbox -> {
                SuperstepReport local = new SuperstepReport(searchCount);
                return local.encode(table.relaxBuckets(outbox, schedules, budget, local));
              },
              (_, records) -> table.receiveUpdates(records),
              reducer);
      SuperstepReport report = new SuperstepReport(searchCount, reduction);
      table.applyHubUpdates(report.getHubUpdates());
      for (int search = 0; search < searchCount; search++) {
        schedules[search].advanceBucket(report, search, arcCount);
        reachedArcCount += report.getReachedArcCount(search);
      }
      budget.updateLimits(report, searchArcCount);
      busiestWork += report.getBusiestWork();
      totalWork += report.getTotalWork();
      progressListener.accept(Math.min(1, reachedArcCount / searchArcCount));
    } while (!Arrays.stream(schedules).allMatch(BucketSchedule::isFinished));
    return WorkCounters.ofWork(busiestWork, totalWork, exchange.getWorkerCount())
        .withRelaxations(totalWork, reachedArcCount);
  }
}
