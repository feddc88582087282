package io.deltaspan.query.result;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.runtime.WorkCounters;
import java.util.List;

/**
 * What a job keeps of a committed stage.
 *
 * @param sizeBytes size of one replica of the stage's artifact
 * @param trace an encoded {@code StageTrace}
 * @param detail a record that depends on the job's kind
 */
public record StageOutput(
    int formatVersion, long sizeBytes, WorkCounters counters, byte[] trace, JsonNode detail) {
  /** Also the version of the job specs and details. */
  private static final int FORMAT_VERSION = 1;

  public static PackedJson encode(
      long sizeBytes, WorkCounters counters, byte[] trace, Object detail) {
    return PackedJson.pack(
        new StageOutput(FORMAT_VERSION, sizeBytes, counters, trace, Json.toTree(detail)));
  }

  public static StageOutput decode(CommittedStage step) {
    StageOutput output = step.output().unpack(StageOutput.class);
    FormatVersion.check("step output", output.formatVersion(), FORMAT_VERSION);
    return output;
  }

  public static <T> T decodeDetail(CommittedStage step, Class<T> type) {
    return Json.fromTree(decode(step).detail(), type);
  }

  public static <T> List<T> decodeDetails(JobRecord job, Class<T> type) {
    return job.steps().stream().map(step -> decodeDetail(step, type)).toList();
  }
}
