package io.deltaspan.api;

import io.deltaspan.common.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job. Ids and distances are strings, since they can exceed 2^53.
 *
 * @param kind load, index, plan, sssp, mst, verify, export, backup, verify_backup or restore
 * @param state queued, running, complete, failed or cancelled
 * @param snapshotId the snapshot that the job reads, or that a complete load has created; absent
 *     for other loads, and for the loads of a list
 * @param summary present only when complete
 * @param indexed for an sssp job that has not failed or been cancelled, whether it uses the index
 * @param search for the same jobs, the method, its reason and the expected time
 * @param notes what the user should know about how the job runs
 */
public record Job(
    String jobId,
    String kind,
    String state,
    String snapshot,
    @Nullable Long snapshotId,
    String user,
    Priority priority,
    String submittedAt,
    @Nullable Progress progress,
    @Nullable Summary summary,
    Metrics metrics,
    @Nullable ErrorResponse error,
    @Nullable Boolean indexed,
    @Nullable Search search,
    List<String> notes) {

  /**
   * How much of the whole job is done, from 0 to 1.
   *
   * @param remainingSeconds extrapolated from the rate so far, or after a restart from that of the
   *     running stage; absent at the start
   * @param restart the number of the latest attempt, which continues from the job's stored work,
   *     and its cause; absent in the first attempt
   */
  public record Progress(
      String phase, double fraction, @Nullable Double remainingSeconds, @Nullable String restart) {}

  /**
   * {@code sources} for sssp, the three forest fields for mst, the next two for verify.
   *
   * @param direction present if the distances are inbound
   * @param terminalCount present if the forest connects only terminals
   * @param lowerBound with terminals, no forest that connects them weighs less
   */
  public record Summary(
      @Nullable List<SourceSummary> sources,
      @Nullable Long edgeCount,
      @Nullable String totalWeight,
      @Nullable Long componentCount,
      @Nullable Boolean valid,
      @Nullable List<String> violations,
      SsspRequest.@Nullable Direction direction,
      @Nullable Integer terminalCount,
      @Nullable String lowerBound,
      @Nullable BackupSummary backup) {
    public static Summary forBackup(@Nullable BackupSummary backup) {
      return new Summary(null, null, null, null, null, null, null, null, null, backup);
    }

    public Summary(
        @Nullable List<SourceSummary> sources,
        @Nullable Long edgeCount,
        @Nullable String totalWeight,
        @Nullable Long componentCount,
        @Nullable Boolean valid,
        @Nullable List<String> violations) {
      this(
          sources,
          edgeCount,
          totalWeight,
          componentCount,
          valid,
          violations,
          null,
          null,
          null,
          null);
    }
  }

  /** The distances from one source, over the vertices that it reaches. */
  public record SourceSummary(
      String source, long reachedCount, String maxDistance, String distanceSum) {}

  /** Counters over the committed steps; {@code resultBytes} is the size of one replica. */
  public record Metrics(
      long superstepCount,
      long bytesSent,
      long frameCount,
      double relaxationsPerArc,
      double workImbalance,
      double receiveImbalance,
      int attemptCount,
      int stepCount,
      long resultBytes,
      double elapsedSeconds) {}

  public boolean hasFinished() {
    return !state.equals("queued") && !state.equals("running");
  }
}
