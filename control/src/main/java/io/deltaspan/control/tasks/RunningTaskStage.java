package io.deltaspan.control.tasks;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.TaskProtocol;
import io.deltaspan.control.protocol.TaskProtocol.Activity;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.storage.PlacementTable;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One generation of a task stage on one node. Its state changes only on the node's event thread.
 * After a failure it runs no more tasks, so that its peers take them over, but still confirms its
 * parts and, unless its heap was exhausted, serves shared values.
 */
final class RunningTaskStage {
  private static final Logger LOG = LoggerFactory.getLogger(RunningTaskStage.class);

  private final long artifactId;
  private final ScheduledExecutorService eventThread;
  private final StagePeers node;
  private final TaskSet taskSet;
  private final IntSet outputParts;
  private final StagePartWriter output;
  private final TaskRunner runner;
  private final TaskStealer stealer;
  private final BitSet ownTasks = new BitSet();
  private final List<CompletableFuture<Boolean>> changeWaiters = new ArrayList<>();
  private final Future<?> timer;
  private final Runnable endPriority;
  private final Runnable resumeIdleWork;
  private int rewriteCount;

  /** Counts the events that the leader needs to know of. */
  private long version;

  /** The latest version that ends a waiting poll. */
  private long announcedVersion;

  private @Nullable DeltaspanException failure;

  /** Blocks while it creates the tasks, and then starts them. */
  RunningTaskStage(
      NodeServices services,
      ScheduledExecutorService eventThread,
      StageAssignment assignment,
      NodeProtocol.Epoch generation,
      IntSet finishedParts,
      TaskProgram program) {
    this.eventThread = eventThread;
    artifactId = assignment.artifactId();
    int selfId = assignment.getParticipant(services.endpoint().getAddress()).node().id();
    StageLayout layout = new StageLayout(assignment);
    TaskExecutor.Queue queue =
        services.executor().createStageQueue(assignment.job().request().priority());
    node = new StagePeers(services, artifactId, selfId, layout, queue);
    long startNanos = System.nanoTime();
    taskSet = program.createTasks(node);
    if (taskSet.isBackground()) {
      queue.moveToBackground();
    }
    List<TaskSet.Task> tasks = taskSet.listTasks();
    outputParts = collectParts(tasks);
    output = new StagePartWriter(services, assignment, taskSet);
    Executor events = this::postEvent;
    runner = new TaskRunner(taskSet, tasks, node, output, events, this::finishTask);
    stealer = new TaskStealer(services, artifactId, generation, node, layout, runner, events);
    int[] unfinishedTasks =
        IntStream.range(0, tasks.size())
            .filter(
                task ->
                    !Arrays.stream(tasks.get(task).outputParts()).allMatch(finishedParts::contains))
            .toArray();
    int[] ownerIds =
        layout.assignOwners(Arrays.stream(unfinishedTasks).mapToObj(tasks::get).toList());
    for (int index = 0; index < ownerIds.length; index++) {
      TaskSet.Task task = tasks.get(unfinishedTasks[index]);
      ownTasks.set(unfinishedTasks[index], ownerIds[index] == selfId);
      if (ownerIds[index] == selfId
          || PlacementTable.containsNode(layout.listHomeIds(task), selfId)) {
        stealer.addTask(unfinishedTasks[index], task, ownerIds[index]);
      }
    }
    taskSet.startStage(ownTasks.stream().toArray());
    node.recordPhase("start", startNanos);
    long periodNanos =
        TaskStealer.QUERY_INTERVAL.toNanos() / 2 * services.endpoint().getTimeoutScale();
    timer =
        eventThread.scheduleWithFixedDelay(
            () -> handleEvent(runner::cancelDuplicates), 0, periodNanos, TimeUnit.NANOSECONDS);
    endPriority =
        services.executor().getPriorityGate().registerStage(assignment.job().request().priority());
    resumeIdleWork =
        taskSet.allowsIdleWork() ? () -> {} : services.executor().getIdleExecutor().pauseWork();
  }

  private static IntSet collectParts(List<TaskSet.Task> tasks) {
    IntSet parts = new IntOpenHashSet();
    for (TaskSet.Task task : tasks) {
      for (int part : task.outputParts()) {
        if (!parts.add(part)) {
          throw new IllegalStateException("the tasks write part " + part + " twice");
        }
      }
    }
    if (parts.isEmpty()) {
      throw new IllegalStateException("the tasks write no part");
    }
    return parts;
  }

