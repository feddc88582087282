package io.deltaspan.engine.mst;

import io.deltaspan.runtime.WorkCounters;
import java.math.BigDecimal;

/** The totals of a minimum spanning forest. An isolated vertex counts as a component. */
public record ForestOutput(
    long edgeCount, BigDecimal totalWeight, long componentCount, WorkCounters counters) {}
