package io.deltaspan.consensus;

/**
 * What one member's log contains.
 *
 * @param committed the last entry known to be committed, or {@link LogPosition#ORIGIN}; it may be
 *     after {@code last} if the log ends in a torn write
 * @param configuration the last configuration in the log, committed or not
 * @param damaged whether entries after {@code last} are unreadable, so only a rebuild may use it
 * @param copied whether the files are a copy of those that the member wrote, and so may be outdated
 */
record LogSummary(
    Member member,
    GenerationHistory history,
    LogPosition last,
    LogPosition committed,
    Configuration configuration,
    boolean damaged,
    boolean copied) {
  LogSummary(
      Member member,
      GenerationHistory history,
      LogPosition last,
      LogPosition committed,
      Configuration configuration) {
    this(member, history, last, committed, configuration, false, false);
  }
}
