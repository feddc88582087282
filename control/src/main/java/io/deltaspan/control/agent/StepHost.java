package io.deltaspan.control.agent;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.SpillStore;
import io.deltaspan.control.StepDriver;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StepAssignment;
import io.deltaspan.control.model.StepResult;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.Epoch;
import io.deltaspan.control.protocol.NodeProtocol.Fence;
import io.deltaspan.control.protocol.NodeProtocol.StepOutcome;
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

/** Runs the steps that the leader assigns to this node, and aborts those that it has fenced off. */
public final class StepHost {
  /** How long a new step waits for aborted ones to release their memory and threads. */
  static final Duration ABORT_TIMEOUT = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(StepHost.class);

  private final StepDriver driver;
  private final Function<NodeProtocol.StepRequest, StepAssignment> decoder;
  private final TaskHost tasks;
  private final Map<Long, StepDriver.RunningStep> runningSteps = new ConcurrentHashMap<>();

  /** The steps that wait for their next stage, by the id of the previous one. */
  private final Map<Long, StepDriver.RunningStep> continuingSteps = new HashMap<>();

  /** The running steps that have outlasted {@link #ABORT_TIMEOUT}, as one with a stuck worker. */
  private final Set<Long> overdueIds = new HashSet<>();

  private final Signal stepEnds = new Signal();
  private volatile Fence fence = new Fence(Epoch.ZERO, List.of());

  public StepHost(
      StepDriver driver,
      Function<NodeProtocol.StepRequest, StepAssignment> decoder,
      TaskHost tasks) {
    this.tasks = tasks;
    this.decoder = decoder;
    this.driver = driver;
  }

  /** Blocks until the step has ended on this node. */
  StepOutcome runStep(NodeProtocol.StepRequest request) {
    long artifactId = request.assignment().artifactId();
    updateFence(request.fence());
    awaitAbortedSteps();
    boolean continues = false;
    try {
      StepDriver.RunningStep step = startStep(decoder.apply(request), request.continuedId());
      StepResult result = Futures.awaitResult(step.getResult());
      continues = result.continues();
      return new StepOutcome(result, null, null, false);
    } catch (RuntimeException failure) {
      DeltaspanException cause = DeltaspanException.from(failure);
      if (cause.getCode() == ErrorCode.INTERNAL) {
        LOG.error("attempt {} failed", artifactId, cause);
      }
      String peerAddress =
          cause instanceof PeerUnreachableException peer && !peer.isRelayed()
              ? peer.getPeerAddress()
              : null;
      return new StepOutcome(
          null,
          JobRecord.Failure.fromThrowable(cause),
          peerAddress,
          cause instanceof SpillStore.FileException);
    } finally {
      endStep(artifactId, continues);
    }
  }

  private void awaitAbortedSteps() {
    List<Long> awaitedIds = listAwaitedIds();
    if (!stepEnds.waitUntil(() -> listAwaitedIds().isEmpty(), ABORT_TIMEOUT)) {
      markOverdue(awaitedIds);
    }
  }

  private synchronized List<Long> listAwaitedIds() {
    return runningSteps.keySet().stream()
        .filter(id -> !fence.artifactIds().contains(id) && !overdueIds.contains(id))
        .toList();
  }

  private synchronized void markOverdue(List<Long> artifactIds) {
    artifactIds.stream().filter(runningSteps::containsKey).forEach(overdueIds::add);
    stepEnds.notifyChange();
  }

  private synchronized void endStep(long artifactId, boolean continues) {
    overdueIds.remove(artifactId);
    StepDriver.RunningStep step = runningSteps.remove(artifactId);
    if (continues && step != null) {
      continuingSteps.put(artifactId, step);
      abortContinuingSteps(fence.artifactIds());
    }
    stepEnds.notifyChange();
  }

  private void abortContinuingSteps(List<Long> keptIds) {
    continuingSteps.forEach(
        (artifactId, step) -> {
          if (!keptIds.contains(artifactId)) {
            step.abort();
          }
        });
    continuingSteps.keySet().retainAll(keptIds);
  }

  public synchronized void updateFence(Fence received) {
    if (fence.epoch().isBefore(received.epoch())) {
      applyFence(received);
    }
  }

  /** Aborts all steps, and accepts the next fence whatever its epoch. */
  synchronized void resetFence() {
    applyFence(new Fence(Epoch.ZERO, List.of()));
  }

  private void applyFence(Fence received) {
    fence = received;
    tasks.updateFence(received);
    abortContinuingSteps(received.artifactIds());
    runningSteps.forEach(
        (artifactId, step) -> {
          if (!received.artifactIds().contains(artifactId)) {
            step.abort();
          }
        });
  }

  public synchronized void abortSteps() {
    runningSteps.values().forEach(StepDriver.RunningStep::abort);
    abortContinuingSteps(List.of());
    tasks.abortStages();
  }

  Map<Long, JobRecord.Progress> getProgress() {
    Map<Long, JobRecord.Progress> progress = new HashMap<>();
    runningSteps.forEach((artifactId, step) -> progress.put(artifactId, step.getProgress()));
    return progress;
  }

  /** Returns by artifact id the positive {@link StepDriver.RunningStep#measureBlockedTime}. */
  Map<Long, Long> measureBlockedMillis() {
    Map<Long, Long> blockedMillis = new HashMap<>();
    runningSteps.forEach(
        (artifactId, step) -> blockedMillis.put(artifactId, step.measureBlockedTime().toMillis()));
    blockedMillis.values().removeIf(millis -> millis == 0);
    return blockedMillis;
  }

  private synchronized StepDriver.RunningStep startStep(
      StepAssignment assignment, long continuedId) {
    long artifactId = assignment.artifactId();
    if (!fence.artifactIds().contains(artifactId)
        || (continuedId != 0 && !continuingSteps.containsKey(continuedId))) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, "attempt " + artifactId + " was aborted");
    }
    StepDriver.RunningStep step = continuingSteps.remove(continuedId);
    if (step == null) {
      step = driver.startStep(assignment);
    } else {
      step.continueStep(assignment);
    }
    runningSteps.put(artifactId, step);
    return step;
  }
}
