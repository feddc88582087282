package io.deltaspan.server.record;

import io.deltaspan.common.Json;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.format.WeightFormat;
import java.util.List;

/**
 * The distinct sources of a shortest-path job, in the order given.
 *
 * @param sourceNames each source as outputs print it
 * @param sourceIds each source's value in {@code Cell.vertexIds}
 * @param delta an encoded weight, or 0 for automatic
 */
public record SsspSpec(
    WeightFormat weightFormat,
    List<String> sourceNames,
    long[] sourceIds,
    long[] sourceAddresses,
    long delta,
    boolean noIndex) {
  public static SsspSpec decode(JobRecord job) {
    return Json.fromTree(job.request().spec(), SsspSpec.class);
  }
}
