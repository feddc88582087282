package io.deltaspan.faults;

import io.deltaspan.api.Distance;
import io.deltaspan.api.Job;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.Snapshot;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.faults.Event.Operation;
import io.deltaspan.faults.Event.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
      Set.of(Operation.LOAD, Operation.GET_SNAPSHOT, Operation.REINDEX, Operation.DELETE_SNAPSHOT);
  private static final Set<Operation> RESULT_READS =
      Set.of(
          Operation.GET_DISTANCE,
          Operation.GET_PATH,
          Operation.EXPORT,
          Operation.EXPORT_TABLE,
          Operation.EXPORT_NEAREST);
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
  private final Map<String, GraphOracle> oracles = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();

  private HistoryChecker(List<Event> history) {
    events = history.stream().sorted(Comparator.comparingLong(Event::endNanos)).toList();
    auditNanos = findFirstStart(events, event -> event.operation() == Operation.AUDIT);
    excessLossNanos = findFirstStart(events, event -> event.operation() == Operation.EXCESS_LOSS);
    permittedErrors = new PermittedErrors(events, excessLossNanos);
    eventsBySnapshot = groupBySubject(SNAPSHOT_OPERATIONS);
    eventsByJob = groupBySubject(JOB_OPERATIONS);
  }

  static List<Violation> findViolations(List<Event> history) {
    HistoryChecker checker = new HistoryChecker(history);
    checker.eventsBySnapshot.values().forEach(checker::checkSnapshot);
    checker.groupBySubject(Set.of(Operation.SUBMIT)).values().forEach(checker::checkSubmissions);
    checker.submissionsByJob.forEach(checker::checkJob);
    checker.events.forEach(checker::checkClusterEvent);
    return checker.violations;
  }

  private void checkSnapshot(List<Event> snapshotEvents) {
    Event load = snapshotEvents.getFirst();
    if (!load.hasSucceeded()) {
      checkPromise(load.hasError(ErrorCode.BUSY), Promise.P2, "a load failed", load);
      return;
    }
    GraphOracle oracle = new GraphOracle(load.decodeRequest(GraphSpec.class).createGraph());
    oracles.put(load.subject(), oracle);
    checkExistence(snapshotEvents, Operation.DELETE_SNAPSHOT, Promise.P1);
    List<Event> reads = selectSuccesses(snapshotEvents, Operation.GET_SNAPSHOT);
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
    if (findDeletionStart(snapshotEvents, Operation.DELETE_SNAPSHOT) == Long.MAX_VALUE) {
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

  private void checkJob(String jobId, Event submission) {
    List<Event> jobEvents = eventsByJob.getOrDefault(jobId, List.of());
    Query query = submission.decodeRequest(Query.class);
    GraphOracle oracle = Objects.requireNonNull(oracles.get(query.snapshot()));
    checkExistence(jobEvents, Operation.DELETE_JOB, Promise.P2);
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
      Job.Summary expected = oracle.computeSummary(query.sources());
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
        query,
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
    if (findDeletionStart(jobEvents, Operation.DELETE_JOB) == Long.MAX_VALUE) {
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

  private void checkResults(
      List<Event> jobEvents, Query query, GraphOracle oracle, long completeNanos) {
    Map<List<Object>, ExportDigest> firstDigests = new HashMap<>();
    for (Event read : jobEvents.stream().filter(HistoryChecker::isResultRead).toList()) {
      List<String> arguments = List.of(read.decodeRequest(String[].class));
      if (!read.hasSucceeded()) {
        checkPromise(
            !read.hasError(ErrorCode.CONFLICT) || read.startNanos() < completeNanos,
            Promise.P4,
            "a complete result was refused",
            read);
      } else if (read.operation() == Operation.GET_DISTANCE) {
        Distance expected = oracle.computeDistance(arguments.getFirst(), arguments.getLast());
        checkPromise(
            expected.equals(read.decodeReply(Distance.class)),
            Promise.P3,
            "expected " + expected,
            read);
      } else if (read.operation() == Operation.GET_PATH) {
        checkPromise(
            oracle
                .computePath(arguments.getFirst(), arguments.getLast())
                .equals(read.decodeReply(ShortestPath.class)),
            Promise.P3,
            "the route differs from the oracle's",
            read);
      } else {
        ExportDigest digest = read.decodeReply(ExportDigest.class);
        ExportDigest expected =
            read.operation() == Operation.EXPORT
                ? oracle.computeExport(arguments)
                : oracle.computeTable(
                    query.sources(), arguments, read.operation() == Operation.EXPORT_NEAREST);
        checkPromise(
            digest.lineCount() == expected.lineCount()
                && digest.lineSetHash() == expected.lineSetHash(),
            Promise.P3,
            "the export differs from the oracle's " + expected.lineCount() + " lines",
            read);
        checkPromise(
            digest.equals(
                firstDigests.computeIfAbsent(List.of(read.operation(), arguments), _ -> digest)),
            Promise.P4,
            "the export differs from an earlier one",
            read);
      }
    }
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
    if (event.operation() == Operation.RECOVERY) {
      checkPromise(
          event.hasSucceeded(), Promise.P1, "the cluster did not restore its redundancy", event);
    } else if (event.operation() == Operation.LIST_JOBS) {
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
