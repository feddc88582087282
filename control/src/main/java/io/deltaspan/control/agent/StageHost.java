package io.deltaspan.control.agent;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.SpillStore;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.Epoch;
import io.deltaspan.control.protocol.NodeProtocol.Fence;
import io.deltaspan.control.protocol.NodeProtocol.StageOutcome;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.tasks.TaskHost;
import io.deltaspan.transport.PeerUnreachableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the stages that the leader assigns to this node, and aborts those that it has fenced off.
 */
public final class StageHost {
  /** How long a new stage waits for aborted ones to release their memory and threads. */
  static final Duration ABORT_TIMEOUT = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(StageHost.class);

  private final StageDriver driver;
  private final Function<NodeProtocol.StageRequest, StageAssignment> decoder;
  private final TaskHost tasks;
  private final Map<Long, StageDriver.RunningStage> runningStages = new ConcurrentHashMap<>();

  /**
   * The runs whose workers have passed a checkpoint and wait for the next stage, by the
   * checkpoint's artifact id.
   */
  private final Map<Long, StageDriver.RunningStage> continuingStages = new HashMap<>();

  /** The running stages that have outlasted {@link #ABORT_TIMEOUT}, as one with a stuck worker. */
  private final Set<Long> overdueIds = new HashSet<>();

  private final Signal stepEnds = new Signal();
  private volatile Fence fence = new Fence(Epoch.ZERO, List.of());

  public StageHost(
      StageDriver driver,
      Function<NodeProtocol.StageRequest, StageAssignment> decoder,
      TaskHost tasks) {
    this.tasks = tasks;
    this.decoder = decoder;
    this.driver = driver;
  }

  /** Blocks until the stage has ended on this node. */
  StageOutcome runStep(NodeProtocol.StageRequest request) {
    long artifactId = request.assignment().artifactId();
    updateFence(request.fence());
    awaitAbortedStages();
    boolean continues = false;
    try {
      StageDriver.RunningStage step = startStage(decoder.apply(request), request.continuedId());
      StageResult result = Futures.awaitResult(step.getResult());
      continues = result.continues();
      return new StageOutcome(result, null, null, false);
    } catch (RuntimeException failure) {
      DeltaspanException cause = DeltaspanException.from(failure);
      if (cause.getCode() == ErrorCode.INTERNAL) {
        LOG.error("attempt {} failed", artifactId, cause);
      }
      String peerAddress =
          cause instanceof PeerUnreachableException peer && !peer.isRelayed()
              ? peer.getPeerAddress()
              : null;
      return new StageOutcome(
          null,
          JobRecord.Failure.fromThrowable(cause),
          peerAddress,
          cause instanceof SpillStore.FileException);
    } finally {
      endStep(artifactId, continues);
    }
  }

  private void awaitAbortedStages() {
    List<Long> awaitedIds = listAwaitedIds();
    if (!stepEnds.waitUntil(() -> listAwaitedIds().isEmpty(), ABORT_TIMEOUT)) {
      markOverdue(awaitedIds);
    }
  }

  private synchronized List<Long> listAwaitedIds() {
    return runningStages.keySet().stream()
        .filter(id -> !fence.artifactIds().contains(id) && !overdueIds.contains(id))
        .toList();
  }

  private synchronized void markOverdue(List<Long> artifactIds) {
    artifactIds.stream().filter(runningStages::containsKey).forEach(overdueIds::add);
    stepEnds.notifyChange();
  }

  private synchronized void endStep(long artifactId, boolean continues) {
    overdueIds.remove(artifactId);
    StageDriver.RunningStage step = runningStages.remove(artifactId);
    if (continues && step != null) {
      continuingStages.put(artifactId, step);
      abortContinuingStages(fence.artifactIds());
    }
    stepEnds.notifyChange();
  }

  private void abortContinuingStages(List<Long> keptIds) {
    continuingStages.forEach(
        (artifactId, step) -> {
          if (!keptIds.contains(artifactId)) {
            step.abort();
          }
        });
    continuingStages.keySet().retainAll(keptIds);
  }

  public synchronized void updateFence(Fence received) {
    if (fence.epoch().isBefore(received.epoch())) {
      applyFence(received);
    }
  }

  /** Aborts all stages, and accepts the next fence whatever its epoch. */
  synchronized void resetFence() {
    applyFence(new Fence(Epoch.ZERO, List.of()));
  }

  private void applyFence(Fence received) {
    fence = received;
    tasks.updateFence(received);
    abortContinuingStages(received.artifactIds());
    runningStages.forEach(
        (artifactId, step) -> {
          if (!received.artifactIds().contains(artifactId)) {
            step.abort();
          }
        });
  }

  public synchronized void abortStages() {
    runningStages.values().forEach(StageDriver.RunningStage::abort);
    abortContinuingStages(List.of());
    tasks.abortStages();
  }

  Map<Long, JobRecord.Progress> getProgress() {
    Map<Long, JobRecord.Progress> progress = new HashMap<>();
    runningStages.forEach((artifactId, step) -> progress.put(artifactId, step.getProgress()));
    return progress;
  }

  /** Returns by artifact id the positive {@link StageDriver.RunningStage#measureBlockedTime}. */
  Map<Long, Long> measureBlockedMillis() {
    Map<Long, Long> blockedMillis = new HashMap<>();
    runningStages.forEach(
        (artifactId, step) -> blockedMillis.put(artifactId, step.measureBlockedTime().toMillis()));
    blockedMillis.values().removeIf(millis -> millis == 0);
    return blockedMillis;
  }

  private synchronized StageDriver.RunningStage startStage(
      StageAssignment assignment, long continuedId) {
    long artifactId = assignment.artifactId();
    if (!fence.artifactIds().contains(artifactId)
        || (continuedId != 0 && !continuingStages.containsKey(continuedId))) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, "attempt " + artifactId + " was aborted");
    }
    StageDriver.RunningStage step = continuingStages.remove(continuedId);
    if (step == null) {
      step = driver.startStage(assignment);
    } else {
      step.continueStage(assignment);
    }
    runningStages.put(artifactId, step);
    return step;
  }
}
