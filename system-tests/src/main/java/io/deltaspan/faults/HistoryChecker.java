package io.deltaspan.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.AuditEvent;
import io.deltaspan.api.Distance;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.SnapRequest;
import io.deltaspan.api.SnappedPoints;
import io.deltaspan.api.Snapshot;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.faults.Event.Operation;
import io.deltaspan.faults.Event.PointRead;
import io.deltaspan.faults.Event.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks a history against the promises of docs/guarantees.md, using nothing but the history and
 * the oracles. Two events are ordered only if one ended before the other started.
 *
 * <p>Until more than two machines are lost, it demands more than the promises' text: every load
 * succeeds, every job that is not cancelled completes, and redundancy returns after every round.
 * Afterwards errors are allowed, but wrong replies and forgotten objects are not.
 */
final class HistoryChecker {
  /** The promises. */
  enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5
  }

  /** A broken promise, and the event that shows it. */
  record Violation(Promise promise, String description, Event event) {}

  private static final Set<Operation> SNAPSHOT_OPERATIONS =
      Set.of(
          Operation.LOAD,
          Operation.GET_SNAPSHOT,
          Operation.EXPORT_EDGES,
          Operation.SNAP,
          Operation.REINDEX,
          Operation.DELETE_SNAPSHOT);
  private static final Set<Operation> RESULT_READS =
      EnumSet.range(Operation.GET_DISTANCE, Operation.VERIFY);
  private static final Set<Operation> JOB_OPERATIONS =
      Stream.concat(
              Stream.of(Operation.GET_JOB, Operation.CANCEL_JOB, Operation.DELETE_JOB),
              RESULT_READS.stream())
          .collect(Collectors.toSet());

  private final List<Event> events;
  private final long auditNanos;
  private final long excessLossNanos;
  private final PermittedErrors permittedErrors;
  private final Map<String, List<Event>> eventsBySnapshot;
  private final Map<String, List<Event>> eventsByJob;
  private final Map<String, Event> submissionsByJob = new LinkedHashMap<>();
  private final Map<String, List<Event>> restoresBySnapshot;
  private final Oracles oracles = new Oracles();
  private final List<Violation> violations = Collections.synchronizedList(new ArrayList<>());

  private HistoryChecker(List<Event> history) {
    events = history.stream().sorted(Comparator.comparingLong(Event::endNanos)).toList();
    auditNanos = findFirstStart(events, event -> event.operation() == Operation.AUDIT);
    excessLossNanos = findFirstStart(events, event -> event.operation() == Operation.EXCESS_LOSS);
    permittedErrors = new PermittedErrors(events, excessLossNanos);
    eventsBySnapshot = groupBySubject(SNAPSHOT_OPERATIONS);
    eventsByJob = groupBySubject(JOB_OPERATIONS);
    restoresBySnapshot = groupBySubject(Set.of(Operation.RESTORE));
  }

  static List<Violation> findViolations(List<Event> history) {
    HistoryChecker checker = new HistoryChecker(history);
    checker.eventsBySnapshot.values().parallelStream().forEach(checker::checkSnapshot);
    checker.groupBySubject(Set.of(Operation.SUBMIT)).values().forEach(checker::checkSubmissions);
    checker.submissionsByJob.keySet().parallelStream().forEach(checker::checkJob);
    checker.events.forEach(checker::checkClusterEvent);
    checker.violations.sort(Comparator.comparingLong(violation -> violation.event().endNanos()));
    return checker.violations;
  }

  private void checkSnapshot(List<Event> snapshotEvents) {
    Event load = snapshotEvents.getFirst();
    if (!load.hasSucceeded()) {
      checkPromise(load.hasError(ErrorCode.BUSY), Promise.P2, "a load failed", load);
      return;
    }
    GraphSpec spec = load.decodeRequest(GraphSpec.class);
    boolean isKept =
        checkLifetimes(snapshotEvents, load.subject(), Operation.DELETE_SNAPSHOT, Promise.P1);
    List<Event> reads = selectSuccesses(snapshotEvents, Operation.GET_SNAPSHOT);
    GraphOracle oracle = oracles.getGraph(spec, false);
    for (Event read : reads) {
      Snapshot snapshot = read.decodeReply(Snapshot.class);
      boolean unchanged =
          snapshot.createdAt().equals(reads.getFirst().decodeReply(Snapshot.class).createdAt());
      checkPromise(
          unchanged && oracle.matchesSnapshot(snapshot),
          Promise.P1,
          "the snapshot differs from the loaded graph",
          read);
    }
    for (Event read : selectSuccesses(snapshotEvents, Operation.EXPORT_EDGES)) {
      checkDigest(
          ExportDigest.digestLines(oracles.getNetwork(spec).listEdgeLines()), Promise.P1, read);
    }
    for (Event read : selectSuccesses(snapshotEvents, Operation.SNAP)) {
      Network network = oracles.getNetwork(spec);
      SnapRequest points = read.decodeRequest(SnapRequest.class);
      List<SnappedPoints.Point> expected =
          IntStream.range(0, points.longitudes().size())
              .mapToObj(
                  index ->
                      network.snapPoint(
                          points.longitudes().get(index), points.latitudes().get(index)))
              .toList();
      checkPromise(
          expected.equals(read.decodeReply(SnappedPoints.class).points()),
          Promise.P1,
          "expected " + expected,
          read);
    }
    if (isKept) {
      checkPromise(
          reads.stream().anyMatch(this::isInAudit),
          Promise.P1,
          "the audit could not read the snapshot",
          load);
    }
  }

  /** Checks the submissions that share one idempotency key. */
  private void checkSubmissions(List<Event> submissions) {
    List<Event> accepted = selectSuccesses(submissions, Operation.SUBMIT);
    for (Event submission : accepted) {
      String jobId = submission.decodeReply(Job.class).jobId();
      Event first = submissionsByJob.computeIfAbsent(jobId, _ -> submission);
      checkPromise(
          first.subject().equals(submission.subject()),
          Promise.P2,
          "two keys share a job id",
          submission);
      checkPromise(
          jobId.equals(accepted.getFirst().decodeReply(Job.class).jobId()),
          Promise.P2,
          "a retry created a second job",
          submission);
    }
    for (Event submission : submissions) {
      if (submission.hasError(ErrorCode.NOT_FOUND) || submission.hasError(ErrorCode.DATA_LOST)) {
        checkPromise(
            submission.hasError(ErrorCode.DATA_LOST) && permittedErrors.permitsOutage(submission),
            Promise.P1,
            "the snapshot of a submission is lost",
            submission);
      } else if (!submission.hasSucceeded()) {
        checkPromise(
            submission.hasError(ErrorCode.BUSY) || permittedErrors.permitsOutage(submission),
            Promise.P5,
            "a refusal is neither BUSY nor a permitted outage",
            submission);
      }
    }
    Event last = submissions.getLast();
    checkPromise(
        !accepted.isEmpty() || last.endNanos() > excessLossNanos,
        Promise.P5,
        "no retry of the submission was accepted",
        last);
  }

  private ResultOracle createOracle(String jobId) {
    Query query = Objects.requireNonNull(submissionsByJob.get(jobId)).decodeRequest(Query.class);
    Event load = Objects.requireNonNull(eventsBySnapshot.get(query.snapshot())).getFirst();
    return new ResultOracle(oracles, load.decodeRequest(GraphSpec.class), query);
  }

  private void checkJob(String jobId) {
    Event submission = Objects.requireNonNull(submissionsByJob.get(jobId));
    List<Event> jobEvents = eventsByJob.getOrDefault(jobId, List.of());
    ResultOracle oracle = createOracle(jobId);
    String snapshot = submission.decodeRequest(Query.class).snapshot();
    boolean isKept = checkLifetimes(jobEvents, snapshot, Operation.DELETE_JOB, Promise.P2);
    List<Event> views =
        jobEvents.stream()
            .filter(
                event ->
                    event.hasSucceeded()
                        && (event.operation() == Operation.GET_JOB
                            || event.operation() == Operation.CANCEL_JOB))
            .toList();
    checkStates(views, jobEvents);
    List<Event> completeViews =
        views.stream().filter(view -> getState(view).equals("complete")).toList();
    if (!completeViews.isEmpty()) {
      Job.Summary expected = oracle.computeSummary();
      for (Event view : completeViews) {
        checkPromise(
            expected.equals(view.decodeReply(Job.class).summary()),
            Promise.P3,
            "the summary differs from the oracle's",
            view);
      }
    }
    checkResults(
        jobEvents,
        oracle,
        completeViews.isEmpty() ? Long.MAX_VALUE : completeViews.getFirst().endNanos());
    if (submission.endNanos() > excessLossNanos) {
      return;
    }
    checkPromise(
        views.stream().anyMatch(view -> view.decodeReply(Job.class).hasFinished()),
        Promise.P5,
        "an accepted job did not finish",
        submission);
    if (isKept) {
      checkPromise(
          views.stream().anyMatch(this::isInAudit),
          Promise.P2,
          "the audit could not read the job",
          submission);
      checkPromise(
          completeViews.isEmpty()
              || selectSuccesses(jobEvents, Operation.EXPORT).stream().anyMatch(this::isInAudit),
          Promise.P4,
          "the audit could not export the result",
          submission);
    }
  }

  /** Checks the states that {@code views} show against each other and against served results. */
  private void checkStates(List<Event> views, List<Event> jobEvents) {
    long cancelNanos =
        findFirstStart(jobEvents, event -> event.operation() == Operation.CANCEL_JOB);
    long servedNanos =
        findFirstEnd(jobEvents, event -> event.hasSucceeded() && isResultRead(event));
    Event firstTerminal = null;
    for (Event view : views) {
      Job job = view.decodeReply(Job.class);
      boolean complete = job.state().equals("complete");
      if (firstTerminal != null
          && (job.hasFinished() || view.startNanos() > firstTerminal.endNanos())) {
        checkPromise(
            job.state().equals(getState(firstTerminal)),
            Promise.P4,
            "a terminal state changed",
            view);
      } else if (job.hasFinished()) {
        firstTerminal = view;
        checkPromise(
            !job.state().equals("failed") || view.endNanos() > excessLossNanos,
            Promise.P2,
            "a job failed within the fault tolerance",
            view);
        checkPromise(
            !job.state().equals("cancelled") || view.endNanos() > cancelNanos,
            Promise.P2,
            "a job was cancelled without a request",
            view);
      }
      checkPromise(
          complete || (job.summary() == null && view.startNanos() < servedNanos),
          Promise.P4,
          "a job that is not complete showed results",
          view);
    }
  }

  private void checkResults(List<Event> jobEvents, ResultOracle oracle, long completeNanos) {
    Map<JsonNode, ExportDigest> expectedDigests = new HashMap<>();
    Map<JsonNode, JsonNode> firstDigests = new HashMap<>();
    for (Event read : jobEvents.stream().filter(HistoryChecker::isResultRead).toList()) {
      if (!read.hasSucceeded()) {
        checkPromise(
            !read.hasError(ErrorCode.CONFLICT) || read.startNanos() < completeNanos,
            Promise.P4,
            "a complete result was refused",
            read);
      } else if (read.operation() == Operation.GET_DISTANCE) {
        Distance expected = oracle.computeDistance(read.decodeRequest(PointRead.class));
        checkPromise(
            expected.equals(read.decodeReply(Distance.class)),
            Promise.P3,
            "expected " + expected,
            read);
      } else if (read.operation() == Operation.GET_PATH) {
        checkPromise(
            oracle
                .computePath(read.decodeRequest(PointRead.class))
                .equals(read.decodeReply(ShortestPath.class)),
            Promise.P3,
            "the route differs from the oracle's",
            read);
      } else if (read.operation() == Operation.VERIFY) {
        Job.Summary summary = read.decodeReply(Job.class).summary();
        checkPromise(
            summary != null && Boolean.TRUE.equals(summary.valid()),
            Promise.P3,
            "the verification rejected the result",
            read);
      } else {
        ExportDigest expected =
            expectedDigests.computeIfAbsent(
                read.request(),
                _ ->
                    ExportDigest.digestLines(
                        read.operation() == Operation.EXPORT_FLOWS
                            ? oracle.listFlowLines(List.of(read.decodeRequest(String[].class)))
                            : oracle.listExportLines(
                                read.decodeRequest(ExportRequest.class), this::createOracle)));
        checkDigest(expected, Promise.P3, read);
        checkPromise(
            read.reply().equals(firstDigests.computeIfAbsent(read.request(), _ -> read.reply())),
            Promise.P4,
            "the export differs from an earlier one",
            read);
      }
    }
  }

  private void checkDigest(ExportDigest expected, Promise promise, Event read) {
    ExportDigest digest = read.decodeReply(ExportDigest.class);
    checkPromise(
        digest.lineCount() == expected.lineCount()
            && digest.lineSetHash() == expected.lineSetHash(),
        promise,
        "the export differs from the oracle's: %d lines instead of %d"
            .formatted(digest.lineCount(), expected.lineCount()),
        read);
  }

  /**
   * Checks an object's existence before and after the restore of {@code snapshot}, if there is one.
   * Returns whether it must exist at the end.
   */
  private boolean checkLifetimes(
      List<Event> objectEvents, String snapshot, Operation deletion, Promise promise) {
    List<Event> restores = restoresBySnapshot.getOrDefault(snapshot, List.of());
    long restoreStartNanos = findFirstStart(restores, _ -> true);
    long restoreEndNanos = findFirstEnd(restores, Event::hasSucceeded);
    List<Event> before =
        objectEvents.stream().filter(event -> event.endNanos() < restoreStartNanos).toList();
    List<Event> after =
        objectEvents.stream().filter(event -> event.startNanos() > restoreEndNanos).toList();
    checkExistence(before, deletion, promise);
    checkExistence(after, deletion, promise);
    return findDeletionStart(restoreEndNanos == Long.MAX_VALUE ? before : after, deletion)
        == Long.MAX_VALUE;
  }

  /** An object exists until a deletion starts, and never after one is acknowledged. */
  private void checkExistence(List<Event> objectEvents, Operation deletion, Promise promise) {
    long deletionStartNanos = findDeletionStart(objectEvents, deletion);
    long deletionEndNanos =
        findFirstEnd(objectEvents, event -> event.operation() == deletion && event.hasSucceeded());
    for (Event event : objectEvents) {
      if (event.hasSucceeded()) {
        checkPromise(
            event.startNanos() < deletionEndNanos, promise, "a deleted object reappeared", event);
      } else if (event.hasError(ErrorCode.NOT_FOUND)) {
        checkPromise(
            event.endNanos() > deletionStartNanos,
            promise,
            "an acknowledged object is missing",
            event);
      } else {
        checkPromise(
            (event.hasError(ErrorCode.CONFLICT)
                    && (isResultRead(event) || permittedErrors.permitsConflict(event)))
                || (event.operation() == Operation.REINDEX && event.hasError(ErrorCode.BUSY))
                || permittedErrors.permitsOutage(event),
            isResultRead(event) ? Promise.P4 : promise,
            "unexpected error",
            event);
      }
    }
  }

  private void checkClusterEvent(Event event) {
    switch (event.operation()) {
      case RECOVERY ->
          checkPromise(
              event.hasSucceeded(),
              Promise.P1,
              "the cluster did not restore its redundancy",
              event);
      case LIST_JOBS -> checkJobList(event);
      case BACKUP, VERIFY_BACKUP, RESTORE ->
          checkPromise(event.hasSucceeded(), Promise.P2, "a job of a backup failed", event);
      case PLAN_PRUNE -> checkPrunePlan(event);
      case LIST_AUDIT_EVENTS -> checkAuditEvents(event);
      default -> {}
    }
  }

  private void checkJobList(Event event) {
    checkPromise(event.hasSucceeded(), Promise.P2, "the audit could not list the jobs", event);
    for (Job job : event.hasSucceeded() ? event.decodeReply(Job[].class) : new Job[0]) {
      boolean isQuery = job.kind().equals("sssp") || job.kind().equals("mst");
      checkPromise(
          !isQuery || submissionsByJob.containsKey(job.jobId()),
          Promise.P2,
          "no submission returned job " + job.jobId(),
          event);
      boolean failed = job.error() != null && job.state().equals("failed");
      checkPromise(
          isQuery || !failed,
          Promise.P2,
          job.kind() + " job " + job.jobId() + " failed: " + job.error(),
          event);
    }
  }

  /** A plan has only the actor's data, and neither its latest snapshot nor its latest search. */
  private void checkPrunePlan(Event event) {
    if (!event.hasSucceeded()) {
      checkPromise(permittedErrors.permitsOutage(event), Promise.P4, "unexpected error", event);
      return;
    }
    PrunePlan plan = event.decodeReply(PrunePlan.class);
    List<String> oldSnapshots =
        listEarlierCalls(event, Operation.LOAD).stream().skip(1).map(Event::subject).toList();
    List<String> oldJobIds = listEarlierJobIds(event).stream().skip(1).toList();
    checkPromise(
        oldSnapshots.containsAll(plan.snapshots())
            && plan.jobs().stream()
                .filter(submissionsByJob::containsKey)
                .allMatch(oldJobIds::contains),
        Promise.P4,
        "a prune selected data that it must keep",
        event);
  }

  /**
   * The actor submits one job between rounds. The log has no other job of it, and has the last two,
   * unless a timed fault may have destroyed more than two disks between them.
   */
  private void checkAuditEvents(Event event) {
    List<Event> submissions = listEarlierCalls(event, Operation.SUBMIT);
    long previousNanos = submissions.get(Math.min(1, submissions.size() - 1)).startNanos();
    boolean hasTimedFault =
        events.stream()
            .filter(fault -> fault.operation() == Operation.FAULT)
            .filter(
                fault -> fault.startNanos() > previousNanos && fault.endNanos() < event.endNanos())
            .anyMatch(fault -> FaultKind.valueOf(fault.subject()).isTimed());
    List<String> jobIds = listEarlierJobIds(event);
    List<String> loggedIds =
        Stream.of(event.hasSucceeded() ? event.decodeReply(AuditEvent[].class) : new AuditEvent[0])
            .filter(logged -> logged.outcome().equals("OK"))
            .map(logged -> logged.detail().split(" ", -1)[0])
            .toList();
    checkPromise(
        jobIds.containsAll(loggedIds)
            && jobIds.stream().limit(hasTimedFault ? 1 : 2).allMatch(loggedIds::contains),
        Promise.P2,
        "the audit log has the jobs " + loggedIds + " of " + jobIds,
        event);
  }

  /** Returns the successful calls of the same actor before {@code call}, the latest first. */
  private List<Event> listEarlierCalls(Event call, Operation operation) {
    return selectSuccesses(events, operation).reversed().stream()
        .filter(event -> event.actor().equals(call.actor()) && event.endNanos() < call.startNanos())
        .toList();
  }

  private List<String> listEarlierJobIds(Event call) {
    return listEarlierCalls(call, Operation.SUBMIT).stream()
        .map(submission -> submission.decodeReply(Job.class).jobId())
        .toList();
  }

  private boolean isInAudit(Event event) {
    return event.startNanos() > auditNanos && event.endNanos() < excessLossNanos;
  }

  private void checkPromise(boolean condition, Promise promise, String description, Event event) {
    if (!condition) {
      violations.add(new Violation(promise, description, event));
    }
  }

  private Map<String, List<Event>> groupBySubject(Set<Operation> operations) {
    return events.stream()
        .filter(event -> operations.contains(event.operation()))
        .collect(Collectors.groupingBy(Event::subject, LinkedHashMap::new, Collectors.toList()));
  }

  /** Returns when the first deletion started that succeeded or may have taken effect. */
  private static long findDeletionStart(List<Event> objectEvents, Operation deletion) {
    return findFirstStart(
        objectEvents,
        event ->
            event.operation() == deletion
                && (event.hasSucceeded() || event.hasError(ErrorCode.UNAVAILABLE)));
  }

  private static long findFirstStart(List<Event> events, Predicate<Event> filter) {
    return events.stream().filter(filter).mapToLong(Event::startNanos).min().orElse(Long.MAX_VALUE);
  }

  private static long findFirstEnd(List<Event> events, Predicate<Event> filter) {
    return events.stream().filter(filter).mapToLong(Event::endNanos).min().orElse(Long.MAX_VALUE);
  }

  private static List<Event> selectSuccesses(List<Event> events, Operation operation) {
    return events.stream()
        .filter(event -> event.operation() == operation && event.hasSucceeded())
        .toList();
  }

  private static boolean isResultRead(Event event) {
    return RESULT_READS.contains(event.operation());
  }

  private static String getState(Event view) {
    return view.decodeReply(Job.class).state();
  }
}
