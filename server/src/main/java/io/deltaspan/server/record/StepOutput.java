package io.deltaspan.server.record;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.CommittedStep;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.runtime.WorkCounters;
import java.util.List;

/**
 * What a job keeps of a committed step.
 *
 * @param sizeBytes size of one replica of the step's artifact
 * @param trace an encoded {@code StepTrace}
 * @param detail a record that depends on the job's kind
 */
public record StepOutput(
    int formatVersion, long sizeBytes, WorkCounters counters, byte[] trace, JsonNode detail) {
  /** Also the version of the job specs and details. */
  private static final int FORMAT_VERSION = 1;

  public static PackedJson encode(
      long sizeBytes, WorkCounters counters, byte[] trace, Object detail) {
    return PackedJson.pack(
        new StepOutput(FORMAT_VERSION, sizeBytes, counters, trace, Json.toTree(detail)));
  }

  public static StepOutput decode(CommittedStep step) {
    StepOutput output = step.output().unpack(StepOutput.class);
    FormatVersion.check("step output", output.formatVersion(), FORMAT_VERSION);
    return output;
  }

  public static <T> T decodeDetail(CommittedStep step, Class<T> type) {
    return Json.fromTree(decode(step).detail(), type);
  }

  public static <T> List<T> decodeDetails(JobRecord job, Class<T> type) {
    return job.steps().stream().map(step -> decodeDetail(step, type)).toList();
  }
}
