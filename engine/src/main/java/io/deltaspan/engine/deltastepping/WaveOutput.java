package io.deltaspan.engine.deltastepping;

import io.deltaspan.runtime.WorkCounters;
import java.util.List;

/**
 * The outcome of one wave; the same on all workers.
 *
 * @param sources the totals of the prefix of {@link WaveRequest#sourceAddresses} that was computed
 */
public record WaveOutput(List<SourceTotals> sources, WorkCounters counters) {}
