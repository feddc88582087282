package io.deltaspan.jobs.sssp;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.plan.CollectiveBatchRunner;
import io.deltaspan.engine.plan.SearchPlanner;
import io.deltaspan.engine.strategy.CollectiveStrategy;
import io.deltaspan.format.PartSource;
import io.deltaspan.jobs.stage.CellAssigner;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.Worker;
import org.jspecify.annotations.Nullable;

/** Computes the next batch of a job's sources as a collective stage. */
public final class SsspProgram implements StageProgram {
  private final NextBatch batch;
  private final AssignedSnapshot snapshot;
  private final AssignedSnapshot interleavedSnapshot;
  private final @Nullable PartSource indexParts;

  public SsspProgram(StageContext context) {
    batch = NextBatch.read(context);
    boolean inbound = SsspSpec.Search.decode(context.getJob()).inbound();
    snapshot = context.assignSnapshot().orientArcs(inbound);
    interleavedSnapshot =
        context.assignSnapshot(CellAssigner.Order.INTERLEAVED).orientArcs(inbound);
    indexParts =
        batch.indexArtifactId() == 0
            ? null
            : context.getReader().openArtifact(batch.indexArtifactId()).orientArcs(inbound);
  }

  /**
   * Returns whether a batch of {@code job} needs less memory after more than {@code halvingCount}
   * halvings.
   */
  public static boolean canShrinkBatch(JobRecord job, int halvingCount) {
    int sourceCount = SsspSpec.Search.decode(job).sourceAddresses().length;
    return SearchPlanner.canShrinkBatch(
        new MemoryBackoff(sourceCount, halvingCount), job.request().usesIndex());
  }

  @Override
  public Outcome runWorker(Worker worker) {
    boolean interleaves = Optimization.listEnabled().contains(Optimization.INTERLEAVED_CELLS);
    CollectiveStrategy.Input input =
        new CollectiveStrategy.Input(
            snapshot, interleaves ? interleavedSnapshot : snapshot, indexParts);
    CollectiveBatchRunner.Result result =
        CollectiveBatchRunner.runBatch(worker, batch.problem(), input, batch.request());
    return NextBatch.describeOutcome(
        result.output(),
        result.plan(),
        batch.indexArtifactId(),
        batch.request().sourceAddresses().length,
        batch.sortsSources(),
        null,
        null);
  }
}
