package io.deltaspan.jobs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.rows.ExportPlanner;
import io.deltaspan.query.rows.RowSource;
import java.time.Duration;

/** Opens the rows of a job through its type. */
public final class JobRows {
  private final JobTypes types;
  private final SubmissionServices services;
  private final ExportPlanner planner;
  private final ReadResources resources;

  /** Saves each piece of an export a call to the leader. */
  private final Cache<String, JobType<?>> typesByJobId =
      Caffeine.newBuilder()
          .maximumSize(1024)
          .expireAfterWrite(Duration.ofSeconds(10))
          .executor(Runnable::run)
          .build();

  public JobRows(
      JobTypes types, SubmissionServices services, ExportPlanner planner, ReadResources resources) {
    this.types = types;
    this.services = services;
    this.planner = planner;
    this.resources = resources;
  }

  public ReadResources getResources() {
    return resources;
  }

  public ExportPlanner getPlanner() {
    return planner;
  }

  /** See {@link JobType#openRows}. */
  public RowSource openRows(String jobId, Duration timeout) {
    JobType<?> type = typesByJobId.getIfPresent(jobId);
    if (type == null) {
      JobStatus job = services.control().getJobStatus(jobId);
      type = types.getType(job.kind(), job.snapshotArtifactId());
      typesByJobId.put(jobId, type);
    }
    return type.openRows(planner, jobId, timeout);
  }
}
