package io.deltaspan.query.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceSearch;
import io.deltaspan.engine.hierarchy.query.PackedCells;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.format.PartSource;
import io.deltaspan.query.artifact.ArtifactReader;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One stored batch of sources.
 *
 * @param indexArtifactId the index that decodes the batch, or 0 if it stores every distance
 * @param indexMissing whether the batch ran without an index that would have helped
 * @param plan of the whole job, by the method that ran this batch; null in a job of release 0.1.0
 * @param sortsSources whether the job's batches take the sources by address, so that those of one
 *     batch are near each other. Equal in all of its batches, and false if any may use an index
 * @param packedLevel the stored level of a batch with {@code PackedCells}, and otherwise null
 * @param reference the batch from which a packed one stores only its differences, if any
 */
public record SsspDetail(
    SourceBatchOutput wave,
    long indexArtifactId,
    boolean indexMissing,
    @Nullable SearchPlan plan,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sortsSources,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer packedLevel,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Reference reference) {
  /** A batch of another job, with its {@code indexArtifactId} and {@code packedLevel}. */
  public record Reference(
      long artifactId,
      long indexArtifactId,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer packedLevel) {
    /** Returns the batch's parts, with one for each cell. */
    public PartSource openParts(ArtifactReader artifacts, int cellCount) {
      PartSource parts = artifacts.openArtifact(artifactId);
      return packedLevel == null
          ? parts
          : new PackedCells(
              parts, artifacts.openArtifact(indexArtifactId), cellCount, packedLevel, null);
    }
  }

  /** Returns the method whose reader decodes the batch. */
  public SearchMethod findMethod() {
    return plan != null
        ? plan.method()
        : indexArtifactId != 0 ? SearchMethod.INDEX : SearchMethod.DELTA_STEPPING;
  }

  /** Returns the indexes of a job's sources in the order in which its batches take them. */
  public static int[] orderSources(long[] sourceAddresses, boolean sortsSources) {
    return sortsSources
        ? MultiSourceSearch.sortSources(sourceAddresses)
        : IntStream.range(0, sourceAddresses.length).toArray();
  }

  /** Returns {@link #orderSources} for a complete {@code job}. */
  static int[] listStoredSources(JobRecord job, long[] sourceAddresses) {
    return orderSources(
        sourceAddresses,
        StageOutput.decodeDetail(job.steps().getFirst(), SsspDetail.class).sortsSources());
  }

  /** Returns the totals of a complete {@code job}, in the order of its {@code sourceAddresses}. */
  public static List<SourceTotals> listSourceTotals(JobRecord job, long[] sourceAddresses) {
    int[] order = listStoredSources(job, sourceAddresses);
    SourceTotals[] totals = new SourceTotals[order.length];
    int column = 0;
    for (SsspDetail detail : StageOutput.decodeDetails(job, SsspDetail.class)) {
      for (SourceTotals source : detail.wave().sources()) {
        totals[order[column++]] = source;
      }
    }
    return List.of(totals);
  }
}
