package io.deltaspan.jobs.sssp;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.hierarchy.query.ReferenceBatch;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.PartSource;
import io.deltaspan.jobs.JobTotals;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.query.result.SsspDetail;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.query.result.StageOutput;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the {@link ReferenceBatch} of a what-if's batch, from an earlier job with the same
 * sources (journal/result-differences.md).
 */
final class ReferenceSelector {
  /** The result of fewer sources is small, and should not keep another job's alive. */
  private static final int MIN_SOURCE_COUNT = 32;

  private ReferenceSelector() {}

  static Predicate<JobStatus> createBaseFilter(JobRecord job) {
    int sourceCount = SsspSpec.Search.decode(job).sourceAddresses().length;
    return status ->
        sourceCount >= MIN_SOURCE_COUNT
            && (status.summary() == null
                || JobTotals.decode(status.summary()).sourceCount() == sourceCount);
  }

  static boolean acceptsBase(JobRecord job, JobRecord base) {
    SsspSpec spec = SsspSpec.decode(job);
    SsspSpec baseSpec = SsspSpec.decode(base);
    return spec.inbound() == baseSpec.inbound()
        && spec.sourceNames().equals(baseSpec.sourceNames())
        && StageOutput.decodeDetails(base, SsspDetail.class).stream()
            .allMatch(batch -> batch.indexArtifactId() != 0 && batch.reference() == null);
  }

  /**
   * Returns the batch of the base job in {@code draft} that can be the reference of {@code plan},
   * which starts {@code remainingCount} sources before the end of the job's; or null.
   */
  static SsspDetail.@Nullable Reference selectReference(
      StageContext draft,
      TaskStrategy.Input input,
      long indexArtifactId,
      IndexedBatchPlan plan,
      int remainingCount) {
    JobRecord base = draft.getAssignment().inputJob();
    if (base == null || !plan.packsCells()) {
      return null;
    }
    long[] addresses = SsspSpec.Search.decode(base).sourceAddresses();
    int from = 0;
    for (CommittedStage step : base.steps()) {
      SsspDetail detail = StageOutput.decodeDetail(step, SsspDetail.class);
      int to = from + detail.wave().sources().size();
      if (from == addresses.length - remainingCount) {
        SsspDetail.Reference reference =
            new SsspDetail.Reference(
                step.artifactId(), detail.indexArtifactId(), detail.packedLevel());
        try {
          TaskStrategy.Reference candidate =
              openReference(draft, indexArtifactId, input.layout().countCells(), reference);
          long[] batchAddresses = Arrays.copyOfRange(addresses, from, to);
          return ReferenceBatch.isSuitable(input, plan, candidate, batchAddresses)
              ? reference
              : null;
        } catch (DeltaspanException _) {
          // The base job was deleted meanwhile, or its result is not readable now.
          return null;
        }
      }
      from = to;
    }
    return null;
  }

  static TaskStrategy.Reference openReference(
      StageContext context, long indexArtifactId, int cellCount, SsspDetail.Reference reference) {
    PartSource indexParts =
        context
            .getReader()
            .openArtifact(reference.indexArtifactId())
            .orientArcs(SsspSpec.Search.decode(context.getJob()).inbound());
    return new TaskStrategy.Reference(
        reference.artifactId(),
        reference.openParts(context.getReader(), cellCount),
        indexParts,
        getInput(context, indexArtifactId)
            .listChangedParts(0, getInput(context, reference.indexArtifactId())));
  }

  static ArtifactRecord getInput(StageContext context, long artifactId) {
    return context.listInputs().stream()
        .filter(artifact -> artifact.artifactId() == artifactId)
        .findFirst()
        .orElseThrow();
  }
}
