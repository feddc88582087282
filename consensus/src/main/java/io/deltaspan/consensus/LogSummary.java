package io.deltaspan.consensus;

/**
 * What one member's log contains.
 *
 * @param committed the last entry known to be committed, or {@link LogPosition#ORIGIN}
 * @param configuration the last configuration in the log, committed or not
 */
record LogSummary(
    Member member,
    Lineage lineage,
    LogPosition last,
    LogPosition committed,
    Configuration configuration) {}
