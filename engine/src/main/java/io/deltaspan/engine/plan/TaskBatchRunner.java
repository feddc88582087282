package io.deltaspan.engine.plan;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.Json;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import java.util.List;
import java.util.Optional;

/**
 * A batch of sources that runs as a task stage. {@code batch} holds the choices of its strategy.
 */
public record TaskBatchRunner<P>(TaskStrategy<P> strategy, TaskStrategy.Input input, P batch) {
  /**
   * Plans a batch of a prefix of {@code sourceAddresses}. Returns empty if the batch is a
   * collective stage, because all task strategies before the first collective one decline.
   */
  public static Optional<TaskBatchRunner<?>> planBatch(
      SearchProblem problem,
      TaskStrategy.Input input,
      long[] sourceAddresses,
      MemoryBackoff backoff) {
    return SearchPlanner.listStrategies(problem).stream()
        .takeWhile(TaskStrategy.class::isInstance)
        .<TaskBatchRunner<?>>flatMap(
            strategy ->
                planBatch((TaskStrategy<?>) strategy, input, sourceAddresses, backoff).stream())
        .findFirst();
  }

  private static <P> Optional<TaskBatchRunner<P>> planBatch(
      TaskStrategy<P> strategy,
      TaskStrategy.Input input,
      long[] sourceAddresses,
      MemoryBackoff backoff) {
    return strategy
        .planBatch(input, sourceAddresses, backoff)
        .map(batch -> new TaskBatchRunner<>(strategy, input, batch));
  }

  /** Restores the runner whose plan has {@code method} and whose {@link #batch} is that JSON. */
  public static TaskBatchRunner<?> decode(
      SearchMethod method, TaskStrategy.Input input, JsonNode batch) {
    return decode((TaskStrategy<?>) SearchPlanner.findStrategy(method), input, batch);
  }

  private static <P> TaskBatchRunner<P> decode(
      TaskStrategy<P> strategy, TaskStrategy.Input input, JsonNode batch) {
    return new TaskBatchRunner<>(
        strategy, input, Json.STRICT_MAPPER.convertValue(batch, strategy.getBatchType()));
  }

  public SearchPlan describePlan(SearchProblem problem) {
    return SearchPlanner.describeStrategy(problem, strategy, input.workerCount());
  }

  public int countSources() {
    return strategy.countSources(batch);
  }

  public TaskStrategy.MemoryShares estimateShares() {
    return strategy.estimateShares(input, batch);
  }

  public TaskSet createTasks(StageNode node) {
    return strategy.createTasks(node, input, batch);
  }

  public SourceBatchOutput decodeOutput(List<byte[]> totals) {
    return strategy.decodeOutput(input, batch, totals);
  }
}
