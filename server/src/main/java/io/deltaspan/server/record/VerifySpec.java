package io.deltaspan.server.record;

/** The sources to check, as indexes into the input job's; empty for a forest. */
public record VerifySpec(int[] sourceIndexes) {}
