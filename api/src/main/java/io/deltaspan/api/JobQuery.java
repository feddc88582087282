package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * The query of a list of jobs; a null field selects all.
 *
 * @param before a job id; selects the jobs that were submitted earlier
 * @param limit selects the latest so many matches
 */
public record JobQuery(
    @Nullable String state,
    @Nullable String kind,
    @Nullable String snapshot,
    @Nullable String user,
    @Nullable String before,
    @Nullable Integer limit) {
  public static final JobQuery ALL = new JobQuery(null, null, null, null, null, null);
}
