package io.deltaspan.jobs.export;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.Json;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.jobs.Caller;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.rows.RowSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Plans an export of {@code job}, checks its size, and submits it as a job. */
record ExportSubmitter(
    SubmissionServices services, RowSource rows, JobStatus job, ExportRequest export) {
  private static final int SAMPLE_SPLIT_COUNT = 8;

  /** Manifests store it, so it must stay the same across releases. */
  String computeFingerprint() {
    List<Object> identity = new ArrayList<>(List.of(job.jobId(), job.submittedAtMillis(), export));
    identity.addAll(readPinned(() -> rows.listCutParameters(export)));
    return UUID.nameUUIDFromBytes(Json.encode(identity)).toString();
  }

  JobStatus submitJob(ExportDirectory directory, String draftId, long maxSizeBytes, Caller caller)
      throws IOException {
    String jobId = job.jobId();
    ExportPlan plan = ExportSpec.removeAddresses(readPinned(() -> rows.planExport(export)));
    long writtenBytes = ExportDirectory.sumSizes(directory.listDraftParts(draftId));
    // Quotes may double the size of CSV.
    long boundBytes = 2 * plan.countPieces() * plan.pieceSizeBytes();
    if (boundBytes > Math.min(maxSizeBytes, directory.store().getAvailableBytes())) {
      directory.checkSize("would take about", estimateBytes(plan), writtenBytes, maxSizeBytes);
    }
    ExportSpec.Origin origin =
        new ExportSpec.Origin(
            directory.name(), directory.fingerprint(), jobId, ExportTasks.cutParts(plan).size());
    // Every poll has the same headers, so the key is not that of the header.
    String key = Objects.requireNonNullElse(caller.requestId(), UUID.randomUUID().toString());
    Submission submission =
        new Submission(
            services,
            new Caller(caller.user(), key, caller.requestId(), caller.maxPriority()),
            ExportJob.KIND,
            JobStatus.computeFilesDigest(directory.name(), directory.fingerprint()),
            caller.authorizePriority(null));
    return services
        .control()
        .submitJob(
            submission.createRequest(
                job.snapshotName(),
                job.snapshotArtifactId(),
                new Submission.Options(jobId, null, false, false),
                new ResourceEstimate(0, 0, 0),
                new ExportSpec(origin, draftId, plan, maxSizeBytes, rows.countDetailBytes())))
        .status();
  }

  /** Encodes a sample of the splits. */
  private long estimateBytes(ExportPlan plan) throws IOException {
    long splitCount = plan.countPieces();
    long[] indexes =
        new Random(0)
            .longs(0, splitCount)
            .distinct()
            .limit(Math.min(splitCount, SAMPLE_SPLIT_COUNT))
            .sorted()
            .toArray();
    AtomicLong index = new AtomicLong();
    AtomicLong sampleBytes = new AtomicLong();
    rows.gatherSplits(
        plan.export(),
        plan.streamPieces()
            .filter(_ -> Arrays.binarySearch(indexes, index.getAndIncrement()) >= 0)
            .iterator(),
        2,
        table -> sampleBytes.addAndGet(table.length));
    return sampleBytes.get() * splitCount / indexes.length;
  }

  /** The export directory may hang, so no thread holds a pin or a result while it accesses it. */
  private <T> T readPinned(Supplier<T> reader) {
    try (var _ =
        services.results().getCache().pinJobInTurn(job.jobId(), ResultCatalog.Result.class)) {
      return reader.get();
    }
  }
}
