package io.deltaspan.jobs.sssp;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceBatchRunner;
import io.deltaspan.engine.hierarchy.query.CoreBatchRunner;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.plan.SearchMethod;
import io.deltaspan.engine.plan.SourceBatchRunner;
import io.deltaspan.jobs.stage.CellAssigner;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.result.IndexState;
import io.deltaspan.query.result.SearchPlan;
import io.deltaspan.query.result.SsspDetail;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.Optional;

/**
 * Computes the next wave of a job's sources as a collective step: without an index, or with one
 * whose top graph is too large for the {@link IndexedBatchProgram}.
 */
public final class SsspProgram implements StageProgram {
  private final SsspSpec.Search spec;
  private final SnapshotRecord record;
  private final AssignedSnapshot snapshot;
  private final AssignedSnapshot interleavedSnapshot;
  private final ArtifactReader artifacts;
  private final long indexArtifactId;
  private final boolean indexMissing;
  private final boolean haveLanesFailed;
  private final SourceBatchRequest request;

  public SsspProgram(StageContext context) {
    JobRecord job = context.getJob();
    spec = SsspSpec.Search.decode(job);
    record = context.getSnapshot();
    snapshot = context.assignSnapshot();
    artifacts = context.getReader();
    indexArtifactId = spec.noIndex() ? 0 : IndexState.findUsableIndex(record);
    indexMissing = !spec.noIndex() && IndexState.lacksIndex(record);
    interleavedSnapshot = context.assignSnapshot(CellAssigner.Order.INTERLEAVED);
    long[] remaining = listRemainingSources(job);
    SsspDetail previous =
        remaining.length == spec.sourceAddresses().length
            ? null
            : StageOutput.decodeDetail(job.steps().getLast(), SsspDetail.class);
    haveLanesFailed =
        previous != null
            && previous.plan() != null
            && previous.plan().method() == SearchMethod.DELTA_STEPPING;
    // A wave must end between two faults, and soon after the index becomes ready.
    int halvingCount = Math.max(0, job.attemptCount() - 1) + (indexMissing ? 2 : 0);
    MemoryBackoff backoff = createBackoff(job, context.getPlan().decodeHalvingCount());
    request =
        previous == null || previous.indexArtifactId() != indexArtifactId
            ? new SourceBatchRequest(remaining, spec.delta(), null, 0, halvingCount, backoff)
            : new SourceBatchRequest(
                remaining,
                spec.delta(),
                previous.wave(),
                job.steps().getLast().durationMillis(),
                halvingCount,
                backoff);
  }

  public static MemoryBackoff createBackoff(JobRecord job, int halvingCount) {
    return new MemoryBackoff(SsspSpec.Search.decode(job).sourceAddresses().length, halvingCount);
  }

  /** With the index, even a wave of one source is smaller once it replicates no top graph. */
  public static boolean canHalveWave(MemoryBackoff backoff, boolean usesIndex) {
    return backoff.canHalveWidth() || (usesIndex && IndexedBatchPlan.canHalveMergeShare(backoff));
  }

  static long[] listRemainingSources(JobRecord job) {
    long[] addresses = SsspSpec.Search.decode(job).sourceAddresses();
    return Arrays.copyOfRange(addresses, SsspDetail.listSourceTotals(job).size(), addresses.length);
  }

  @Override
  public Outcome runWorker(Worker worker) {
    int workerCount = worker.getExchange().getWorkerCount();
    int sourceCount = spec.sourceAddresses().length;
    SearchPlan plan = SearchPlan.create(record, spec.noIndex(), false, sourceCount, workerCount);
    if (indexArtifactId != 0) {
      Optional<SourceBatchOutput> wave =
          CoreBatchRunner.runBatch(
              worker, snapshot, artifacts.openArtifact(indexArtifactId), request);
      if (wave.isPresent()) {
        return describeWave(wave.get(), indexArtifactId, plan);
      }
      plan =
          SearchPlan.planPlainSearch(
              snapshot.layout(), SearchPlan.Reason.LOW_MEMORY, sourceCount, workerCount);
    }
    AssignedSnapshot assigned =
        Optimization.collectEnabled(worker.getExchange()).contains(Optimization.INTERLEAVED_CELLS)
            ? interleavedSnapshot
            : snapshot;
    if (plan.method() == SearchMethod.SOURCE_LANES) {
      Optional<SourceBatchOutput> wave =
          haveLanesFailed
              ? Optional.empty()
              : MultiSourceBatchRunner.runBatch(worker, assigned, request);
      if (wave.isPresent()) {
        return describeWave(wave.get(), 0, plan);
      }
      plan =
          SearchPlan.planSearch(
              snapshot.layout(),
              SearchMethod.DELTA_STEPPING,
              plan.reason(),
              sourceCount,
              workerCount);
    }
    return describeWave(SourceBatchRunner.runBatch(worker, assigned, request), 0, plan);
  }

  private Outcome describeWave(SourceBatchOutput wave, long usedIndexId, SearchPlan plan) {
    boolean lastStep = wave.sources().size() == request.sourceAddresses().length;
    return new Outcome(
        new SsspDetail(wave, usedIndexId, indexMissing, plan), wave.counters(), lastStep);
  }
}
