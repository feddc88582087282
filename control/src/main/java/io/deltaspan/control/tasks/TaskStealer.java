package io.deltaspan.control.tasks;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves tasks between their candidates, without the leader. Once a node's queue is empty, it asks
 * the nodes that run its other candidate tasks for their state and, if it has a free thread, for
 * one task. If a node does not answer in time, each of its tasks passes to the next candidate.
 *
 * <p>The candidates need not agree on who runs a task. If two run it, they write the same parts; if
 * none does, the leader starts another generation. Only the node's event thread calls this.
 */
final class TaskStealer {
  /**
   * What a node with a free thread tells the node that it wants a task from.
   *
   * @param isOverdue whether it has waited for so long that it takes any task, even as a duplicate
   * @param nanosPerCost its own speed, or 0 if unknown
   */
  record Offer(boolean isOverdue, double nanosPerCost) {}

  /** Asks who runs {@code tasks}, which the caller attributes to the callee. */
  record Query(
      long artifactId,
      NodeProtocol.Epoch generation,
      int callerId,
      int[] tasks,
      Set<Integer> suspectedIds,
      @Nullable Offer offer) {}

  /** Returns the node that runs each task, or {@link #FINISHED}. The caller takes its own. */
  static final RpcMethod<Query, int[]> QUERY =
      RpcMethod.forJson("tasks.query", Query.class, int[].class);

  static final Duration QUERY_INTERVAL = Duration.ofMillis(100);

  private static final int FINISHED = 0;
  private static final Logger LOG = LoggerFactory.getLogger(TaskStealer.class);

  /** How long a node waits for an answer, and with a free thread before it duplicates a task. */
  private static final Duration TIMEOUT = Duration.ofMillis(300);

  /** The timeout before a node has finished a task, when the others may still be starting. */
  private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(1);

  private final RpcEndpoint endpoint;
  private final long artifactId;
  private final NodeProtocol.Epoch generation;
  private final int selfId;
  private final StageLayout layout;
  private final TaskRunner runner;
  private final Executor events;

  /** The unfinished tasks of which this node is a candidate. */
  private final NavigableMap<Integer, Candidacy> candidacies = new TreeMap<>();

  private final Set<Integer> suspectedIds = new HashSet<>();
  private final Set<Integer> calledIds = new HashSet<>();
  private final Map<Integer, Long> nextQueryNanosById = new HashMap<>();
  private final Map<Integer, Long> nextOfferNanosById = new HashMap<>();
  private boolean isOfferPending;
  private boolean hasGivenDuplicate;
  private @Nullable Long freeSinceNanos;

  private static final class Candidacy {
    final TaskSet.Task task;
    final int[] candidateIds;
    int runnerId;

    Candidacy(TaskSet.Task task, int[] candidateIds) {
      this.task = task;
      this.candidateIds = candidateIds;
      runnerId = candidateIds[0];
    }
  }

  TaskStealer(
      RpcEndpoint endpoint,
      long artifactId,
      NodeProtocol.Epoch generation,
      int selfId,
      StageLayout layout,
      TaskRunner runner,
      Executor events) {
    this.endpoint = endpoint;
    this.artifactId = artifactId;
    this.generation = generation;
    this.selfId = selfId;
    this.layout = layout;
    this.runner = runner;
    this.events = events;
  }

  /** Adds a task of which this node is a candidate, and queues it if this node owns it. */
  void addTask(int taskIndex, TaskSet.Task task, int ownerId) {
    candidacies.put(taskIndex, new Candidacy(task, layout.listCandidateIds(task, ownerId)));
    setRunner(taskIndex, ownerId);
  }

  void finishTask(int taskIndex) {
    candidacies.remove(taskIndex);
  }

  boolean hasUnfinishedTask() {
    return !candidacies.isEmpty();
  }

  /** Returns whether another node has duplicated a task of this one. */
  boolean hasGivenDuplicate() {
    return hasGivenDuplicate;
  }

  /** Sends the queries that are due. {@code isWritten} tells whether a task's parts are here. */
  void sendQueries(Predicate<TaskSet.Task> isWritten) {
    long nowNanos = System.nanoTime();
    if (!runner.hasFreeThread()) {
      freeSinceNanos = null;
    } else if (freeSinceNanos == null) {
      freeSinceNanos = nowNanos;
    }
    if (runner.hasQueuedTask()) {
      return;
    }
    candidacies.values().removeIf(each -> each.runnerId != selfId && isWritten.test(each.task));
    Map<Integer, List<Integer>> tasksByRunner = new HashMap<>();
    candidacies.forEach(
        (taskIndex, candidacy) -> {
          if (candidacy.runnerId != selfId && !calledIds.contains(candidacy.runnerId)) {
            tasksByRunner
                .computeIfAbsent(candidacy.runnerId, _ -> new ArrayList<>())
                .add(taskIndex);
          }
        });
    tasksByRunner.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
        .forEach(entry -> sendQueryIfDue(entry.getKey(), entry.getValue(), nowNanos));
  }

