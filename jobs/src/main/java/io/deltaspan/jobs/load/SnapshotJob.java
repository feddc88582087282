package io.deltaspan.jobs.load;

import io.deltaspan.api.JobSubmission;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillStore;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.model.Upload;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.index.IndexJob;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the types that create a snapshot share: the kind {@code load}, and a {@link LoadSpec}. */
public abstract class SnapshotJob<R extends JobSubmission> implements JobType<R> {
  /** With 63-bit or text ids, and a margin for the spill files. */
  private static final long SNAPSHOT_BYTES_PER_EDGE = 18;

  /** The row of two 63-bit ids. A load with shorter rows checks its memory after counting them. */
  protected static final int ESTIMATED_ROW_BYTES = 48;

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotJob.class);
  private static final Pattern SNAPSHOT_NAME =
      Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}._-]{0,127}");

  private final LoadInputs inputs;

  protected SnapshotJob(LoadInputs inputs) {
    this.inputs = inputs;
  }

  @Override
  public JobKind getKind() {
    return JobKind.LOAD;
  }

  @Override
  public boolean runsJob(JobKind kind, long snapshotId) {
    return kind == JobKind.LOAD && snapshotId == 0;
  }

  /** Returns the request of a job without a base, which reads about {@code edgeCount} edges. */
  static JobRequest prepareLoad(Submission submission, String name, long edgeCount, LoadSpec spec) {
    return prepareBuild(
        submission,
        name,
        0,
        estimateResources(edgeCount).addNodeOverhead(submission.services().control().listNodes()),
        IndexJob.estimateResources(edgeCount),
        spec);
  }

  /** Returns the request that creates {@code name}, with its index build as the follow-up. */
  protected static JobRequest prepareBuild(
      Submission submission,
      String name,
      long baseId,
      ResourceEstimate estimate,
      ResourceEstimate indexEstimate,
      LoadSpec spec) {
    if (!SNAPSHOT_NAME.matcher(Submission.requireField("name", name)).matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "snapshot name '"
              + name
              + "' must be 1 to 128 letters, digits, '_', '.' or '-', not starting with '.' or '-'");
    }
    JobRequest index = IndexJob.prepareFollowUp(submission, name, indexEstimate);
    return submission.createRequest(
        name, baseId, new Submission.Options(null, index, false, false), estimate, spec);
  }

  @Override
  public List<Upload> listUploads(JobRequest request) {
    return inputs.uploads().identifyUploads(LoadSpec.decode(request).listUploads());
  }

  @Override
  public StagePlan planStage(StageContext draft) {
    return ResumableLoad.planStage(draft.getAssignment());
  }

  /** A load spills to disk instead. */
  @Override
  public boolean canHalveStage(JobRecord job, int halvingCount) {
    return false;
  }

  @Override
  public StageProgram createProgram(StageContext context) {
    LoadSpec spec = LoadSpec.decode(context.getJob().request());
    spec.requireCurrentInputRules();
    InputReader.NodeContext node =
        new InputReader.NodeContext(
            inputs.spillDirectory(),
            inputs.uploads().createReader(context.getReadableNodes()),
            inputs.imports(),
            context.getNodeIdOfRank());
    return worker -> {
      try (SpillStore store = node.spillDirectory().openStore()) {
        LoadMemory memory = LoadMemory.collectBudgets(worker, store);
        LoadDetail detail = writeSnapshot(context, spec, node, worker, memory);
        if (store.getSpilledBytes() > 0) {
          LOG.info(
              "worker {} spilled {} bytes of the load to disk",
              worker.getExchange().getRank(),
              store.getSpilledBytes());
        }
        return new StageProgram.Outcome(
            detail,
            WorkCounters.collectTraffic(worker.getExchange()),
            context.getPlan().output() != StagePlan.Output.CONVERSION);
      }
    };
  }

  /** Collective: writes the snapshot's parts, and returns its descriptor. */
  protected LoadDetail writeSnapshot(
      StageContext context,
      LoadSpec spec,
      InputReader.NodeContext node,
      Worker worker,
      LoadMemory memory) {
    return new ResumableLoad(context, spec, node).loadSnapshot(worker, memory);
  }

  protected static ResourceEstimate estimateResources(long edgeCount) {
    return new ResourceEstimate(
        LoadMemory.estimateBytes(0, edgeCount), 0, SNAPSHOT_BYTES_PER_EDGE * edgeCount);
  }
}
