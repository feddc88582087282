package io.deltaspan.control.tasks;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.runtime.ResponseDelays;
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
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves tasks between their candidates, without the leader. A node asks the nodes that run its
 * other candidate tasks for their state and, if it has a free thread or a much shorter backlog, for
 * one task. If a node does not answer in time, or takes too long to start, each of its tasks passes
 * to the next candidate.
 *
 * <p>The candidates need not agree on who runs a task. If two run it, they write the same parts; if
 * none does, the leader starts another generation. Only the node's event thread calls this.
 */
final class TaskStealer {
  /**
   * What a node tells the node that it wants a task from.
   *
   * @param isOverdue whether it has waited for so long that it takes any task, even as a duplicate
   * @param nanosPerCost its own speed, or 0 if unknown
   * @param computeNanosPerCost the same without the time to store the parts
   * @param backlogNanos the time after which it would start the task; 0 if it has a free thread
   */
  record Offer(
      boolean isOverdue, double nanosPerCost, double computeNanosPerCost, long backlogNanos) {}

  /** Asks who runs {@code tasks}, which the caller attributes to the callee. */
  record Query(
      long artifactId,
      NodeProtocol.Epoch generation,
      int callerId,
      int[] tasks,
      Set<Integer> suspectedIds,
      @Nullable Offer offer) {}

  /** How far the callee is with the caller's generation. */
  enum State {
    /** It has not received the leader's start, or has restarted or ended the stage since. */
    ABSENT,
    /** It is fetching the assignment and creating the tasks. */
    STARTING,
    RUNNING
  }

  /**
   * A running callee names the node that runs each task, or {@link #FINISHED}. The caller takes its
   * own.
   *
   * @param backlogNanos the time per thread of the callee's uncomputed tasks
   */
  record Answer(State state, int[] runnerIds, long backlogNanos) {
    static final Answer ABSENT = new Answer(State.ABSENT, new int[0], 0);
    static final Answer STARTING = new Answer(State.STARTING, new int[0], 0);
  }

  static final RpcMethod<Query, Answer> QUERY =
      RpcMethod.forJson("tasks.query", Query.class, Answer.class);

  /** How much later than a peer a node may receive the leader's start. */
  static final Duration START_TIMEOUT = Duration.ofSeconds(2);

  static final Duration QUERY_INTERVAL = Duration.ofMillis(100);

  /** A node with queued tasks asks this many peers per unscaled round, since packets cost time. */
  private static final int MAX_BUSY_QUERY_COUNT = 10;

  private static final int FINISHED = 0;
  private static final Logger LOG = LoggerFactory.getLogger(TaskStealer.class);

  /** How long a node waits for an answer, and with a free thread before it duplicates a task. */
  private static final Duration TIMEOUT = Duration.ofMillis(300);

  /** The timeout until a first peer runs the stage. */
  private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(1);

  /** How long a task that has moved waits for its inputs before any but its owner takes it. */
  private static final Duration PREPARATION_TIMEOUT = Duration.ofSeconds(2);

  /** An answer that comes after the timeout still returns the tasks that have not started here. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final RpcEndpoint endpoint;
  private final ResponseDelays delays;
  private final Duration probeTimeout;
  private final long artifactId;
  private final NodeProtocol.Epoch generation;
  private final int selfId;
  private final StagePeers node;
  private final StageLayout layout;
  private final TaskRunner runner;
  private final Executor events;

  /** The unfinished tasks of which this node is a candidate. */
  private final NavigableMap<Integer, Candidacy> candidacies = new TreeMap<>();

  private final Set<Integer> suspectedIds;

  /** When each unanswered query was sent. */
  private final Map<Integer, Long> sentNanosById = new HashMap<>();

  private final Map<Integer, Long> nextQueryNanosById = new HashMap<>();
  private final Map<Integer, Long> nextOfferNanosById = new HashMap<>();

  /** When each peer first answered that it does not run the stage. */
  private final Map<Integer, Long> awaitedSinceNanosById = new HashMap<>();

  /** The peers that have answered while they ran the stage. */
  private final Set<Integer> answeredIds = new HashSet<>();

  /**
   * A clock that stops while this process is paused, so that the pause is not its peers' silence.
   */
  private long nowNanos;

  private long advancedAtNanos = System.nanoTime();

  /** A node with queued tasks only looks for lost peers, and less often. */
  private long nextBusyRoundNanos = TIMEOUT.toNanos() / 2;

