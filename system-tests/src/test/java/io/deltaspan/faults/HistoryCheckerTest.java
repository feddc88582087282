package io.deltaspan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.AuditEvent;
import io.deltaspan.api.Distance;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.Snapshot;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import io.deltaspan.faults.Event.Operation;
import io.deltaspan.faults.Event.PointRead;
import io.deltaspan.faults.Event.Query;
import io.deltaspan.faults.HistoryChecker.Promise;
import io.deltaspan.testing.TestGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants violations of each promise in a correct history. */
class HistoryCheckerTest {
  private static final GraphSpec SPEC = new RandomGraphSpec(7, 50);
  private static final TestGraph GRAPH = SPEC.createGraph();
  private static final GraphOracle ORACLE = new GraphOracle(GRAPH);
  private static final String SOURCE = Long.toString(GRAPH.edges().sources()[0]);
  private static final List<String> SOURCES = List.of(SOURCE);
  private static final Query QUERY = new Query("graph", SOURCES, false);
  private static final ResultOracle RESULT = new ResultOracle(new Oracles(), SPEC, QUERY);
  private static final PointRead POINT = new PointRead(SOURCE, SOURCE, false);
  private static final ExportRequest ROWS = new ExportRequest(SOURCES, null, null, null);
  private static final ExportDigest DIGEST =
      ExportDigest.digestLines(ORACLE.listExportLines(SOURCES));

  private final List<Event> events = new ArrayList<>();

  @BeforeEach
  void recordCorrectHistory() {
    addEvent(Operation.LOAD, "graph", SPEC, "");
    addEvent(Operation.SUBMIT, "key", QUERY, ErrorCode.BUSY);
    addEvent(Operation.FAULT, "CLUSTER_RESTART", "", "");
    addEvent(Operation.SUBMIT, "key", QUERY, ErrorCode.UNAVAILABLE);
    addEvent(Operation.RECOVERY, "", "", "");
    addEvent(Operation.SUBMIT, "key", QUERY, createJob("1", "queued"));
    addEvent(Operation.EXPORT, "1", ROWS, ErrorCode.CONFLICT);
    addEvent(Operation.GET_JOB, "1", "", createJob("1", "running"));
    recordAudit();
    assertThat(HistoryChecker.findViolations(events)).isEmpty();
  }

  private void recordAudit() {
    addEvent(Operation.AUDIT, "", "", "");
    addEvent(Operation.GET_SNAPSHOT, "graph", "", createSnapshot(GRAPH.edges().getEdgeCount()));
    addEvent(Operation.GET_JOB, "1", "", createJob("1", "complete"));
    addEvent(Operation.EXPORT, "1", ROWS, DIGEST);
    addEvent(Operation.GET_DISTANCE, "1", POINT, RESULT.computeDistance(POINT));
  }

  @Test
  void detectsLostSnapshot() {
    addEvent(Operation.GET_SNAPSHOT, "graph", "", ErrorCode.NOT_FOUND);
    assertViolation(Promise.P1, "missing");
  }

  @Test
  void detectsChangedSnapshot() {
    addEvent(Operation.GET_SNAPSHOT, "graph", "", createSnapshot(GRAPH.edges().getEdgeCount() - 1));
    assertViolation(Promise.P1, "differs");
  }

  @Test
  void detectsUnrestoredRedundancy() {
    addEvent(Operation.RECOVERY, "", "", ErrorCode.INTERNAL);
    assertViolation(Promise.P1, "redundancy");
  }

  @Test
  void allowsBusyAfterAnUnansweredAttemptOnlyForASubmission() {
    ErrorResponse error =
        new ErrorResponse(ErrorCode.UNAVAILABLE, "an earlier attempt got no answer");
    addEvent(Operation.SUBMIT, "key", QUERY, error);
    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    addEvent(Operation.CANCEL_JOB, "1", "", error);
    assertViolation(Promise.P2, "unexpected error");
  }

