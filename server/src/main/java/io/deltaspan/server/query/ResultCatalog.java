package io.deltaspan.server.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.LoadDetail;
import io.deltaspan.storage.BlobId;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens the results of complete jobs. */
public final class ResultCatalog {
  /**
   * A complete job and its snapshot.
   *
   * @param cells the snapshot's parts
   * @param names null if the vertex ids are integers
   * @param distances null for a forest
   */
  public record Result(
      JobRecord job,
      SnapshotRecord snapshot,
      SnapshotLayout layout,
      PartSource cells,
      VertexResolver.@Nullable NameSource names,
      @Nullable DistanceResult distances) {

    DistanceResult requireDistances() {
      if (distances == null) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            "job " + job.jobId() + " is a spanning tree and has no distances");
      }
      return distances;
    }

    /** Returns a blob of the result, on whose holders the cell's reads run. */
    BlobId getBlobId(int cellIndex) {
      return new BlobId(job.steps().getFirst().artifactId(), cellIndex);
    }
  }

  /** Deflated; decoded details take up to ten times as much. */
  private static final int MAX_CACHED_DETAIL_BYTES = 4 << 20;

  private final ControlPlane control;
  private final ArtifactReader artifacts;
  private final VertexResolver resolver;
  private final LongAdder decodedColumnCount = new LongAdder();

  /** The details of a job with many sources take megabytes while they are decoded. */
  private final Semaphore decoders = new Semaphore(4, true);

  private final Cache<String, Result> results =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_DETAIL_BYTES)
          .weigher(
              (String _, Result result) ->
                  Math.clamp(
                      result.job().details().countBytes(),
                      MAX_CACHED_DETAIL_BYTES / 64,
                      MAX_CACHED_DETAIL_BYTES / 2))
          .expireAfterAccess(Duration.ofMinutes(10))
          .build();

  public ResultCatalog(ControlPlane control, ArtifactReader artifacts, VertexResolver resolver) {
    this.control = control;
    this.artifacts = artifacts;
    this.resolver = resolver;
  }

  /** Returns how often this node has decoded the distances of one source in one cell for a read. */
  public long getDecodedColumnCount() {
    return decodedColumnCount.sum();
  }

  /**
   * Returns the job's result after checking with the leader that it is complete and not deleted.
   */
  public Result openResult(String jobId) {
    JobStatus job = control.getJobStatus(jobId);
    JobKind kind = job.kind();
    if (kind != JobKind.SSSP && kind != JobKind.MST) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "job " + jobId + " is neither an sssp nor an mst job");
    }
    if (job.state() != JobState.COMPLETE) {
      String state = job.state().name().toLowerCase(Locale.ROOT);
      throw new DeltaspanException(
          ErrorCode.CONFLICT, "job " + jobId + " is " + state + " and has no result");
    }
    return results.get(
        jobId, _ -> ReadLimiter.runWithPermit(decoders, () -> createResult(control.getJob(jobId))));
  }

  private Result createResult(JobRecord job) {
    SnapshotRecord snapshot = control.getSnapshot(job.request().snapshotName());
    if (snapshot.load().artifactId() != job.request().snapshotArtifactId()) {
      throw new DeltaspanException(ErrorCode.NOT_FOUND, "job " + job.jobId() + " was deleted");
    }
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    return new Result(
        job,
        snapshot,
        layout,
        artifacts.openArtifact(snapshot.load().artifactId()),
        resolver.openNames(snapshot),
        job.request().kind() == JobKind.SSSP
            ? new DistanceResult(job, layout, artifacts, decodedColumnCount)
            : null);
  }

  /**
   * Reads the result of a job that the caller has checked, without asking the leader again. If its
   * blobs are missing because the job was deleted since, the failure says so.
   */
  <T> T readResult(String jobId, Function<Result, T> reader) {
    Result cached = results.getIfPresent(jobId);
    try {
      return reader.apply(cached != null ? cached : openResult(jobId));
    } catch (DeltaspanException failure) {
      if (failure.getCode() == ErrorCode.DATA_LOST) {
        var _ = openResult(jobId);
      }
      throw failure;
    }
  }
}
