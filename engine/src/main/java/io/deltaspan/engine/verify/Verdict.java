package io.deltaspan.engine.verify;

import java.util.List;

/**
 * The outcome of a certificate check, which passed if {@code violationCount} is zero.
 *
 * @param violations descriptions of the first few violations, naming vertex or edge ids
 */
public record Verdict(long violationCount, List<String> violations) {}
