package io.deltaspan.engine.batch;

import io.deltaspan.runtime.WorkCounters;
import java.util.List;

/**
 * The outcome of one batch; the same on all workers.
 *
 * @param sources the totals of the prefix of {@link SourceBatchRequest#sourceAddresses} that was
 *     computed
 */
public record SourceBatchOutput(List<SourceTotals> sources, WorkCounters counters) {
  public SourceBatchOutput addCounters(WorkCounters added) {
    return new SourceBatchOutput(sources, counters.add(added));
  }
}
