package io.deltaspan.query.result;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stored batch of sources.
 *
 * @param indexArtifactId the index that decodes the batch, or 0 if it stores every distance
 * @param indexMissing whether the batch ran without an index that would have helped
 * @param plan of the whole job, by the method that ran this batch; null in a job of release 0.1.0
 */
public record SsspDetail(
    SourceBatchOutput wave, long indexArtifactId, boolean indexMissing, @Nullable SearchPlan plan) {
  /** Returns the method whose reader decodes the batch. */
  public SearchMethod findMethod() {
    return plan != null
        ? plan.method()
        : indexArtifactId != 0 ? SearchMethod.INDEX : SearchMethod.DELTA_STEPPING;
  }

  /** Returns the totals of the sources that {@code job} has committed, in order. */
  public static List<SourceTotals> listSourceTotals(JobRecord job) {
    return StageOutput.decodeDetails(job, SsspDetail.class).stream()
        .flatMap(detail -> detail.wave().sources().stream())
        .toList();
  }
}
