package io.deltaspan.server.record;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.deltastepping.SourceTotals;
import io.deltaspan.engine.deltastepping.WaveOutput;
import java.util.List;

/**
 * One stored wave.
 *
 * @param indexArtifactId the index that decodes the wave, or 0 if it stores every distance
 * @param indexMissing whether the wave ran without an index that would have helped
 */
public record SsspDetail(WaveOutput wave, long indexArtifactId, boolean indexMissing) {
  /** Returns the totals of the sources that {@code job} has committed, in order. */
  public static List<SourceTotals> listSourceTotals(JobRecord job) {
    return StepOutput.decodeDetails(job, SsspDetail.class).stream()
        .flatMap(detail -> detail.wave().sources().stream())
        .toList();
  }
}
