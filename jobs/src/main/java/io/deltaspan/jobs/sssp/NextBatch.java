package io.deltaspan.jobs.sssp;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.plan.SearchPlanner;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.IndexState;
import io.deltaspan.query.result.SsspDetail;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.query.result.StageOutput;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a job's committed stages leave to its next one.
 *
 * @param indexArtifactId the index that the batch may use, or 0
 */
record NextBatch(
    SearchProblem problem, long indexArtifactId, SourceBatchRequest request, boolean sortsSources) {
  static NextBatch read(StageContext context) {
    JobRecord job = context.getJob();
    SsspSpec.Search spec = SsspSpec.Search.decode(job);
    long[] addresses = spec.sourceAddresses();
    List<SsspDetail> batches = StageOutput.decodeDetails(job, SsspDetail.class);
    int storedCount = batches.stream().mapToInt(batch -> batch.wave().sources().size()).sum();
    SsspDetail previous = batches.isEmpty() ? null : batches.getLast();
    SearchProblem problem =
        SearchPlans.describeProblem(
            context.getSnapshot(),
            spec.noIndex(),
            false,
            addresses.length,
            previous == null || previous.plan() == null ? null : previous.plan().method());
    long indexArtifactId = spec.noIndex() ? 0 : IndexState.findUsableIndex(context.getSnapshot());
    // The previous batch's time predicts this one's only if both have the same index.
    SourceBatchOutput timed =
        previous != null && previous.indexArtifactId() == indexArtifactId ? previous.wave() : null;
    // A batch must end between two faults, and soon after a missing index becomes ready.
    int halvingCount =
        Math.max(0, job.attemptCount() - 1)
            + (SearchPlanner.predictPlan(problem, 1).lacksIndex() ? 2 : 0);
    boolean sortsSources = previous == null ? spec.noIndex() : previous.sortsSources();
    return new NextBatch(
        problem,
        indexArtifactId,
        new SourceBatchRequest(
            Arrays.stream(SsspDetail.orderSources(addresses, sortsSources))
                .skip(storedCount)
                .mapToLong(source -> addresses[source])
                .toArray(),
            spec.delta(),
            timed,
            timed == null ? 0 : job.steps().getLast().durationMillis(),
            halvingCount,
            new MemoryBackoff(addresses.length, context.getPlan().decodeHalvingCount())),
        sortsSources);
  }

  /** {@code remainingCount} includes the sources of {@code output}. */
  static StageProgram.Outcome describeOutcome(
      SourceBatchOutput output,
      SearchPlan plan,
      long indexArtifactId,
      int remainingCount,
      boolean sortsSources,
      @Nullable Integer packedLevel,
      SsspDetail.@Nullable Reference reference) {
    return new StageProgram.Outcome(
        new SsspDetail(
            output,
            plan.method().usesIndex() ? indexArtifactId : 0,
            plan.lacksIndex(),
            plan,
            sortsSources,
            packedLevel,
            reference),
        output.counters(),
        output.sources().size() == remainingCount);
  }
}
