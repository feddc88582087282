package io.deltaspan.control.leader;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits a new index build for each snapshot that has no index because its build failed. The delay
 * starts at the replacement delay and quadruples with each retry of this leader. A cancelled build
 * is a user's decision, and is not repeated.
 */
final class IndexRetrier {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRetrier.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** About 11 hours by default. */
  private static final int MAX_DELAY_EXPONENT = 6;

  private final LeaderContext context;
  private final Function<JobRequest, LeaderProtocol.Submission> submitter;
  private final Map<Long, Integer> retryCountOfSnapshot = new HashMap<>();
  private final Map<String, Long> seenAtNanosOfJob = new HashMap<>();

  IndexRetrier(LeaderContext context, Function<JobRequest, LeaderProtocol.Submission> submitter) {
    this.context = context;
    this.submitter = submitter;
  }

  void start() {
    context
        .tasks()
        .startLoop(
            "index-retry",
            new Signal(),
            INTERVAL,
            () -> context.catalog().listFailedIndexBuilds().forEach(this::retryIfDue));
  }

  private void retryIfDue(JobRecord failed) {
    JobRequest request = failed.request();
    int retryCount = retryCountOfSnapshot.getOrDefault(request.snapshotArtifactId(), 0);
    long delayNanos =
        context.timings().replacementDelay().toNanos()
            << (2 * Math.min(retryCount, MAX_DELAY_EXPONENT));
    long seenAtNanos = seenAtNanosOfJob.computeIfAbsent(failed.jobId(), _ -> context.getNanos());
    if (context.getNanos() - seenAtNanos < delayNanos) {
      return;
    }
    // A refused submission costs nothing, so it is repeated until the capacity has returned.
    LeaderProtocol.Submission submission =
        submitter.apply(request.followJob(failed.status(), request.snapshotArtifactId()));
    if (submission.job() != null) {
      LOG.info("{} retries the failed index build {}", submission.job().jobId(), failed.jobId());
      retryCountOfSnapshot.put(request.snapshotArtifactId(), retryCount + 1);
      seenAtNanosOfJob.remove(failed.jobId());
    }
  }
}
