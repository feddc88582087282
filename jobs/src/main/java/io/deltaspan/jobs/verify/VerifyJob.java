package io.deltaspan.jobs.verify;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.Job;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.verify.DistanceVerifier;
import io.deltaspan.engine.verify.ForestVerifier;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.Repetition;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.jobs.mst.MstJob;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.StageOutput;
import java.util.List;
import java.util.Objects;

/** Checks the distances or the forest of a complete job by certificate. */
public final class VerifyJob implements JobType<VerifyRequest> {
  private static final long MEMORY_PER_EDGE = 15;
  private static final int MAX_LISTED_VIOLATION_COUNT = 20;

  @Override
  public JobKind getKind() {
    return JobKind.VERIFY;
  }

  @Override
  public Endpoint<VerifyRequest> getEndpoint() {
    return new Endpoint<>(
        "verify", "Checks a result by certificate.", VerifyRequest.class, BodyLimit.SOURCES);
  }

  @Override
  public JobRequest prepareJob(Submission submission, VerifyRequest request) {
    SubmissionServices services = submission.services();
    String jobId = Submission.requireField("job_id", request.jobId());
    try (var _ = services.results().getCache().pinJobInTurn(jobId, ResultCatalog.Result.class)) {
      ResultCatalog.Result result = services.results().openResult(jobId);
      DistanceResult distances = result.distances();
      SnapshotRecord snapshot = result.snapshot();
      VerifySpec spec =
          new VerifySpec(
              distances == null ? new int[0] : distances.findSourceIndexes(request.sources()),
              result.job().details().countBytes());
      boolean hasTerminals =
          distances == null && MstJob.Spec.decode(result.job()).terminalAddresses() != null;
      return submission.createRequest(
          snapshot.name(),
          snapshot.load().artifactId(),
          new Submission.Options(jobId, null, false, false),
          services.estimateResources(
              snapshot,
              result.layout(),
              layout ->
                  hasTerminals
                      ? MstJob.estimateTerminalResources(layout)
                      : estimateResources(layout, distances == null)),
          spec);
    }
  }

  @Override
  public boolean matchesWithoutDigest(Repetition repetition, VerifyRequest request) {
    return repetition.isAbandoned()
        || Objects.equals(request.jobId(), repetition.earlier().request().inputJobId());
  }

  @Override
  public long countInputJobBytes(JobRequest request) {
    return Objects.requireNonNullElse(request.spec().unpack(VerifySpec.class).inputJobBytes(), 0L);
  }

  @Override
  public StageProgram createProgram(StageContext context) {
    return new VerifyProgram(context);
  }

  @Override
  public Job.Summary describeResult(JobRecord job) {
    List<VerifyDetail> stages = StageOutput.decodeDetails(job, VerifyDetail.class);
    return new Job.Summary(
        null,
        null,
        null,
        null,
        stages.stream().allMatch(stage -> stage.violationCount() == 0),
        stages.stream()
            .flatMap(stage -> stage.violations().stream())
            .limit(MAX_LISTED_VIOLATION_COUNT)
            .toList());
  }

  public static ResourceEstimate estimateResources(SnapshotLayout layout, boolean isForest) {
    return new ResourceEstimate(
        MEMORY_PER_EDGE * layout.edgeCount()
            + (isForest
                ? ForestVerifier.estimateClaimedBytes(layout)
                : DistanceVerifier.estimateBytes(
                    layout.vertexCount(),
                    GraphShape.countCopies(layout),
                    GraphShape.countWords(layout))),
        GraphShape.estimateDecodingBytes(layout),
        0);
  }
}
