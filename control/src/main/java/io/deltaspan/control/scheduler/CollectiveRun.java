package io.deltaspan.control.scheduler;

import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.StageOutcome;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.PartPlacement;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls to the participants of a collective stage, which any fault aborts. */
final class CollectiveRun {
  /** The call lasts as long as the stage; the stall timeout and the probes bound it instead. */
  private static final Duration CALL_TIMEOUT = Duration.ofDays(1);

  /** How long an aborted attempt waits for the participant that knows the root cause. */
  private static final Duration ROOT_CAUSE_TIMEOUT = Duration.ofSeconds(2);

  /** The probe timeouts within which a request or a response must be delivered. */
  private static final int LOST_CALL_FACTOR = 5;

  private final StageAttempt.Services services;
  private final LeaderContext context;
  private final StageAssignment assignment;
  private final JobRequest request;
  private final StagePlanner.Plan plan;
  private final long artifactId;
  private final BooleanSupplier isOpen;

  /** Outcomes by index in the plan's participants. */
  private final Map<Integer, StageOutcome> outcomes = new ConcurrentSkipListMap<>();

  private final AtomicInteger outcomeCount = new AtomicInteger();
  private final AtomicReference<JobRecord.@Nullable Failure> firstFailure = new AtomicReference<>();
  private boolean stalled;
  private List<Member> stuckNodes = List.of();
  private long accountedAtNanos;

  CollectiveRun(
      StageAttempt.Services services,
      StageAssignment assignment,
      StagePlanner.Plan plan,
      BooleanSupplier isOpen) {
    this.services = services;
    this.context = services.context();
    this.assignment = assignment;
    this.request = assignment.job().request();
    this.plan = plan;
    this.artifactId = assignment.artifactId();
    this.isOpen = isOpen;
  }

  boolean hasStalled() {
    return stalled;
  }

  /** Returns the nodes whose workers were stuck, or could not use their spill files. */
  List<Member> getStuckNodes() {
    return Stream.concat(
            stuckNodes.stream(),
            outcomes.entrySet().stream()
                .filter(entry -> entry.getValue().spillFailed())
                .map(entry -> plan.participants().get(entry.getKey())))
        .toList();
  }

  Optional<JobRecord.Progress> findProgress() {
    return services.membership().findProgress(plan.participants().getFirst().getId(), artifactId);
  }

  /**
   * Returns the parts of all participants in order, with the first one's output.
   *
   * @param continuedId the stage whose workers have gone on with this one, or 0
   */
  StageResult runStep(long continuedId) {
    dispatchStage(continuedId);
    accountedAtNanos = context.getNanos();
    JobRecord.Failure failure = awaitOutcomes();
    if (failure != null) {
      services.endStage(artifactId, plan.participants());
      throw new StageAttempt.NodeFailure(findRootCause(failure));
    }
    List<StageResult> results =
        outcomes.values().stream()
            .map(outcome -> Objects.requireNonNull(outcome.result()))
            .toList();
    List<PartPlacement> parts =
        results.stream()
            .flatMap(result -> result.writtenParts().stream())
            .sorted(Comparator.comparingInt(PartPlacement::partId))
            .toList();
    StageResult first = results.getFirst();
    return new StageResult(parts, first.output(), first.lastStep(), first.continues());
  }

  private void dispatchStage(long continuedId) {
    List<NodeProtocol.StageRequest> requests =
        context.assignments().createRequests(services.fences().getFence(), assignment, continuedId);
    for (int index = 0; index < plan.participants().size(); index++) {
      int participantIndex = index;
      String address = plan.participants().get(index).entry().getAddress();
      var _ =
          context
              .endpoint()
              .call(address, NodeProtocol.RUN_STEP, requests.get(index), CALL_TIMEOUT)
              .exceptionally(failure -> describeCallFailure(address, failure))
              .thenAccept(outcome -> recordOutcome(participantIndex, outcome));
    }
  }

  /** A failed call counts against the node alone. */
  private static StageOutcome describeCallFailure(String address, Throwable failure) {
    return new StageOutcome(null, JobRecord.Failure.fromThrowable(failure), address, false);
  }

  private void recordOutcome(int participantIndex, StageOutcome outcome) {
    String peerAddress = outcome.unreachableAddress();
    if (peerAddress != null) {
      Member reporter = plan.participants().get(participantIndex);
      plan.readableNodes().stream()
          .filter(member -> member.entry().getAddress().equals(peerAddress))
          .forEach(peer -> services.health().recordLinkFailure(reporter, peer));
      services.membership().requestProbe(peerAddress);
    }
    outcomes.put(participantIndex, outcome);
    boolean failedFirst =
        outcome.failure() != null && firstFailure.compareAndSet(null, outcome.failure());
    if (outcomeCount.incrementAndGet() == plan.participants().size() || failedFirst) {
      context.changes().notifyChange();
    }
  }