  /** The peer that has not answered an offer yet, or 0. */
  private int offeredId;

  private boolean hasGivenDuplicate;
  private @Nullable Long freeSinceNanos;

  private static final class Candidacy {
    final TaskSet.Task task;
    final int[] candidateIds;
    int runnerId;
    boolean hasMoved;

    Candidacy(TaskSet.Task task, int[] candidateIds) {
      this.task = task;
      this.candidateIds = candidateIds;
      runnerId = candidateIds[0];
    }
  }

  TaskStealer(
      NodeServices services,
      long artifactId,
      NodeProtocol.Epoch generation,
      StagePeers node,
      StageLayout layout,
      TaskRunner runner,
      Executor events) {
    endpoint = services.endpoint();
    delays = services.executor().getResponseDelays();
    probeTimeout = services.probeTimeout();
    this.artifactId = artifactId;
    this.generation = generation;
    selfId = node.getNodeId();
    suspectedIds = node.suspectedIds;
    this.node = node;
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
    long systemNanos = System.nanoTime();
    nowNanos += Math.min(systemNanos - advancedAtNanos, scaleDuration(QUERY_INTERVAL));
    delays.recordLocalDelay(systemNanos - advancedAtNanos - scaleDuration(QUERY_INTERVAL) / 2);
    advancedAtNanos = systemNanos;
    long commonTimeoutNanos = scaleTimeout(answeredIds.isEmpty() ? INITIAL_TIMEOUT : TIMEOUT);
    sentNanosById.forEach(
        (peerId, sentNanos) -> {
          delays.recordPeerDelay(peerId, nowNanos - sentNanos);
          long timeoutNanos =
              commonTimeoutNanos + delays.getPauseAllowanceNanos(peerId, layout.isSlow(peerId));
          if (nowNanos - sentNanos > timeoutNanos) {
            suspectNode(peerId, "it has not answered for " + timeoutNanos / 1_000_000 + " ms");
          } else if (nowNanos - sentNanos > commonTimeoutNanos && !layout.isSlow(peerId)) {
            // A slow link delays answers as pauses do, and only the leader's check tells them
            // apart.
            endpoint.getPeerHealth().recordSuspect(layout.getAddress(peerId));
          }
        });
    if (runner.hasFreeThread()) {
      duplicatePausedTasks(isWritten);
    }
    if (!runner.hasFreeThread()) {
      freeSinceNanos = null;
    } else if (freeSinceNanos == null) {
      freeSinceNanos = nowNanos;
    }
    if (runner.hasQueuedTask() && nowNanos - nextBusyRoundNanos < 0) {
      return;
    }
    nextBusyRoundNanos = nowNanos + scaleDuration(TIMEOUT);
    candidacies.values().removeIf(each -> each.runnerId != selfId && isWritten.test(each.task));
    Map<Integer, List<Integer>> tasksByRunner = new HashMap<>();
    candidacies.forEach(
        (taskIndex, candidacy) -> {
          if (candidacy.runnerId != selfId && !sentNanosById.containsKey(candidacy.runnerId)) {
            tasksByRunner
                .computeIfAbsent(candidacy.runnerId, _ -> new ArrayList<>())
                .add(taskIndex);
          }
        });
    boolean isBusy = runner.hasQueuedTask();
    tasksByRunner.entrySet().stream()
        .sorted(
            Comparator.comparingLong(
                entry ->
                    isBusy
                        ? nextQueryNanosById.getOrDefault(entry.getKey(), 0L)
                        : -entry.getValue().size()))
        .limit(isBusy ? (long) MAX_BUSY_QUERY_COUNT * endpoint.getTimeoutScale() : Long.MAX_VALUE)
        .forEach(entry -> sendQueryIfDue(entry.getKey(), entry.getValue()));
  }

  /**
   * Fills the free threads with tasks of peers that are paused, and so cannot give any away. Their
   * takeover waits for the pause allowance, which would be the tail of the stage. The peer's answer
   * returns the tasks that still wait for their inputs.
   */
  private void duplicatePausedTasks(Predicate<TaskSet.Task> isWritten) {
    // A slow node owns no values, so the inputs of its tasks are on other nodes.
    long slowTimeoutNanos = scaleTimeout(QUERY_INTERVAL);
    long timeoutNanos = scaleTimeout(TIMEOUT);
    IntPredicate isPaused =
        peerId ->
            answeredIds.contains(peerId)
                && nowNanos - sentNanosById.getOrDefault(peerId, nowNanos)
                    > (layout.isSlow(peerId) ? slowTimeoutNanos : timeoutNanos);
    for (Map.Entry<Integer, Candidacy> entry : candidacies.descendingMap().entrySet()) {
      Candidacy candidacy = entry.getValue();
      if (isPaused.test(candidacy.runnerId)
          && findStandbyId(candidacy) == selfId
          && !isWritten.test(candidacy.task)
          && runner.hasFreeThread()) {
        setRunner(entry.getKey(), selfId);
      }
    }
  }

