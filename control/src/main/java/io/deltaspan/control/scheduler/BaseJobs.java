package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers the driver a <em>base job</em>: a complete job on an ancestor of a job's snapshot, whose
 * result a stage may take as further inputs.
 */
final class BaseJobs {
  /** The details of each candidate may be a blob on another node. */
  private static final int MAX_READ_COUNT = 8;

  private static final Logger LOG = LoggerFactory.getLogger(BaseJobs.class);

  private BaseJobs() {}

  /**
   * Returns {@code draft} with a base job as its input job, and with the artifacts of that job's
   * result. Its plan is unchanged.
   */
  static StageAssignment addBaseJob(StageAttempt.Services services, StageAssignment draft) {
    JobRecord job = draft.job();
    if (draft.snapshot() == null || draft.inputJob() != null || !job.request().usesIndex()) {
      return draft;
    }
    Catalog catalog = services.context().catalog();
    try {
      return catalog.listAncestorJobs(draft.snapshot(), job.request().kind()).stream()
          .map(JobEntry::status)
          .filter(services.driver().createBaseFilter(job))
          .limit(MAX_READ_COUNT)
          .map(status -> services.control().getJob(status.jobId()))
          .filter(candidate -> services.driver().acceptsBase(job, candidate))
          .findFirst()
          .map(base -> draft.withInputJob(base, listArtifacts(catalog, draft, base)))
          .orElse(draft);
    } catch (DeltaspanException failure) {
      // The base job may have been deleted meanwhile.
      LOG.info("{} runs without a base job: {}", job.jobId(), failure.getMessage());
      return draft;
    }
  }

  private static List<ArtifactRecord> listArtifacts(
      Catalog catalog, StageAssignment draft, JobRecord base) {
    Set<Long> ids = new LinkedHashSet<>();
    for (CommittedStage step : base.steps()) {
      ids.add(step.artifactId());
      ids.addAll(catalog.getReferences(step.artifactId()));
    }
    draft.plan().inputIds().forEach(ids::remove);
    return Stream.concat(
            draft.artifacts().stream(), catalog.getArtifacts(List.copyOf(ids)).stream())
        .toList();
  }
}
