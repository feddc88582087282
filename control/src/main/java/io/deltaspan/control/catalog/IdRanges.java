package io.deltaspan.control.catalog;

import java.security.SecureRandom;

/**
 * The random part of the ids that one leader allocates. A catalog that has forgotten commits, after
 * a rollback, restore or rebuild, repeats counters and terms, and its clock may repeat too. Its
 * next leader still draws other ranges, so no loss needs to be detected.
 *
 * @param artifactIdBase the number that the leader's artifact ids exceed; they are consecutive
 * @param jobNumberSuffix the last nine digits of its job numbers; the digits before them count jobs
 */
public record IdRanges(long artifactIdBase, int jobNumberSuffix) {
  private static final int SUFFIX_COUNT = 1_000_000_000;

  /** Ids stay below 2^53, which JavaScript reads exactly, for more than 200,000 leaders. */
  private static final long MAX_ARTIFACT_ID_GAP = 1L << 36;

  private static final SecureRandom RANDOM = new SecureRandom();

  static IdRanges drawRanges(long lastArtifactId) {
    return new IdRanges(
        lastArtifactId + RANDOM.nextLong(MAX_ARTIFACT_ID_GAP), RANDOM.nextInt(SUFFIX_COUNT));
  }

  static long computeNextJobNumber(long lastJobNumber, int suffix) {
    return (lastJobNumber / SUFFIX_COUNT + 1) * SUFFIX_COUNT + suffix;
  }
}
