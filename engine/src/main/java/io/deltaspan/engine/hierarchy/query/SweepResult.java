package io.deltaspan.engine.hierarchy.query;

/** One source's summary of a cell, and its distances to the positions that the caller requested. */
record SweepResult(SweepSummary summary, long[] targetDistances) {}