  /** Returns the first other candidate that is neither slow nor suspected, or 0. */
  private int findStandbyId(Candidacy candidacy) {
    return Arrays.stream(candidacy.candidateIds)
        .filter(id -> id != candidacy.runnerId && !layout.isSlow(id) && !suspectedIds.contains(id))
        .findFirst()
        .orElse(0);
  }

  private void sendQueryIfDue(int peerId, List<Integer> taskIndexes) {
    Offer offer = null;
    long nextNanos = nowNanos + scaleDuration(QUERY_INTERVAL);
    if (freeSinceNanos != null
        && offeredId == 0
        && nowNanos >= nextOfferNanosById.getOrDefault(peerId, 0L)
        // A peer that may be paused would delay the offers to the others.
        && answeredIds.contains(peerId)) {
      double nanosPerCost = runner.getNanosPerCost();
      long waitNanos = scaleTimeout(nanosPerCost == 0 ? INITIAL_TIMEOUT : TIMEOUT);
      // A slow node takes only from a backlog.
      boolean isOverdue = nowNanos - freeSinceNanos > waitNanos && !layout.isSlow(selfId);
      offer = new Offer(isOverdue, nanosPerCost, runner.getComputeNanosPerCost(), 0);
      offeredId = peerId;
      nextOfferNanosById.put(peerId, nextNanos);
    } else if (nowNanos < nextQueryNanosById.getOrDefault(peerId, 0L)) {
      return;
    }
    nextQueryNanosById.put(peerId, nextNanos);
    sendQuery(peerId, taskIndexes.stream().mapToInt(Integer::intValue).toArray(), offer);
  }

  private void sendQuery(int peerId, int[] tasks, @Nullable Offer offer) {
    sentNanosById.put(peerId, nowNanos);
    Query query = new Query(artifactId, generation, selfId, tasks, Set.copyOf(suspectedIds), offer);
    var _ =
        endpoint
            .call(
                layout.getAddress(peerId),
                QUERY,
                query,
                Duration.ofNanos(scaleDuration(CALL_TIMEOUT)))
            .whenComplete(
                (answer, failure) ->
                    events.execute(() -> handleAnswer(peerId, tasks, answer, failure)));
  }

  private void handleAnswer(int peerId, int[] tasks, Answer answer, @Nullable Throwable failure) {
    long sentNanos = Objects.requireNonNull(sentNanosById.remove(peerId));
    if (failure != null) {
      suspectNode(peerId, DeltaspanException.from(failure).getMessage());
      return;
    }
    delays.recordAnswerDelay(peerId, nowNanos - sentNanos);
    boolean wasOffer = offeredId == peerId;
    offeredId = wasOffer ? 0 : offeredId;
    if (answer.state() != State.RUNNING) {
      checkStart(peerId, answer.state());
      return;
    }
    int[] runnerIds = answer.runnerIds();
    awaitedSinceNanosById.remove(peerId);
    suspectedIds.remove(peerId);
    answeredIds.add(peerId);
    for (int index = 0; index < tasks.length; index++) {
      Candidacy candidacy = candidacies.get(tasks[index]);
      if (candidacy == null
          || (candidacy.runnerId == selfId && !runner.removeUnpreparedTask(tasks[index]))) {
        continue;
      }
      if (runnerIds[index] == FINISHED) {
        finishTask(tasks[index]);
      } else {
        setRunner(tasks[index], runnerIds[index]);
        if (runnerIds[index] == selfId) {
          nextOfferNanosById.remove(peerId);
        }
      }
    }
    if (!wasOffer) {
      offerIfFarAhead(peerId, tasks, answer.backlogNanos());
    }
  }

