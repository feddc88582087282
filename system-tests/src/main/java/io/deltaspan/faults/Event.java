package io.deltaspan.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history: a request with its reply or error, an injected fault, or the start of a
 * phase. Times are nanoseconds since the start of the run, on one clock.
 *
 * @param subject a snapshot name, idempotency key, job id or fault kind; see {@link Operation}
 */
public record Event(
    long startNanos,
    long endNanos,
    String actor,
    Operation operation,
    String subject,
    JsonNode request,
    JsonNode reply,
    @Nullable ErrorResponse error) {

  /** What an event records. Each comment lists the subject, the request and the reply. */
  public enum Operation {
    /** Snapshot name, {@link GraphSpec}, the complete job of a load or a derivation. */
    LOAD,
    /** Snapshot name, nothing, the snapshot. */
    GET_SNAPSHOT,
    /** Snapshot name, nothing, the index job. */
    REINDEX,
    DELETE_SNAPSHOT,
    /** Idempotency key, {@link Query}, the job. */
    SUBMIT,
    /** Job id, nothing, the job. */
    GET_JOB,
    /** Job id, nothing, the job. */
    CANCEL_JOB,
    DELETE_JOB,
    /** Nothing, nothing, all jobs. */
    LIST_JOBS,
    /** Job id, source and vertex, the distance. */
    GET_DISTANCE,
    /** Job id, the selected sources, {@link ExportDigest}. */
    EXPORT,
    /** Job id, source and vertex, the route. */
    GET_PATH,
    /** Job id, the targets, the {@link ExportDigest} of their table. */
    EXPORT_TABLE,
    /** Job id, the targets, the {@link ExportDigest} of their nearest sources. */
    EXPORT_NEAREST,
    /** Fault kind, a description, nothing. */
    FAULT,
    /** What a timed fault did at its moment, to which machines, nothing. */
    FAULT_DETAIL,
    /** The cluster restored, or failed to restore, its copies and voters. */
    RECOVERY,
    /** The faults have ended; everything acknowledged is reread from here on. */
    AUDIT,
    /** More machines than the fault tolerance are lost from here on. */
    EXCESS_LOSS
  }

  /** Shortest paths from {@code sources} or, if there are none, a spanning forest. */
  public record Query(
      String snapshot, List<String> sources, boolean noIndex, @Nullable Priority priority) {
    Query(String snapshot, List<String> sources, boolean noIndex) {
      this(snapshot, sources, noIndex, null);
    }
  }

  boolean hasSucceeded() {
    return error == null;
  }

  boolean hasError(ErrorCode code) {
    return error != null && error.code() == code;
  }

  <T> T decodeRequest(Class<T> type) {
    return Json.fromTree(request, type);
  }

  <T> T decodeReply(Class<T> type) {
    return Json.fromTree(reply, type);
  }
}
