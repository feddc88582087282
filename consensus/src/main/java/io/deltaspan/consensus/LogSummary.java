package io.deltaspan.consensus;

import org.jspecify.annotations.Nullable;

/**
 * What one member's log contains.
 *
 * @param committed the last entry known to be committed, or {@link LogPosition#ORIGIN}; it may be
 *     after {@code last} if the log ends in a torn write
 * @param configuration the last configuration in the log, committed or not
 * @param lostEnd present if entries after {@code last} are unreadable, so that only a rebuild may
 *     use the log: the latest position that it can have acknowledged
 */
record LogSummary(
    Member member,
    GenerationHistory history,
    LogPosition last,
    LogPosition committed,
    Configuration configuration,
    @Nullable LogPosition lostEnd) {
  boolean damaged() {
    return lostEnd != null;
  }

  /** Returns whether this log has or had entries after the end of {@code other}. */
  boolean endsAfter(LogSummary other) {
    return (lostEnd == null ? last : lostEnd).isAfter(other.last);
  }

  CatalogVersion toVersion() {
    return new CatalogVersion(history, committed);
  }
}