  /**
   * Only its few candidates can take a task. If they waited for their free threads, a slow node's
   * backlog would reach them all at the stage's end (journal/early-stealing.md).
   */
  private void offerIfFarAhead(int peerId, int[] queriedTasks, long peerBacklogNanos) {
    if (offeredId != 0 || layout.isSlow(selfId) || !runner.isFarAheadOf(peerBacklogNanos)) {
      return;
    }
    int[] tasks =
        Arrays.stream(queriedTasks)
            .filter(
                taskIndex -> {
                  Candidacy candidacy = candidacies.get(taskIndex);
                  return candidacy != null && candidacy.runnerId == peerId && !candidacy.hasMoved;
                })
            .toArray();
    if (tasks.length > 0) {
      offeredId = peerId;
      sendQuery(
          peerId,
          tasks,
          new Offer(
              false,
              runner.getNanosPerCost(),
              runner.getComputeNanosPerCost(),
              runner.estimateRemainingNanos()));
    }
  }

  /** A peer that answers has a working link, so the leader is not asked to check it. */
  private void checkStart(int peerId, State state) {
    long waitedNanos = nowNanos - awaitedSinceNanosById.computeIfAbsent(peerId, _ -> nowNanos);
    if (waitedNanos > scaleTimeout(state == State.ABSENT ? START_TIMEOUT : probeTimeout)
        || node.isNewlyExcluded(peerId)) {
      takeOverTasks(peerId, "it has not started for " + waitedNanos / 1_000_000 + " ms");
    }
  }

  private void suspectNode(int peerId, String reason) {
    if (!suspectedIds.contains(peerId)) {
      endpoint.getPeerHealth().recordSuspect(layout.getAddress(peerId));
    }
    takeOverTasks(peerId, reason);
  }

  private void takeOverTasks(int peerId, String reason) {
    offeredId = offeredId == peerId ? 0 : offeredId;
    if (suspectedIds.add(peerId)) {
      LOG.info("stage {} takes over the tasks of node {}: {}", artifactId, peerId, reason);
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

  Answer answerQuery(Query query) {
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
    int[] runnerIds =
        Arrays.stream(query.tasks())
            .map(
                taskIndex -> {
                  Candidacy candidacy = candidacies.get(taskIndex);
                  if (givenTask != null && givenTask == taskIndex) {
                    return query.callerId();
                  }
                  return candidacy == null ? FINISHED : candidacy.runnerId;
                })
            .toArray();
    return new Answer(State.RUNNING, runnerIds, runner.estimateRemainingNanos());
  }

  private @Nullable Integer giveTask(Query query, Offer offer) {
    IntPredicate isOffered = taskIndex -> Arrays.binarySearch(query.tasks(), taskIndex) >= 0;
    // The owner has or computes a task's inputs, and each other runner would fetch them from there.
    IntToLongFunction preparationTimeout =
        index -> {
          Candidacy candidacy = Objects.requireNonNull(candidacies.get(index));
          return !candidacy.hasMoved || candidacy.candidateIds[0] == query.callerId()
              ? 0
              : scaleTimeout(PREPARATION_TIMEOUT);
        };
    Integer taskIndex = runner.withdrawTask(isOffered, offer, preparationTimeout);
    if (taskIndex != null) {
      setRunner(taskIndex, query.callerId());
      // A query that overtook this answer would be told that this node still runs the task.
      long nextNanos = nowNanos + scaleDuration(QUERY_INTERVAL);
      nextQueryNanosById.put(query.callerId(), nextNanos);
      nextOfferNanosById.put(query.callerId(), nextNanos);
    } else if (offer.isOverdue()) {
      Duration minimum = offer.nanosPerCost() == 0 ? INITIAL_TIMEOUT.multipliedBy(2) : TIMEOUT;
      taskIndex = runner.selectOverdueTask(isOffered, offer.nanosPerCost(), scaleTimeout(minimum));
      hasGivenDuplicate |= taskIndex != null;
    }
    return taskIndex;
  }

  private void setRunner(int taskIndex, int runnerId) {
    Candidacy candidacy = Objects.requireNonNull(candidacies.get(taskIndex));
    candidacy.hasMoved |= candidacy.runnerId != runnerId;
    candidacy.runnerId = runnerId;
    if (runnerId == selfId) {
      runner.addTask(taskIndex);
    }
  }

  /** Adds the allowance for a cold or overloaded cluster. */
  private long scaleTimeout(Duration timeout) {
    return scaleDuration(timeout) + delays.getAllowanceNanos(endpoint.getTimeoutScale());
  }

  private long scaleDuration(Duration duration) {
    return duration.toNanos() * endpoint.getTimeoutScale();
  }
}
