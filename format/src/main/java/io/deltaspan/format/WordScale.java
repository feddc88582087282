package io.deltaspan.format;

/**
 * The integers in which a snapshot adds its doubles exactly: {@code wordCount} words, the last of
 * which counts units of 2^{@code unitExponent}. {@link WeightSpan} chooses it at the load.
 */
public record WordScale(int wordCount, int unitExponent) {}
