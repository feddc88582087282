package io.deltaspan.server.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.LoadDetail;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Opens the results of complete jobs. */
public final class ResultCatalog {
  /** A complete job and its snapshot; {@code distances} is null for a forest. */
  public record Result(
      JobRecord job,
      SnapshotRecord snapshot,
      SnapshotLayout layout,
      @Nullable DistanceResult distances) {
    DistanceResult requireDistances() {
      if (distances == null) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            "job " + job.jobId() + " is a spanning tree and has no distances");
      }
      return distances;
    }
  }

  private final ControlPlane control;
  private final ArtifactReader artifacts;
  private final Cache<String, Result> results =
      Caffeine.newBuilder().maximumSize(64).expireAfterAccess(Duration.ofMinutes(10)).build();

  public ResultCatalog(ControlPlane control, ArtifactReader artifacts) {
    this.control = control;
    this.artifacts = artifacts;
  }

  /**
   * Returns the job's result after checking with the leader that it is complete and not deleted.
   */
  public Result openResult(String jobId) {
    JobRecord job = control.getJob(jobId);
    JobKind kind = job.request().kind();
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
        jobId,
        _ -> {
          SnapshotRecord snapshot = control.getSnapshot(job.request().snapshotName());
          if (snapshot.load().artifactId() != job.request().snapshotArtifactId()) {
            throw new DeltaspanException(ErrorCode.NOT_FOUND, "job " + jobId + " was deleted");
          }
          SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
          DistanceResult distances =
              kind == JobKind.SSSP ? new DistanceResult(job, layout, artifacts) : null;
          return new Result(job, snapshot, layout, distances);
        });
  }

  /** Returns the result of a job that the calling node has just checked. */
  Result reopenResult(String jobId) {
    Result result = results.getIfPresent(jobId);
    return result != null ? result : openResult(jobId);
  }
}
