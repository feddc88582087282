package io.deltaspan.jobs.verify;

import org.jspecify.annotations.Nullable;

/**
 * What a verification checks.
 *
 * @param sourceIndexes indexes into the input job's sources; empty for a forest
 * @param inputJobBytes the size of that job's details, for admission; null in released jobs
 */
public record VerifySpec(int[] sourceIndexes, @Nullable Long inputJobBytes) {}
