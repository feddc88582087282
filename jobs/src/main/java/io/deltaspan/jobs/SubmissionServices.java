package io.deltaspan.jobs;

import io.deltaspan.api.SnapshotQuery;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.legacy.WideCellSurvey;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import java.util.function.Function;

/** What a job type may read while it prepares a job. */
public record SubmissionServices(
    ControlPlane control,
    VertexResolver resolver,
    ResultCatalog results,
    WideCellSurvey wideCells,
    ImportDirectories imports,
    ArtifactReader artifacts) {
  public SubmissionServices withControl(ControlPlane boundControl) {
    return new SubmissionServices(boundControl, resolver, results, wideCells, imports, artifacts);
  }

  public SnapshotRecord getSnapshot(SnapshotQuery query) {
    return control
        .getSnapshot(Submission.requireField("snapshot", query.snapshot()))
        .requireId(query.snapshotId());
  }

  /** See {@link ResourceEstimate#estimateWithSurvey}. */
  public ResourceEstimate estimateResources(
      SnapshotRecord snapshot,
      SnapshotLayout layout,
      Function<SnapshotLayout, ResourceEstimate> estimator) {
    return ResourceEstimate.estimateWithSurvey(
        layout,
        control.listNodes(),
        () -> wideCells.countDecodedEdges(snapshot.load().artifactId(), layout),
        estimator);
  }
}
