package io.deltaspan.jobs.mst;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.mst.ForestOutput;
import io.deltaspan.engine.mst.ForestRunner;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;

/** Computes the minimum spanning forest of a snapshot, in one stage. */
public final class MstJob implements JobType<MstRequest> {
  private static final long FOREST_MEMORY_PER_EDGE = 15;
  private static final long FOREST_MEMORY_PER_CUT_EDGE = 36;

  /** What the passes of a tree keep beside their half of the budget, and that half. */
  private static final long FOREST_MEMORY_PER_VERTEX = 2 * 5;

  private static final long FOREST_MEMORY_PER_BOUNDARY_VERTEX = 2 * 40;

  private record Spec(WeightFormat weightFormat) {}

  @Override
  public JobKind getKind() {
    return JobKind.MST;
  }

  @Override
  public Endpoint<MstRequest> getEndpoint() {
    return new Endpoint<>(
        "mst", "Computes the minimum spanning forest.", MstRequest.class, BodyLimit.SMALL);
  }

  @Override
  public JobRequest prepareJob(Submission submission, MstRequest request) {
    SnapshotRecord snapshot = submission.services().getSnapshot(request);
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    return submission.createRequest(
        snapshot, estimateResources(layout), new Spec(layout.weightFormat()));
  }

  @Override
  public StageProgram createProgram(StageContext context) {
    AssignedSnapshot snapshot = context.assignSnapshot();
    return worker -> {
      ForestOutput forest = ForestRunner.runForest(worker, snapshot);
      return new StageProgram.Outcome(forest, forest.counters(), true);
    };
  }

  @Override
  public Job.Summary describeResult(JobRecord job) {
    ForestOutput forest = StageOutput.decodeDetails(job, ForestOutput.class).getFirst();
    WeightFormat format = job.request().spec().unpackStrictly(Spec.class).weightFormat();
    return new Job.Summary(
        null,
        forest.edgeCount(),
        format.formatSum(forest.totalWeight()),
        forest.componentCount(),
        null,
        null);
  }

  private static ResourceEstimate estimateResources(SnapshotLayout layout) {
    long passBytes =
        FOREST_MEMORY_PER_VERTEX * (layout.vertexCount() + GraphShape.countMirrors(layout))
            + FOREST_MEMORY_PER_BOUNDARY_VERTEX
                * (layout.boundaryVertexCount() + layout.hubCount());
    return new ResourceEstimate(
        Math.max(
            passBytes,
            FOREST_MEMORY_PER_EDGE * layout.edgeCount()
                + FOREST_MEMORY_PER_CUT_EDGE * layout.cutEdgeCount()),
        0,
        layout.edgeCount() / Byte.SIZE);
  }
}
