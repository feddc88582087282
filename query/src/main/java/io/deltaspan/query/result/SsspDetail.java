package io.deltaspan.query.result;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceTotals;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stored wave.
 *
 * @param indexArtifactId the index that decodes the wave, or 0 if it stores every distance
 * @param indexMissing whether the wave ran without an index that would have helped
 * @param plan of the whole job, as of this wave; null in a job of release 0.1.0
 */
public record SsspDetail(
    SourceBatchOutput wave, long indexArtifactId, boolean indexMissing, @Nullable SearchPlan plan) {
  /** Returns the totals of the sources that {@code job} has committed, in order. */
  public static List<SourceTotals> listSourceTotals(JobRecord job) {
    return StageOutput.decodeDetails(job, SsspDetail.class).stream()
        .flatMap(detail -> detail.wave().sources().stream())
        .toList();
  }
}
