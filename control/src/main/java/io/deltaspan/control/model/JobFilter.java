package io.deltaspan.control.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects jobs; a null field selects all.
 *
 * @param searchWords each must occur, in any letter case, in the id, kind, snapshot, user, state or
 *     failure
 * @param afterNumber selects the jobs with a greater number
 * @param beforeNumber selects the jobs with a smaller number
 * @param limit selects the first so many matches with {@code afterNumber}, and else the last
 */
public record JobFilter(
    @Nullable JobState state,
    @Nullable JobKind kind,
    @Nullable String snapshotName,
    @Nullable String user,
    List<String> searchWords,
    @Nullable Long afterNumber,
    @Nullable Long beforeNumber,
    @Nullable Integer limit) {
  public static final JobFilter ALL =
      new JobFilter(null, null, null, null, List.of(), null, null, null);

  /** The most jobs in one message. */
  public static final int PAGE_SIZE = 1000;

  /** Ignores the range of numbers and the limit. */
  public boolean matches(JobStatus job) {
    return (state == null || state == job.state())
        && (kind == null || kind == job.kind())
        && (snapshotName == null || snapshotName.equals(job.snapshotName()))
        && (user == null || user.equals(job.user()))
        && (searchWords.isEmpty() || searchWords.stream().allMatch(word -> hasWord(job, word)));
  }

  /** Returns the filter for the jobs that follow {@code page}. */
  public JobFilter continueAfter(List<JobStatus> page) {
    return new JobFilter(
        state,
        kind,
        snapshotName,
        user,
        searchWords,
        page.getLast().jobNumber(),
        beforeNumber,
        limit == null ? null : limit - page.size());
  }

  private static boolean hasWord(JobStatus job, String word) {
    return containsWord(job.user(), word)
        || containsWord(job.snapshotName(), word)
        || containsWord(job.kind().getName(), word)
        || containsWord(job.state().name(), word)
        || containsWord(job.jobId(), word)
        || (job.failure() != null && containsWord(job.failure().message(), word));
  }

  /** A search runs over every job while the catalog is locked, so this allocates nothing. */
  private static boolean containsWord(String text, String word) {
    for (int start = 0; start + word.length() <= text.length(); start++) {
      if (text.regionMatches(true, start, word, 0, word.length())) {
        return true;
      }
    }
    return false;
  }
}
