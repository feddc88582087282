package io.deltaspan.engine.plan;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.strategy.CollectiveStrategy;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.List;
import java.util.Optional;

/** Runs a batch of sources as a collective stage, by the first strategy that does not decline. */
public final class CollectiveBatchRunner {
  /** {@code plan} describes the strategy that has computed {@code output}. */
  public record Result(SourceBatchOutput output, SearchPlan plan) {}

  private CollectiveBatchRunner() {}

  /** Collective: computes and stores a prefix of the request's sources. */
  public static Result runBatch(
      Worker worker,
      SearchProblem problem,
      CollectiveStrategy.Input input,
      SourceBatchRequest request) {
    int workerCount = worker.getExchange().getWorkerCount();
    for (CollectiveStrategy strategy : listStrategies(problem)) {
      Optional<SourceBatchOutput> output = strategy.runBatch(worker, input, request);
      if (output.isPresent()) {
        return new Result(
            output.get(), SearchPlanner.describeStrategy(problem, strategy, workerCount));
      }
    }
    throw new IllegalStateException("every strategy has declined the batch");
  }

  /**
   * Collective: see {@link CollectiveStrategy#prepareSnapshot}; the counters include the traffic.
   */
  public static WorkCounters prepareSnapshot(Worker worker, AssignedSnapshot interleavedSnapshot) {
    SearchProblem problem =
        new SearchProblem(
            interleavedSnapshot.layout(),
            BatchSizer.MAX_WIDTH,
            SearchProblem.IndexAvailability.UNUSED,
            0,
            null);
    WorkCounters work = WorkCounters.ZERO;
    for (CollectiveStrategy strategy : listStrategies(problem)) {
      work = work.add(strategy.prepareSnapshot(worker, interleavedSnapshot));
    }
    return work.add(WorkCounters.collectTraffic(worker.getExchange()));
  }

  private static List<CollectiveStrategy> listStrategies(SearchProblem problem) {
    return SearchPlanner.listStrategies(problem).stream()
        .filter(CollectiveStrategy.class::isInstance)
        .map(CollectiveStrategy.class::cast)
        .toList();
  }
}