  /** Completes once a report of another version than {@code seenVersion} is due. */
  CompletableFuture<Boolean> awaitChange(long seenVersion) {
    CompletableFuture<Boolean> change = new CompletableFuture<>();
    eventThread.execute(
        () -> {
          changeWaiters.removeIf(Future::isDone);
          if (announcedVersion > seenVersion) {
            change.complete(true);
          } else {
            changeWaiters.add(change);
          }
        });
    return change;
  }

  CompletableFuture<TaskProtocol.Report> createReport() {
    return CompletableFuture.supplyAsync(
        () ->
            new TaskProtocol.Report(
                version,
                getActivity(),
                outputParts.size(),
                output.listPlacements(),
                output.streamHeldParts().filter(outputParts::contains).toArray(),
                failure == null ? null : JobRecord.Failure.fromThrowable(failure)),
        eventThread);
  }

  private Activity getActivity() {
    if (failure != null) {
      return Activity.FAILED;
    }
    return rewriteCount > 0 || stealer.hasUnfinishedTask() ? Activity.BUSY : Activity.IDLE;
  }

  CompletableFuture<TaskStealer.Answer> answerQuery(TaskStealer.Query query) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (failure != null) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, failure.getMessage());
          }
          TaskStealer.Answer answer = stealer.answerQuery(query);
          handleEvent(() -> {});
          return answer;
        },
        eventThread);
  }

  CompletableFuture<byte[]> handleRequest(byte[] request) {
    return taskSet.handleRequest(request);
  }

  void rewriteParts(TaskProtocol.Rewrite request) {
    postEvent(
        () -> {
          rewriteCount++;
          CompletableFuture<?> writes =
              CompletableFuture.completedFuture(request)
                  .thenComposeAsync(
                      _ -> output.rewriteParts(request.holderIdsByPart(), request.avoidedIds()),
                      Thread::startVirtualThread);
          var _ = writes.whenComplete((_, cause) -> postEvent(() -> finishRewrite(cause)));
        });
  }

  private void finishRewrite(@Nullable Throwable cause) {
    if (cause != null) {
      throw DeltaspanException.from(cause);
    }
    rewriteCount--;
    version++;
    announceVersion();
  }

  TaskProtocol.Confirmation confirmParts(int[] writtenParts) {
    return new TaskProtocol.Confirmation(
        writtenParts.length == 0 ? null : output.addTotals(writtenParts),
        node.getCounters(taskSet.countWork(), taskSet.countRelaxations()));
  }

  /** Does not block. */
  void close() {
    timer.cancel(false);
    endPriority.run();
    resumeIdleWork.run();
    eventThread.execute(
        () -> {
          stopTasks(new DeltaspanException(ErrorCode.UNAVAILABLE, "the stage has ended"));
          releaseValues();
        });
  }

  private void releaseValues() {
    node.close();
    taskSet.close();
  }

  private void finishTask(int taskIndex) {
    stealer.finishTask(taskIndex);
    version++;
  }

  private void postEvent(Runnable event) {
    eventThread.execute(() -> handleEvent(event));
  }

  private void handleEvent(Runnable event) {
    if (failure != null) {
      return;
    }
    try {
      node.checkNotExcluded();
      event.run();
      runner.startTasks();
      stealer.sendQueries(output::holdsParts);
      runner.startTasks();
      // The leader hears of a node once, unless the node has taken tasks or is holding them up.
      if (stealer.hasGivenDuplicate() || !runner.hasTask(ownTasks::get)) {
        announceVersion();
      }
    } catch (RuntimeException | Error error) {
      // With a full heap, the node may not be able to receive the end of the stage.
      if (DeltaspanException.isOutOfMemory(error)
          || DeltaspanException.isOutOfMemory(DeltaspanException.from(error).getCause())) {
        releaseValues();
      }
      DeltaspanException cause = DeltaspanException.from(error);
      LOG.warn("stage {} failed: {}", artifactId, cause.getMessage(), cause.getCause());
      stopTasks(cause);
    }
  }

  private void stopTasks(DeltaspanException cause) {
    if (failure == null) {
      failure = cause;
      version++;
      announceVersion();
      output.abortWrites(cause);
      runner.cancelTasks();
    }
  }

  private void announceVersion() {
    if (announcedVersion < version) {
      announcedVersion = version;
      changeWaiters.forEach(waiter -> waiter.complete(true));
      changeWaiters.clear();
    }
  }
}
