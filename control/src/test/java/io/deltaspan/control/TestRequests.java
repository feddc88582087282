package io.deltaspan.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Job requests and registrations for tests. */
public final class TestRequests {
  private TestRequests() {}

  public static NodeEntry.Registration createRegistration(
      String diskId, String machine, String address) {
    return new NodeEntry.Registration(
        diskId, "process-" + diskId, machine, null, address, "http", 1, 1, 1000, 0, 0, "/data");
  }

  public static JobRequest createLoad(String name, @Nullable JobRequest followUp) {
    return new JobRequest(
        JobKind.LOAD,
        "ana",
        UUID.randomUUID().toString(),
        0,
        name,
        0,
        null,
        followUp,
        false,
        false,
        0,
        0,
        PackedJson.pack(1));
  }

  public static JobRequest createIndexBuild() {
    return new JobRequest(
        JobKind.INDEX, "ana", "", 0, "", 0, null, null, false, false, 0, 0, PackedJson.pack(1));
  }

  /** The spec is the number of steps. */
  public static JobRequest createQuery(String user, SnapshotRecord snapshot, int stepCount) {
    return createQuery(user, snapshot, stepCount, 0, 0);
  }

  public static JobRequest createQuery(
      String user, SnapshotRecord snapshot, int stepCount, long memoryBytes, long diskBytes) {
    return createQuery(user, snapshot, stepCount, false, memoryBytes, diskBytes);
  }

  public static JobRequest createQuery(
      String user,
      SnapshotRecord snapshot,
      int stepCount,
      boolean interactive,
      long memoryBytes,
      long diskBytes) {
    return new JobRequest(
        JobKind.SSSP,
        user,
        UUID.randomUUID().toString(),
        0,
        snapshot.name(),
        snapshot.load().artifactId(),
        null,
        null,
        true,
        interactive,
        memoryBytes,
        diskBytes,
        PackedJson.pack(stepCount));
  }

  public static JobRequest createWithEstimates(long memoryBytes, long diskBytes) {
    return new JobRequest(
        JobKind.MST,
        "ana",
        "",
        0,
        "g",
        1,
        null,
        null,
        false,
        false,
        memoryBytes,
        diskBytes,
        PackedJson.EMPTY_OBJECT);
  }

  public static JobRequest withPriority(JobRequest request, Priority priority) {
    ObjectNode fields = Json.MAPPER.valueToTree(request);
    return Json.fromTree(fields.put("priority", priority.toString()), JobRequest.class);
  }

  public static JobRequest withWorkerBytes(JobRequest request, long workerBytes) {
    ObjectNode fields = Json.MAPPER.valueToTree(request);
    return Json.fromTree(fields.put("worker_bytes", workerBytes), JobRequest.class);
  }

  public static void assertFails(ErrorCode expectedCode, String expectedText, Runnable action) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
