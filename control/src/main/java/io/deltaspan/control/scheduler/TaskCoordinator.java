package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.TaskProtocol;
import io.deltaspan.control.protocol.TaskProtocol.Activity;
import io.deltaspan.control.protocol.TaskProtocol.Report;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's side of an open task stage. The nodes run the tasks without it; it watches their
 * reports, has the copies that parts lack written, and gets all copies confirmed. If the nodes stop
 * with parts missing, it starts another generation for those. It has no state that the next leader
 * could not get from the nodes.
 */
final class TaskCoordinator {
  /** A request to a node to write a part again; it is repeated elsewhere after its deadline. */
  private record Rewrite(int nodeId, Set<Integer> avoidedIds, long deadlineNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(TaskCoordinator.class);
  private static final Duration TICK = Duration.ofMillis(25);

  /** A pass reads all reports, so it pauses this many times as long, and serves many answers. */
  private static final int PAUSE_FACTOR = 4;

  private static final Duration MIN_REWRITE_TIMEOUT = Duration.ofSeconds(2);

  /** The failures of one node's run of a task that another node or generation may not have. */
  private static final Set<ErrorCode> TRANSIENT_CODES =
      Set.of(ErrorCode.UNAVAILABLE, ErrorCode.BUSY, ErrorCode.DATA_LOST);

  private final StageAttempt.Services services;
  private final LeaderContext context;
  private final long artifactId;
  private final BooleanSupplier isOpen;
  private final Supplier<StageAssignment> reassigner;
  private final Signal answers = new Signal();
  private final TaskPoller poller;
  private final Map<Integer, Rewrite> rewritesByPart = new HashMap<>();
  private final long startNanos;
  private volatile double fraction;
  private int progress;
  private int partCountAtStart = -1;
  private volatile long progressedAtNanos;
  private long busyAtNanos;

  /**
   * Creates a coordinator that has not contacted any node.
   *
   * @param reassigner returns the stage's assignment to the nodes that can take part now
   */
  TaskCoordinator(
      StageAttempt.Services services,
      long artifactId,
      BooleanSupplier isOpen,
      Supplier<StageAssignment> reassigner) {
    this.services = services;
    this.context = services.context();
    this.artifactId = artifactId;
    this.isOpen = isOpen;
    this.reassigner = reassigner;
    startNanos = context.getNanos();
    progressedAtNanos = startNanos;
    busyAtNanos = startNanos;
    poller = new TaskPoller(context, services.membership(), artifactId, answers);
  }

  Set<Integer> listNodeIds() {
    return poller.listNodeIds();
  }

  double getFraction() {
    return fraction;
  }

  /** Returns the time from {@code originNanos} to the latest report of progress. */
  Duration getDurableSince(long originNanos) {
    return Duration.ofNanos(progressedAtNanos - originNanos);
  }

  long getProgressedAtNanos() {
    return progressedAtNanos;
  }

  boolean hasStalled() {
    return context.getNanos() - progressedAtNanos > context.timings().stallTimeout().toNanos();
  }

  /** Starts a generation that computes the parts other than {@code finishedParts}. */
  void startGeneration(StageAssignment assignment, int[] finishedParts) {
    // Each generation needs a later epoch than the previous one.
    services.fences().addAttempt(artifactId, assignment.plan().listLayers().size());
    List<NodeProtocol.StageRequest> requests =
        context.assignments().createRequests(services.fences().getFence(), assignment, 0);
    Map<Integer, Member> members = services.membership().getMembers();
    for (int index = 0; index < requests.size(); index++) {
      Member member = members.get(assignment.participants().get(index).node().id());
      if (member != null) {
        poller.addNode(member, new TaskProtocol.Start(requests.get(index), finishedParts));
      }
    }
    rewritesByPart.clear();
    partCountAtStart = finishedParts.length;
    poller.sendPolls();
  }

  /**
   * Attaches to the nodes that run the stage for an earlier leader, and returns whether there are
   * any. After a full stop there are none, and the next release may compute other bytes.
   */
  boolean adoptStage() {
    services.membership().getMembers().values().forEach(member -> poller.addNode(member, null));
    poller.sendPolls();
    while (true) {
      long seenVersion = answers.getVersion();
      Collection<Report> reports = poller.collectReports().values();
      if (reports.stream().anyMatch(report -> report.partCount() > 0)) {
        return true;
      }
      if (!reports.contains(Report.STARTING)) {
        return false;
      }
      answers.awaitChange(seenVersion, TICK);
    }
  }

  /** Returns once the replica nodes have confirmed all copies of all parts. */
  ConfirmedParts awaitParts() {
    while (true) {
      long seenVersion = answers.getVersion();
      long passStartNanos = System.nanoTime();
      if (!isOpen.getAsBoolean()) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE, "the job was cancelled or the leader changed");
      }
      Map<Integer, Report> reports = poller.collectReports();
      PartDurability ledger = new PartDurability(reports);
      recordProgress(ledger);
      if (ledger.isDurable() && !hasPermanentFailure(reports)) {
        Optional<ConfirmedParts> confirmed =
            ConfirmedParts.request(services, artifactId, ledger, reports.keySet(), poller);
        if (confirmed.isPresent()) {
          return confirmed.get();
        }
      } else {
        advanceStage(reports, ledger);
      }
      long passNanos = System.nanoTime() - passStartNanos;
      poller.sendPolls();
      LockSupport.parkNanos(Math.min(PAUSE_FACTOR * passNanos, TICK.toNanos()));
      answers.awaitChange(seenVersion, TICK);
    }
  }

  private static boolean hasPermanentFailure(Map<Integer, Report> reports) {
    return listFailures(reports).stream().anyMatch(TaskCoordinator::isPermanent);
  }

  private static boolean isPermanent(JobRecord.Failure failure) {
    return !TRANSIENT_CODES.contains(failure.code());
  }

  private static List<JobRecord.Failure> listFailures(Map<Integer, Report> reports) {
    return reports.values().stream().map(Report::failure).filter(Objects::nonNull).toList();
  }

  private void recordProgress(PartDurability ledger) {
    fraction = Math.max(fraction, ledger.getFraction());
    if (ledger.measureProgress() > progress) {
      progress = ledger.measureProgress();
      progressedAtNanos = context.getNanos();
    }
  }

  private void advanceStage(Map<Integer, Report> reports, PartDurability ledger) {
    List<JobRecord.Failure> failures = listFailures(reports);
    for (JobRecord.Failure failure : failures) {
      if (isPermanent(failure)) {
        throw new StageAttempt.NodeFailure(failure);
      }
    }
    if (hasStalled()) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "no node reported progress for " + context.timings().stallTimeout().toSeconds() + " s");
    }
    long nowNanos = context.getNanos();
    if (reports.values().stream().anyMatch(report -> report.activity() == Activity.BUSY)
        || awaitsLateNode(reports.keySet())) {
      busyAtNanos = nowNanos;
    }
    // After two polls, every report is newer than the last change.
    long settleNanos = poller.getWait().multipliedBy(2).plus(TaskPoller.TOLERANCE).toNanos();
    if (nowNanos - busyAtNanos > settleNanos) {
      restartStage(ledger, failures);
    } else if (ledger.hasAllParts()
        && !awaitsLateNode(reports.keySet())
        // The parts of a writer that has yet to answer only seem to lack one.
        && !reports.containsValue(Report.STARTING)) {
      Set<Integer> avoidedIds = poller.listNodeIds();
      avoidedIds.removeAll(reports.keySet());
      // Without a fault, the parts that are not yet durable are being written.
      if (!avoidedIds.isEmpty()
          || !failures.isEmpty()
          || nowNanos - progressedAtNanos > poller.getWait().toNanos()) {
        requestRewrites(ledger, avoidedIds);
      }
    }
  }

  /** Returns whether the copies need a machine that is late but not yet down. */
  private boolean awaitsLateNode(Set<Integer> usableIds) {
    int replicaCount = context.catalog().getSettings().countReplicas();
    Map<Integer, Member> members = services.membership().getMembers();
    return !hasMachines(usableIds, members, replicaCount)
        && hasMachines(poller.listTrustedIds(), members, replicaCount);
  }

  private static boolean hasMachines(Set<Integer> ids, Map<Integer, Member> members, int count) {
    return ids.stream()
            .map(members::get)
            .filter(member -> member != null && member.live())
            .map(member -> member.entry().getMachine())
            .distinct()
            .limit(count)
            .count()
        == count;
  }

  private void restartStage(PartDurability ledger, List<JobRecord.Failure> failures) {
    int[] finishedParts = ledger.listExistingParts();
    if (finishedParts.length <= partCountAtStart) {
      throw new StageAttempt.NodeFailure(
          failures.stream()
              .filter(failure -> failure.code() != ErrorCode.BUSY)
              .findFirst()
              .orElse(
                  new JobRecord.Failure(
                      ErrorCode.UNAVAILABLE, "the nodes stopped without finishing a task")));
    }
    LOG.info("stage {} starts a generation after {} parts", artifactId, finishedParts.length);
    progress = 0;
    startGeneration(reassigner.get(), finishedParts);
  }

  private void requestRewrites(PartDurability ledger, Set<Integer> avoidedIds) {
    long nowNanos = context.getNanos();
    long deadlineNanos = nowNanos + Math.max(MIN_REWRITE_TIMEOUT.toNanos(), nowNanos - startNanos);
    Map<Integer, Map<Integer, int[]>> partsByNode = new HashMap<>();
    ledger
        .listRecoverableParts()
        .forEach(
            (part, replicaNodeIds) -> {
              Rewrite previous = rewritesByPart.get(part);
              int previousIndex = previous == null ? -1 : replicaNodeIds.indexOf(previous.nodeId());
              if (previous == null
                  || previousIndex < 0
                  || !previous.avoidedIds().containsAll(avoidedIds)
                  || nowNanos - previous.deadlineNanos() > 0) {
                int nodeId =
                    replicaNodeIds.get(
                        (previous == null ? part : previousIndex + 1) % replicaNodeIds.size());
                rewritesByPart.put(part, new Rewrite(nodeId, avoidedIds, deadlineNanos));
                partsByNode
                    .computeIfAbsent(nodeId, _ -> new HashMap<>())
                    .put(part, replicaNodeIds.stream().mapToInt(Integer::intValue).toArray());
              }
            });
    if (!partsByNode.isEmpty()) {
      busyAtNanos = nowNanos;
      LOG.info(
          "stage {} completes the copies of {} parts, without the nodes {}",
          artifactId,
          partsByNode.values().stream().mapToInt(Map::size).sum(),
          avoidedIds);
    }
    partsByNode.forEach(
        (nodeId, parts) -> {
          // A lost request is repeated after its deadline.
          var _ =
              context
                  .endpoint()
                  .call(
                      poller.getAddress(nodeId),
                      TaskProtocol.REWRITE,
                      new TaskProtocol.Rewrite(artifactId, parts, avoidedIds),
                      context.timings().probeTimeout());
        });
  }
}