  @Test
  void detectsUnavailableSubmissionWithoutAFault() {
    addEvent(Operation.SUBMIT, "key", QUERY, ErrorCode.UNAVAILABLE);
    assertViolation(Promise.P5, "permitted outage");
  }

  @Test
  void detectsUnavailabilityWithoutAFault() {
    addEvent(Operation.GET_JOB, "1", "", ErrorCode.UNAVAILABLE);
    assertViolation(Promise.P2, "unexpected error");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PAUSE", "RESTART_EMPTY_DISK"})
  void detectsUnavailabilityWithinTheFaultTolerance(String faultKind) {
    while (events.removeLast().operation() != Operation.AUDIT) {
      // The fault precedes the audit.
    }
    addEvent(Operation.FAULT, faultKind, "", "");
    addEvent(Operation.GET_JOB, "1", "", ErrorCode.UNAVAILABLE);
    recordAudit();
    assertViolation(Promise.P2, "unexpected error");
  }

  @ParameterizedTest
  @EnumSource(names = {"GET_JOB", "CANCEL_JOB", "DELETE_JOB"})
  void detectsConflictOfAFinishedJob(Operation operation) {
    addEvent(operation, "1", "", ErrorCode.CONFLICT);
    assertViolation(Promise.P2, "unexpected error");
  }

  @Test
  void allowsConflictOfASnapshotOnlyWhileAJobPinsIt() {
    addEvent(Operation.LOAD, "other graph", SPEC, "");
    addEvent(
        Operation.GET_SNAPSHOT, "other graph", "", createSnapshot(GRAPH.edges().getEdgeCount()));
    addEvent(
        Operation.SUBMIT,
        "other key",
        new Query("other graph", SOURCES, false),
        createJob("2", "queued"));
    addEvent(Operation.DELETE_JOB, "2", "", ErrorCode.CONFLICT);
    addEvent(Operation.GET_JOB, "2", "", createJob("2", "complete"));
    addEvent(Operation.DELETE_SNAPSHOT, "other graph", "", ErrorCode.CONFLICT);
    addEvent(Operation.DELETE_JOB, "2", "", "");
    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    addEvent(Operation.DELETE_SNAPSHOT, "other graph", "", ErrorCode.CONFLICT);
    assertViolation(Promise.P1, "unexpected error");
  }

  @Test
  void detectsWrongRoute() {
    addEvent(Operation.GET_PATH, "1", POINT, RESULT.computePath(POINT));
    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    addEvent(Operation.GET_PATH, "1", POINT, new ShortestPath(SOURCE, SOURCE, null, List.of()));
    assertViolation(Promise.P3, "route");
  }

  @Test
  void detectsWrongTable() {
    ExportRequest table = new ExportRequest(null, SOURCES, null, null);
    List<String> lines = List.of("source,vertex,distance", SOURCE + "," + SOURCE + ",0");
    addEvent(Operation.EXPORT, "1", table, ExportDigest.digestLines(lines));
    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    ExportRequest nearest = table.withChanges(request -> request.nearest = true);
    addEvent(Operation.EXPORT, "1", nearest, ExportDigest.digestLines(lines.subList(0, 1)));
    assertViolation(Promise.P3, "export differs");
  }

  @Test
  void detectsLostJob() {
    addEvent(Operation.GET_JOB, "1", "", ErrorCode.NOT_FOUND);
    assertViolation(Promise.P2, "missing");
  }

  @Test
  void detectsDuplicateJob() {
    addEvent(
        Operation.LIST_JOBS,
        "",
        "",
        List.of(createJob("1", "complete"), createJob("2", "complete")));
    assertViolation(Promise.P2, "no submission returned job 2");
  }

  @Test
  void detectsFailedJob() {
    addEvent(Operation.SUBMIT, "other key", QUERY, createJob("2", "queued"));
    addEvent(Operation.GET_JOB, "2", "", createJob("2", "failed"));
    assertViolation(Promise.P2, "failed");
  }

  @Test
  void detectsWrongDistance() {
    addEvent(Operation.GET_DISTANCE, "1", POINT, new Distance(SOURCE, SOURCE, "1"));
    assertViolation(Promise.P3, "expected");
  }

  @Test
  void detectsWrongForestEdge() {
    ExportDigest expected = ExportDigest.digestLines(ORACLE.listExportLines(List.of()));
    addEvent(
        Operation.SUBMIT,
        "other key",
        new Query("graph", List.of(), false),
        createJob("2", "queued"));
    addEvent(
        Operation.GET_JOB, "2", "", createJob("2", "complete", ORACLE.computeSummary(List.of())));
    addEvent(
        Operation.EXPORT,
        "2",
        new ExportRequest(null, null, null, null),
        new ExportDigest(expected.lineCount(), expected.lineSetHash() + 1, expected.contentHash()));
    assertViolation(Promise.P3, "export differs");
  }

  @Test
  void detectsWrongSummary() {
    addEvent(
        Operation.GET_JOB, "1", "", createJob("1", "complete", ORACLE.computeSummary(List.of())));
    assertViolation(Promise.P3, "summary");
  }

  @Test
  void detectsReorderedExport() {
    addEvent(
        Operation.EXPORT,
        "1",
        ROWS,
        new ExportDigest(DIGEST.lineCount(), DIGEST.lineSetHash(), DIGEST.contentHash() + 1));
    assertViolation(Promise.P4, "earlier");
  }

  @Test
  void detectsStaleState() {
    addEvent(Operation.GET_JOB, "1", "", createJob("1", "running"));
    assertViolation(Promise.P4, "terminal state changed");
  }

  @Test
  void detectsPartialResult() {
    addEvent(Operation.SUBMIT, "other key", QUERY, createJob("2", "queued"));
    addEvent(Operation.EXPORT, "2", ROWS, DIGEST);
    addEvent(Operation.GET_JOB, "2", "", createJob("2", "running"));
    addEvent(Operation.GET_JOB, "2", "", createJob("2", "complete"));
    assertViolation(Promise.P4, "not complete");
  }

  @Test
  void detectsLostResult() {
    addEvent(Operation.EXPORT, "1", ROWS, ErrorCode.DATA_LOST);
    assertViolation(Promise.P4, "unexpected error");
  }

  @Test
  void detectsStalledJob() {
    addEvent(Operation.SUBMIT, "other key", QUERY, createJob("2", "queued"));
    addEvent(Operation.GET_JOB, "2", "", createJob("2", "queued"));
    assertViolation(Promise.P5, "did not finish");
  }

  @Test
  void allowsErrorsButNoShortResultAfterExcessLoss() {
    addEvent(Operation.EXCESS_LOSS, "", "", "");
    addEvent(Operation.EXPORT, "1", ROWS, ErrorCode.DATA_LOST);
    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    addEvent(
        Operation.EXPORT,
        "1",
        new ExportRequest(List.of(SOURCE, SOURCE), null, null, null),
        DIGEST);
    assertViolation(Promise.P3, "export differs");
  }

  @Test
  void allowsMissingJobOnlyAfterItsDeletion() {
    addEvent(Operation.DELETE_JOB, "1", "", "");
    addEvent(Operation.GET_JOB, "1", "", ErrorCode.NOT_FOUND);
    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    addEvent(Operation.GET_JOB, "1", "", createJob("1", "complete"));
    assertViolation(Promise.P2, "reappeared");
  }

  @Test
  void requiresARestoredJobAndItsBytes() {
    addEvent(Operation.DELETE_JOB, "1", "", "");
    addEvent(Operation.RESTORE, "graph", "", "");
    recordAudit();
    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    addEvent(Operation.GET_JOB, "1", "", ErrorCode.NOT_FOUND);
    assertViolation(Promise.P2, "missing");
    events.removeLast();
    addEvent(
        Operation.EXPORT, "1", ROWS, new ExportDigest(DIGEST.lineCount(), DIGEST.lineSetHash(), 0));
    assertViolation(Promise.P4, "earlier");
  }

  @ParameterizedTest
  @EnumSource(names = {"BACKUP", "VERIFY_BACKUP", "RESTORE"})
  void detectsFailedBackupJob(Operation operation) {
    addEvent(operation, "", "", ErrorCode.DATA_LOST);
    assertViolation(Promise.P2, "backup failed");
  }

  @Test
  void detectsPruneOfTheLatestData() {
    addEvent(Operation.PLAN_PRUNE, "", "", new PrunePlan(List.of("1"), List.of(), List.of()));
    assertViolation(Promise.P4, "must keep");
    events.removeLast();
    addEvent(Operation.PLAN_PRUNE, "", "", new PrunePlan(List.of(), List.of("graph"), List.of()));
    assertViolation(Promise.P4, "must keep");
  }

  @Test
  void detectsMissingAndUnknownAuditEvents() {
    AuditEvent submission = new AuditEvent("a", "", "client", null, "", "", "OK", "1 graph");
    AuditEvent unknown = new AuditEvent("b", "", "client", null, "", "", "OK", "9 graph");
    addEvent(Operation.LIST_AUDIT_EVENTS, "client", "", List.of(submission));
    assertThat(HistoryChecker.findViolations(events)).isEmpty();
    for (List<AuditEvent> log : List.of(List.<AuditEvent>of(), List.of(submission, unknown))) {
      events.removeLast();
      addEvent(Operation.LIST_AUDIT_EVENTS, "client", "", log);
      assertViolation(Promise.P2, "audit log");
    }
  }

  @Test
  void digestSeparatesContentFromOrder() {
    ExportDigest digest = ExportDigest.digestLines(List.of("1,2,3", "1,3,4"));
    ExportDigest reordered = ExportDigest.digestLines(List.of("1,3,4", "1,2,3"));
    assertThat(reordered.lineSetHash()).isEqualTo(digest.lineSetHash());
    assertThat(reordered.contentHash()).isNotEqualTo(digest.contentHash());
    assertThat(ExportDigest.digestLines(List.of("1,2,4", "1,3,3")).lineSetHash())
        .isNotEqualTo(digest.lineSetHash());
  }

  private void assertViolation(Promise promise, String description) {
    assertThat(HistoryChecker.findViolations(events))
        .allMatch(violation -> violation.promise() == promise)
        .anyMatch(violation -> violation.description().contains(description));
  }

  /** Appends an event after all others; {@code outcome} is its reply, error or error code. */
  private void addEvent(Operation operation, String subject, Object request, Object outcome) {
    long startNanos = 2L * events.size();
    ErrorResponse error =
        switch (outcome) {
          case ErrorCode code -> new ErrorResponse(code, "");
          case ErrorResponse response -> response;
          default -> null;
        };
    events.add(
        new Event(
            startNanos,
            startNanos + 1,
            "client",
            operation,
            subject,
            Json.toTree(request),
            Json.toTree(outcome),
            error));
  }

  private static Job createJob(String jobId, String state) {
    return createJob(
        jobId, state, state.equals("complete") ? ORACLE.computeSummary(SOURCES) : null);
  }

  private static Job createJob(String jobId, String state, Job.Summary summary) {
    return new Job(
        jobId,
        "sssp",
        state,
        "graph",
        null,
        "user",
        Priority.NORMAL,
        "",
        null,
        summary,
        null,
        null,
        null,
        null,
        List.of());
  }

  private static Snapshot createSnapshot(long edgeCount) {
    return Json.fromTree(
        Json.toTree(
            Map.of(
                "vertex_count",
                GRAPH.listVertexIds().length,
                "edge_count",
                edgeCount,
                "directed",
                GRAPH.directed(),
                "created_at",
                "")),
        Snapshot.class);
  }
}
