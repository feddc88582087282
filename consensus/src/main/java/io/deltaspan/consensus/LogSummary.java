package io.deltaspan.consensus;

/**
 * What one member's log contains.
 *
 * @param committed the last entry known to be committed, or {@link LogPosition#ORIGIN}; it may be
 *     after {@code last} if the log ends in a torn write
 * @param configuration the last configuration in the log, committed or not
 * @param damaged whether entries after {@code last} are unreadable, so only a rebuild may use it
 */
record LogSummary(
    Member member,
    GenerationHistory history,
    LogPosition last,
    LogPosition committed,
    Configuration configuration,
    boolean damaged) {
  CatalogVersion toVersion() {
    return new CatalogVersion(history, committed);
  }
}
