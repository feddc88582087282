package io.deltaspan.query.result;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.format.WeightFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The distinct sources of a shortest-path job, in the order given.
 *
 * @param sourceNames each source as outputs print it
 * @param sourceIds each source's value in {@code CellTopology.vertexIds}
 * @param delta an encoded weight, or 0 for automatic
 * @param indexMissing whether the job was to start without an index that would have helped
 * @param plan at the submission; null in a job of release 0.1.0
 * @param inbound whether the distances lead to the sources; all reads then see the graph reversed
 * @param targetAddresses ascending; the vertices whose table the job stores, if any
 * @param vertexCount that of the snapshot; 0 in a job of a release before 0.3.0
 * @param notes about the unknown ids that the submission skipped; null if there are none
 */
public record SsspSpec(
    WeightFormat weightFormat,
    List<String> sourceNames,
    long[] sourceIds,
    long[] sourceAddresses,
    long delta,
    boolean noIndex,
    boolean indexMissing,
    @Nullable SearchPlan plan,
    long @Nullable [] targetAddresses,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inbound,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long vertexCount,
    @Nullable List<String> notes) {
  /** What stages and lists of jobs need: everything but the names, which can take megabytes. */
  @JsonIgnoreProperties({"weight_format", "source_names", "source_ids"})
  public record Search(
      long[] sourceAddresses,
      long delta,
      boolean noIndex,
      boolean indexMissing,
      @Nullable SearchPlan plan,
      long @Nullable [] targetAddresses,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inbound,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long vertexCount,
      @Nullable List<String> notes) {
    public static Search decode(JobRecord job) {
      return job.request().spec().unpackStrictly(Search.class);
    }
  }

  public static SsspSpec decode(JobRecord job) {
    return job.request().spec().unpackStrictly(SsspSpec.class);
  }
}
