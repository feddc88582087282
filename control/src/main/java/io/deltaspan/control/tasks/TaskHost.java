package io.deltaspan.control.tasks;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.TaskProtocol;
import io.deltaspan.control.protocol.TaskProtocol.Activity;
import io.deltaspan.storage.BlobId;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's task stages while they are in the leader's fence, and serves their calls. */
public final class TaskHost {
  private record Generation(NodeProtocol.Epoch epoch, CompletableFuture<RunningTaskStage> stage) {
    void close() {
      var _ = stage.thenAccept(RunningTaskStage::close);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(TaskHost.class);

  private final NodeServices services;
  private final String incarnation;
  private final StageDriver driver;
  private final Function<NodeProtocol.StageRequest, StageAssignment> decoder;
  private final ScheduledExecutorService eventThread;
  private final Map<Long, Generation> generations = new HashMap<>();
  private final Map<Long, CompletableFuture<Generation>> awaitedStarts = new HashMap<>();
  private NodeProtocol.Fence fence = new NodeProtocol.Fence(NodeProtocol.Epoch.ZERO, List.of());

  public TaskHost(
      NodeServices services,
      String incarnation,
      StageDriver driver,
      Function<NodeProtocol.StageRequest, StageAssignment> decoder) {
    this.services = services;
    this.incarnation = incarnation;
    this.driver = driver;
    this.decoder = decoder;
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("stage-events").daemon().factory());
    executor.setKeepAliveTime(2, TimeUnit.SECONDS);
    executor.allowCoreThreadTimeOut(true);
    eventThread = executor;
  }

  /** {@code fenceListener} receives the fence of each start, and passes it back to this host. */
  public void registerHandlers(Consumer<NodeProtocol.Fence> fenceListener) {
    services.endpoint().registerAsync(TaskProtocol.POLL, poll -> answerPoll(poll, fenceListener));
    services.endpoint().register(TaskProtocol.CONFIRM, this::confirmParts);
    services
        .endpoint()
        .register(
            TaskProtocol.REWRITE,
            request -> {
              getStage(request.artifactId()).rewriteParts(request);
              return true;
            });
    services.endpoint().registerAsync(TaskStealer.QUERY, this::answerQuery);
    Function<StagePeers.Request, CompletableFuture<byte[]>> callHandler =
        call ->
            awaitStage(call.artifactId()).thenCompose(stage -> stage.handleRequest(call.content()));
    services.endpoint().registerAsync(StagePeers.CALL, callHandler);
    services.endpoint().registerAsync(StagePeers.BULK_CALL, callHandler);
  }

  /** Ends the stages that are not in {@code newest}, which is the newest fence seen. */
  public synchronized void updateFence(NodeProtocol.Fence newest) {
    fence = newest;
    generations.forEach(
        (artifactId, generation) -> {
          if (!newest.artifactIds().contains(artifactId)) {
            generation.close();
          }
        });
    generations.keySet().retainAll(newest.artifactIds());
  }

  public synchronized void abortStages() {
    generations.values().forEach(Generation::close);
    generations.clear();
  }

