package io.deltaspan.jobs.index;

import io.deltaspan.api.JobSubmission;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.hierarchy.build.IndexOutput;
import io.deltaspan.engine.hierarchy.stage.PlanningTasks;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.jobs.stage.TaskStageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds the cells' customization plans to a snapshot's index, at low priority. Only the builds of
 * derived snapshots read them, and they are merely slower without.
 */
public final class PlanJob implements JobType<JobSubmission> {
  public static final JobKind KIND = JobKind.of("plan", JobKind.Output.INDEX, true);

  /** A smaller snapshot is contracted in less than a second. */
  private static final long MIN_EDGE_COUNT = 1 << 20;

  private static final double MIN_UNPLANNED_CELL_SHARE = 0.1;
  private static final long PLAN_BYTES_PER_VERTEX = 6;

  /** Returns the job that should follow {@code build}, if any. None follows a what-if's. */
  static @Nullable JobRequest prepareFollowUp(
      JobRecord build, SnapshotLayout layout, int builtCellCount, int unplannedCellCount) {
    if (layout.edgeCount() < MIN_EDGE_COUNT
        || 2L * builtCellCount <= layout.countCells()
        || unplannedCellCount < MIN_UNPLANNED_CELL_SHARE * layout.countCells()) {
      return null;
    }
    JobRequest index = build.request();
    return new JobRequest(
            KIND,
            index.user(),
            "",
            0,
            index.snapshotName(),
            0,
            null,
            null,
            false,
            false,
            0,
            index.workerBytes(),
            PLAN_BYTES_PER_VERTEX * layout.vertexCount(),
            PackedJson.EMPTY_OBJECT,
            Priority.LOW,
            null)
        .followJob(build.status(), index.snapshotArtifactId());
  }

  @Override
  public JobKind getKind() {
    return KIND;
  }

  @Override
  public @Nullable Endpoint<JobSubmission> getEndpoint() {
    return null;
  }

  @Override
  public JobRequest prepareJob(Submission submission, JobSubmission request) {
    throw new UnsupportedOperationException("only an index build submits a plan job");
  }

  @Override
  public boolean mayPlanTasks(JobRecord job) {
    return true;
  }

  @Override
  public StagePlan planStage(StageContext draft) {
    ArtifactRecord index = draft.listInputs().get(1);
    return new StagePlan(
            StagePlan.Execution.TASKS,
            StagePlan.Output.RESULT,
            draft.getPlan().inputIds(),
            PackedJson.EMPTY_OBJECT)
        .withLayers(List.of(LayerPlan.inheritLayer(index, 0), LayerPlan.NEW));
  }

  @Override
  public StageProgram createProgram(StageContext context) {
    throw new UnsupportedOperationException("plan jobs have no collective stages");
  }

  @Override
  public TaskProgram createTaskProgram(StageContext context) {
    return new Program(context);
  }

  private record Program(StageContext context) implements TaskStageProgram {
    @Override
    public TaskSet createTasks(StageNode node) {
      List<ArtifactRecord> inputs = context.listInputs();
      return new PlanningTasks(
          LoadDetail.decodeLayout(context.getSnapshot()),
          SnapshotReader.open(context.getReader().openArtifact(inputs.getFirst().artifactId())),
          context.getReader().openArtifact(inputs.get(1).artifactId()),
          // Plans are optional, so one takes at most half of the smallest node's budget.
          context.getAssignment().participants().stream()
                  .mapToLong(NodeRecord::memoryBytes)
                  .min()
                  .orElseThrow()
              / 2);
    }

    @Override
    public JobRecord.Progress describeProgress(double fraction) {
      return new JobRecord.Progress("plan", fraction);
    }

    /** The new index also has the parts of the one that it replaces. */
    @Override
    public Outcome finishStage(Summary summary) {
      long sizeBytes = summary.sizeBytes() + StageOutput.decode(getIndex()).sizeBytes();
      return TaskStageProgram.super.finishStage(
          new Summary(summary.totals(), sizeBytes, summary.nodes()));
    }

    @Override
    public StageProgram.Outcome describeResult(List<byte[]> totals, WorkCounters counters) {
      return new StageProgram.Outcome(
          StageOutput.decodeDetail(getIndex(), IndexOutput.class), counters, true);
    }

    private CommittedStage getIndex() {
      return Objects.requireNonNull(context.getSnapshot().index());
    }
  }
}