  private void sendQueryIfDue(int peerId, List<Integer> taskIndexes, long nowNanos) {
    Offer offer = null;
    long nextNanos = nowNanos + QUERY_INTERVAL.toNanos() * endpoint.getTimeoutScale();
    if (freeSinceNanos != null
        && !isOfferPending
        && nowNanos - nextOfferNanosById.getOrDefault(peerId, nowNanos) >= 0
        // A peer that may be paused would delay the offers to the others.
        && nextQueryNanosById.containsKey(peerId)) {
      offer = new Offer(nowNanos - freeSinceNanos > getTimeoutNanos(), runner.getNanosPerCost());
      isOfferPending = true;
      nextOfferNanosById.put(peerId, nextNanos);
    } else if (nowNanos - nextQueryNanosById.getOrDefault(peerId, nowNanos) < 0) {
      return;
    }
    nextQueryNanosById.put(peerId, nextNanos);
    calledIds.add(peerId);
    int[] tasks = taskIndexes.stream().mapToInt(Integer::intValue).toArray();
    Query query = new Query(artifactId, generation, selfId, tasks, Set.copyOf(suspectedIds), offer);
    var _ =
        endpoint
            .call(layout.getAddress(peerId), QUERY, query, Duration.ofNanos(getTimeoutNanos()))
            .whenComplete(
                (runnerIds, failure) ->
                    events.execute(
                        () -> handleAnswer(peerId, query, runnerIds, failure, nowNanos)));
  }

  private void handleAnswer(
      int peerId, Query query, int[] runnerIds, @Nullable Throwable failure, long sentNanos) {
    calledIds.remove(peerId);
    isOfferPending &= query.offer() == null;
    if (failure != null) {
      // A timeout that fires far too late shows a pause of this process, not of the peer.
      if (System.nanoTime() - sentNanos < 2 * getTimeoutNanos()) {
        suspectNode(peerId, DeltaspanException.from(failure));
      }
      return;
    }
    suspectedIds.remove(peerId);
    for (int index = 0; index < runnerIds.length; index++) {
      int taskIndex = query.tasks()[index];
      Candidacy candidacy = candidacies.get(taskIndex);
      if (candidacy == null || candidacy.runnerId == selfId) {
        continue;
      }
      if (runnerIds[index] == FINISHED) {
        finishTask(taskIndex);
      } else {
        setRunner(taskIndex, runnerIds[index]);
        if (runnerIds[index] == selfId) {
          nextOfferNanosById.remove(peerId);
        }
      }
    }
  }

  private void suspectNode(int peerId, DeltaspanException cause) {
    if (suspectedIds.add(peerId)) {
      endpoint.getPeerHealth().recordLate(layout.getAddress(peerId));
      LOG.info(
          "stage {} takes over the tasks of node {}: {}", artifactId, peerId, cause.getMessage());
    }
    // From the last one: a node that was only late continues with its first.
    for (Map.Entry<Integer, Candidacy> entry : candidacies.descendingMap().entrySet()) {
      if (entry.getValue().runnerId == peerId) {
        int successorId =
            Arrays.stream(entry.getValue().candidateIds)
                .filter(candidateId -> !suspectedIds.contains(candidateId))
                .findFirst()
                .orElseThrow();
        setRunner(entry.getKey(), successorId);
      }
    }
  }

  int[] answerQuery(Query query) {
    if (!query.generation().equals(generation) || !layout.isParticipant(query.callerId())) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "the node runs generation %s, not %s".formatted(generation, query.generation()));
    }
    suspectedIds.remove(query.callerId());
    for (int index = query.tasks().length - 1; index >= 0; index--) {
      Candidacy candidacy = candidacies.get(query.tasks()[index]);
      if (candidacy != null && query.suspectedIds().contains(candidacy.runnerId)) {
        setRunner(query.tasks()[index], selfId);
      }
    }
    Integer givenTask = query.offer() == null ? null : giveTask(query, query.offer());
    return Arrays.stream(query.tasks())
        .map(
            taskIndex -> {
              Candidacy candidacy = candidacies.get(taskIndex);
              if (givenTask != null && givenTask == taskIndex) {
                return query.callerId();
              }
              return candidacy == null ? FINISHED : candidacy.runnerId;
            })
        .toArray();
  }

  private @Nullable Integer giveTask(Query query, Offer offer) {
    IntPredicate isOffered = taskIndex -> Arrays.binarySearch(query.tasks(), taskIndex) >= 0;
    Integer taskIndex = runner.withdrawTask(isOffered, offer.isOverdue());
    if (taskIndex != null) {
      setRunner(taskIndex, query.callerId());
    } else if (offer.isOverdue()) {
      Duration minimum = offer.nanosPerCost() == 0 ? INITIAL_TIMEOUT.multipliedBy(2) : TIMEOUT;
      taskIndex =
          runner.selectOverdueTask(
              isOffered, offer.nanosPerCost(), minimum.toNanos() * endpoint.getTimeoutScale());
      hasGivenDuplicate |= taskIndex != null;
    }
    return taskIndex;
  }

  private void setRunner(int taskIndex, int runnerId) {
    Objects.requireNonNull(candidacies.get(taskIndex)).runnerId = runnerId;
    if (runnerId == selfId) {
      runner.addTask(taskIndex);
    }
  }

  private long getTimeoutNanos() {
    Duration timeout = runner.getNanosPerCost() == 0 ? INITIAL_TIMEOUT : TIMEOUT;
    return timeout.toNanos() * endpoint.getTimeoutScale();
  }
}