  private CompletableFuture<TaskProtocol.Report> answerPoll(
      TaskProtocol.Poll poll, Consumer<NodeProtocol.Fence> fenceListener) {
    long artifactId = poll.artifactId();
    if (poll.start() != null) {
      fenceListener.accept(poll.start().step().fence());
      startGeneration(artifactId, poll.start());
    }
    Generation generation = findGeneration(artifactId);
    CompletableFuture<Boolean> change =
        generation == null
            ? new CompletableFuture<>()
            : generation
                .stage()
                .thenCompose(stage -> stage.awaitChange(poll.seenVersion()))
                .exceptionallyCompose(_ -> awaitFirstReport(poll));
    return change
        .completeOnTimeout(false, poll.waitMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(_ -> createReport(artifactId));
  }

  /** A generation that could not start has one change, its failure. */
  private static CompletableFuture<Boolean> awaitFirstReport(TaskProtocol.Poll poll) {
    return poll.seenVersion() < 1
        ? CompletableFuture.completedFuture(true)
        : new CompletableFuture<>();
  }

  private CompletableFuture<TaskProtocol.Report> createReport(long artifactId) {
    Generation generation = findGeneration(artifactId);
    if (generation == null || !generation.stage().isDone()) {
      Activity activity = generation == null ? Activity.ABSENT : Activity.BUSY;
      return CompletableFuture.completedFuture(
          new TaskProtocol.Report(0, activity, 0, List.of(), new int[0], null));
    }
    return generation
        .stage()
        .thenCompose(RunningTaskStage::createReport)
        .exceptionally(
            failure ->
                new TaskProtocol.Report(
                    1,
                    Activity.FAILED,
                    0,
                    List.of(),
                    new int[0],
                    JobRecord.Failure.fromThrowable(failure)));
  }

  private void startGeneration(long artifactId, TaskProtocol.Start start) {
    Generation started = new Generation(start.step().fence().epoch(), new CompletableFuture<>());
    CompletableFuture<Generation> awaited;
    synchronized (this) {
      Generation previous = generations.get(artifactId);
      if (!fence.artifactIds().contains(artifactId)
          || (previous != null && !previous.epoch().isBefore(started.epoch()))) {
        return;
      }
      if (previous != null) {
        previous.close();
      }
      generations.put(artifactId, started);
      awaited = awaitedStarts.remove(artifactId);
    }
    if (awaited != null) {
      awaited.complete(started);
    }
    var _ = started.stage().completeAsync(() -> createStage(start), Thread::startVirtualThread);
  }

  private RunningTaskStage createStage(TaskProtocol.Start start) {
    try {
      StageAssignment assignment = decoder.apply(start.step());
      return new RunningTaskStage(
          services,
          eventThread,
          assignment,
          start.step().fence().epoch(),
          new IntOpenHashSet(start.finishedParts()),
          driver.openTasks(assignment));
    } catch (RuntimeException | Error failure) {
      DeltaspanException cause = DeltaspanException.from(failure);
      LOG.warn("cannot start a stage: {}", cause.getMessage(), cause.getCause());
      throw cause;
    }
  }

  private TaskProtocol.Confirmation confirmParts(TaskProtocol.Confirm request) {
    if (!request.incarnation().equals(incarnation)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "this process is " + incarnation + ", not " + request.incarnation());
    }
    for (int part : request.heldParts()) {
      BlobId id = BlobId.forPart(request.artifactId(), part);
      if (!services.store().containsBlob(id)) {
        throw new DeltaspanException(ErrorCode.DATA_LOST, "this node has no copy of " + id);
      }
    }
    return request.writtenParts().length == 0 && findStage(request.artifactId()) == null
        ? new TaskProtocol.Confirmation(null, null)
        : getStage(request.artifactId()).confirmParts(request.writtenParts());
  }

  /** Does not wait for the stage to start, which the caller could not tell from a pause. */
  private CompletableFuture<TaskStealer.Answer> answerQuery(TaskStealer.Query query) {
    Generation generation = findGeneration(query.artifactId());
    if (generation == null || generation.epoch().isBefore(query.generation())) {
      return CompletableFuture.completedFuture(TaskStealer.Answer.ABSENT);
    }
    return generation.stage().isDone()
        ? generation.stage().thenCompose(stage -> stage.answerQuery(query))
        : CompletableFuture.completedFuture(TaskStealer.Answer.STARTING);
  }

  /** A peer may have received its start before this node. */
  private synchronized CompletableFuture<RunningTaskStage> awaitStage(long artifactId) {
    Generation generation = generations.get(artifactId);
    if (generation != null) {
      return generation.stage();
    }
    awaitedStarts.values().removeIf(CompletableFuture::isDone);
    return awaitedStarts
        .computeIfAbsent(
            artifactId,
            _ ->
                new CompletableFuture<Generation>()
                    .orTimeout(
                        TaskStealer.START_TIMEOUT.toNanos() * services.endpoint().getTimeoutScale(),
                        TimeUnit.NANOSECONDS))
        .thenCompose(Generation::stage);
  }

  private synchronized @Nullable Generation findGeneration(long artifactId) {
    return generations.get(artifactId);
  }

  private @Nullable RunningTaskStage findStage(long artifactId) {
    Generation generation = findGeneration(artifactId);
    return generation != null && generation.stage().state() == Future.State.SUCCESS
        ? generation.stage().resultNow()
        : null;
  }

  private RunningTaskStage getStage(long artifactId) {
    RunningTaskStage stage = findStage(artifactId);
    if (stage == null) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "this node does not run stage " + artifactId);
    }
    return stage;
  }
}
