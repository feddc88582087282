package io.deltaspan.jobs.export;

import io.deltaspan.api.JobSubmission;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.filestore.PooledFileStore;
import io.deltaspan.jobs.JobRows;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a result as part files, in one task stage. {@link ServerExports} submits it.
 *
 * @param store null if this node has no export directory
 * @param rows waits until the node serves reads
 */
public record ExportJob(@Nullable PooledFileStore store, String address, Supplier<JobRows> rows)
    implements JobType<JobSubmission> {
  static final JobKind KIND = JobKind.of("EXPORT", JobKind.Output.FILES, false);

  PooledFileStore getStore() {
    if (store == null) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "node %s has no export directory; start every node with --export-dir".formatted(address));
    }
    return store;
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
    throw new UnsupportedOperationException("export jobs have no endpoint");
  }

  @Override
  public boolean mayPlanTasks(JobRecord job) {
    return true;
  }

  @Override
  public boolean canHalveStage(JobRecord job, int halvingCount) {
    return false;
  }

  @Override
  public long countInputJobBytes(JobRequest request) {
    return ExportSpec.decode(request).inputJobBytes();
  }

  /** The job creates its draft, so a submission that the catalog refuses leaves no file. */
  @Override
  public StagePlan planStage(StageContext draft) {
    ExportSpec spec = ExportSpec.decode(draft.getJob().request());
    try {
      getStore().createDraft(spec.draftId(), spec.origin().name());
      getStore()
          .openDraft(spec.draftId())
          .writeFile(ExportSpec.ORIGIN_KEY, output -> output.write(Json.encode(spec.origin())));
    } catch (IOException failure) {
      throw spec.origin().openDirectory(getStore()).describeFailure(failure);
    }
    StagePlan plan = draft.getPlan();
    return new StagePlan(
        StagePlan.Execution.TASKS, plan.output(), plan.inputIds(), plan.parameters());
  }

  @Override
  public StageProgram createProgram(StageContext context) {
    throw new UnsupportedOperationException("export jobs have no collective stages");
  }

  @Override
  public TaskProgram createTaskProgram(StageContext context) {
    return new ExportProgram(this, ExportSpec.decode(context.getJob().request()), context);
  }
}
