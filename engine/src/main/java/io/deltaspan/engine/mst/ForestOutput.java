package io.deltaspan.engine.mst;

import io.deltaspan.runtime.WorkCounters;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The totals of a forest. An isolated vertex, or terminal, counts as a component.
 *
 * @param lowerBound of a {@link TerminalForest}; no forest that connects the terminals weighs less
 */
public record ForestOutput(
    long edgeCount,
    BigDecimal totalWeight,
    long componentCount,
    WorkCounters counters,
    @Nullable BigDecimal lowerBound) {}