  /** Returns null once every participant has a result, or else why the attempt must be aborted. */
  private JobRecord.@Nullable Failure awaitOutcomes() {
    List<?> lastProgress = List.of();
    long progressedAtNanos = context.getNanos();
    while (true) {
      long seenVersion = context.changes().getVersion();
      boolean complete = hasAllOutcomes();
      if (firstFailure.get() != null || complete) {
        return firstFailure.get();
      }
      List<?> progress =
          plan.participants().stream()
              .map(member -> services.membership().findProgress(member.getId(), artifactId))
              .toList();
      if (!progress.equals(lastProgress)) {
        lastProgress = progress;
        progressedAtNanos = context.getNanos();
      }
      stalled = context.getNanos() - progressedAtNanos > context.timings().stallTimeout().toNanos();
      stuckNodes = findStuckNodes();
      Optional<String> reason = findAbortReason();
      if (reason.isPresent()) {
        firstFailure.compareAndSet(
            null, new JobRecord.Failure(ErrorCode.UNAVAILABLE, reason.get()));
        return firstFailure.get();
      }
      context.changes().awaitChange(seenVersion, context.timings().probeInterval());
    }
  }

  private Optional<String> findAbortReason() {
    if (!isOpen.getAsBoolean()) {
      return Optional.of("the job was cancelled or preempted, or the leader changed");
    }
    if (stalled) {
      return Optional.of(
          "no node reported progress for " + context.timings().stallTimeout().toSeconds() + " s");
    }
    if (!stuckNodes.isEmpty()) {
      Member stuck = stuckNodes.getFirst();
      return Optional.of(
          "a worker of node %d at %s has been blocked for %d s"
              .formatted(
                  stuck.getId(),
                  stuck.getAddress(),
                  context.timings().getStuckTimeout().toSeconds()));
    }
    if (hasLostCall()) {
      return Optional.of(
          "a node has neither reported the step as running nor returned its outcome");
    }
    Map<Integer, Member> members = services.membership().getMembers();
    return findLostNode()
        .map(lost -> "node %d at %s is down".formatted(lost.getId(), lost.entry().getAddress()))
        .or(
            () ->
                plan.participants().stream()
                    .filter(member -> members.getOrDefault(member.getId(), member).isFaulty())
                    .filter(member -> services.planner().isAvoidable(request, member))
                    .findFirst()
                    .map(
                        slow ->
                            "node %d at %s is excluded"
                                .formatted(slow.getId(), slow.entry().getAddress())));
  }

  /** Returns the participants with a stuck worker, if the next attempt can do without them. */
  private List<Member> findStuckNodes() {
    long timeoutMillis = context.timings().getStuckTimeout().toMillis();
    List<Member> stuck =
        plan.participants().stream()
            .filter(
                member ->
                    services.membership().getBlockedMillis(member.getId(), artifactId)
                        >= timeoutMillis)
            .toList();
    return stuck.isEmpty() || services.planner().canAvoidStuckNodes(request, plan, stuck)
        ? stuck
        : List.of();
  }

  /** Detects a lost request or response, which the call's own timeout is too long to bound. */
  private boolean hasLostCall() {
    if (IntStream.range(0, plan.participants().size())
        .allMatch(
            index ->
                outcomes.containsKey(index)
                    || services
                        .membership()
                        .findProgress(plan.participants().get(index).getId(), artifactId)
                        .isPresent())) {
      accountedAtNanos = context.getNanos();
    }
    return context.getNanos() - accountedAtNanos
        > LOST_CALL_FACTOR * context.timings().probeTimeout().toNanos();
  }

  private Optional<Member> findLostNode() {
    Map<Integer, Member> members = services.membership().getMembers();
    return plan.participants().stream()
        .filter(
            participant -> {
              Member current = members.get(participant.getId());
              return current == null
                  || !current.live()
                  || current.liveSinceNanos() != participant.liveSinceNanos();
            })
        .findFirst();
  }

  private JobRecord.Failure findRootCause(JobRecord.Failure first) {
    // After a lost node the retry does not wait: a root cause that it misses will occur again.
    context
        .changes()
        .waitUntil(() -> hasAllOutcomes() || findLostNode().isPresent(), ROOT_CAUSE_TIMEOUT);
    return outcomes.values().stream()
        .map(StageOutcome::failure)
        .filter(failure -> failure != null && failure.code() != ErrorCode.UNAVAILABLE)
        // A node whose memory is in use makes the others fail for capacity.
        .min(Comparator.comparing(failure -> failure.code() != ErrorCode.BUSY))
        .orElse(first);
  }

  private boolean hasAllOutcomes() {
    return outcomeCount.get() == plan.participants().size();
  }
}
