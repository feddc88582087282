package io.deltaspan.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
    /** Snapshot name, nothing, the {@link ExportDigest} of its edges. */
    EXPORT_EDGES,
    /** Snapshot name, the request with the points, their nearest vertices. */
    SNAP,
    /** Idempotency key, {@link Query}, the job. */
    SUBMIT,
    /** Job id, nothing, the job. */
    GET_JOB,
    /** Job id, nothing, the job. */
    CANCEL_JOB,
    DELETE_JOB,
    /** Nothing, nothing, all jobs. */
    LIST_JOBS,
    /** Job id, {@link PointRead}, the distance. */
    GET_DISTANCE,
    /** Job id, {@link PointRead}, the route. */
    GET_PATH,
    /** Job id, the export request, {@link ExportDigest}. */
    EXPORT,
    /** Job id, the export request, the {@link ExportDigest} of the files that the nodes wrote. */
    SERVER_EXPORT,
    /** Job id, the rows {@code source,vertex,demand}, {@link ExportDigest}. */
    EXPORT_FLOWS,
    /** Job id, the request, the complete verification. */
    VERIFY,
    /** Snapshot name or, for all snapshots, nothing; the request; the complete job. */
    BACKUP,
    /** As for {@link #BACKUP}. */
    VERIFY_BACKUP,
    /** As for {@link #BACKUP}. The snapshot and its jobs exist again afterwards. */
    RESTORE,
    /** Nothing, nothing, what a prune that keeps the actor's latest data deletes. */
    PLAN_PRUNE,
    /** A user, nothing, that user's audit events. */
    LIST_AUDIT_EVENTS,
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

  /**
   * Shortest paths from {@code sources} or, if there are none, a spanning forest.
   *
   * @param vertices the targets whose table the search stores, or the terminals of the forest
   */
  public record Query(
      String snapshot,
      List<String> sources,
      boolean noIndex,
      @Nullable Priority priority,
      @Nullable List<String> vertices,
      boolean inbound) {
    Query(String snapshot, List<String> sources, boolean noIndex, @Nullable Priority priority) {
      this(snapshot, sources, noIndex, priority, null, false);
    }

    Query(String snapshot, List<String> sources, boolean noIndex) {
      this(snapshot, sources, noIndex, null);
    }
  }

  /** A read of one pair, with the sum of {@link Network#ATTRIBUTE} if {@code hasSum}. */
  public record PointRead(String source, String vertex, boolean hasSum) {
    List<String> listAttributes() {
      return hasSum ? List.of(Network.ATTRIBUTE) : List.of();
    }
  }

  /** Returns the operation with what distinguishes its kinds, such as the options of an export. */
  String describeKind() {
    return switch (operation) {
      case FAULT -> "FAULT " + subject;
      case LOAD -> "LOAD " + decodeRequest(GraphSpec.class).describeKind();
      case SUBMIT, EXPORT, GET_DISTANCE, GET_PATH ->
          request
              .propertyStream()
              .filter(
                  field ->
                      field.getValue().asBoolean(true) && !field.getValue().toString().equals("[]"))
              .map(Map.Entry::getKey)
              .filter(name -> !Set.of("snapshot", "priority", "source", "vertex").contains(name))
              .collect(Collectors.joining(" ", operation + " ", ""))
              .strip();
      default -> operation.name();
    };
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
