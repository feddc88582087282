package io.deltaspan.control.term;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlTimings;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.ClockReading;
import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Supplies one term's {@link ClusterClock} with the other machines' clocks: by a survey before the
 * first commit, since a node answers probes only after its registration, and then by heartbeats.
 */
public final class ClockSynchronizer {
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int MAX_SURVEYED_MACHINES = 15;

  private final String ownMachine;
  private final ClusterClock clock;
  private final Signal changes = new Signal();
  private final Set<String> answeredAddresses = ConcurrentHashMap.newKeySet();
  private volatile boolean surveyed;
  private volatile boolean surveyEnded;

  public ClockSynchronizer(String ownMachine, ControlTimings timings) {
    this.ownMachine = ownMachine;
    clock =
        new ClusterClock(
            timings::getMillis, () -> TimeUnit.NANOSECONDS.toMillis(timings.getNanos()));
  }

  /** Does not block. */
  public void start(LeaderContext context) {
    context.catalog().findLatestTime().ifPresent(clock::setPreviousTime);
    context.catalog().findLatestPossibleTime().ifPresent(clock::setLoggedTime);
    updateMachines(context);
    context
        .tasks()
        .startTask(
            "clock-survey",
            () -> {
              try {
                surveyClocks(context);
              } finally {
                surveyed = !context.tasks().isClosed();
                surveyEnded = true;
                changes.notifyChange();
              }
            });
  }

  /** Tells the clock how many machines may be running, and when one counts as silent. */
  public void updateMachines(LeaderContext context) {
    clock.setSilenceTimeout(context.timings().probeTimeout().toMillis());
    clock.setMachineCount(
        NodeEntry.countMachines(
            context.catalog().listNodes().stream()
                .filter(node -> node.lifecycle() != NodeEntry.Lifecycle.DRAINED)
                .toList()));
  }

  public long getMonotonicMillis() {
    return clock.getMonotonicMillis();
  }

  /** See {@link ClusterClock#recordSample}. */
  public void recordSample(String machine, long wallMillis, long sentAtMillis) {
    if (!machine.equals(ownMachine)) {
      clock.recordSample(machine, wallMillis, sentAtMillis);
    }
  }

  /** Returns nothing during the survey. */
  public Optional<LeaderTimes> findTimes() {
    return surveyed ? Optional.of(clock.readTimes()) : Optional.empty();
  }

  /** Waits up to {@code timeout} for the survey. */
  LeaderTimes awaitTimes(Duration timeout) {
    awaitSurvey(timeout);
    return clock.readTimes();
  }

  /** Waits up to {@code timeout} for the survey. */
  ClusterClock.TimeBounds awaitBounds(Duration timeout) {
    awaitSurvey(timeout);
    return clock.readBounds();
  }

  private void awaitSurvey(Duration timeout) {
    changes.waitUntil(() -> surveyEnded, timeout);
    if (!surveyed) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "the leader has not read the other nodes' clocks");
    }
  }

  /**
   * Ends when half of the voters have answered, and either most machines agree with the leader or
   * no call is pending. It also ends after the probe timeout, because a quorum may be less than
   * half of the listed voters while they change. Without such a majority it also calls the log's
   * peers, because the catalog has only the old addresses after a rebuild at new ones.
   */
  private void surveyClocks(LeaderContext context) {
    List<String> voterAddresses = context.log().getVoterAddresses();
    Map<String, String> machinesByAddress = selectNodes(context, voterAddresses);
    int machineCount = Set.copyOf(machinesByAddress.values()).size();
    BooleanSupplier hasVoters =
        () ->
            2 * voterAddresses.stream().filter(answeredAddresses::contains).count()
                >= voterAddresses.size();
    BooleanSupplier hasMajority = () -> 2 * clock.countAgreeingMachines() > machineCount;
    long deadlineNanos = System.nanoTime() + context.timings().probeTimeout().toNanos();
    while (!context.tasks().isClosed() && System.nanoTime() - deadlineNanos < 0) {
      readClocks(
          context,
          NodeProtocol.READ_CLOCK,
          machinesByAddress.keySet(),
          () -> hasVoters.getAsBoolean() && hasMajority.getAsBoolean());
      if (hasVoters.getAsBoolean()) {
        break;
      }
      changes.awaitChange(changes.getVersion(), RETRY_DELAY);
    }
    if (!context.tasks().isClosed() && !hasMajority.getAsBoolean()) {
      Set<String> peerAddresses = new HashSet<>(context.log().listPeerAddresses());
      peerAddresses.removeAll(machinesByAddress.keySet());
      readClocks(context, NodeProtocol.READ_CLOCK.allowAliases(), peerAddresses, hasMajority);
    }
  }

  /** Waits until all calls have ended, {@code isSufficient} holds or the round times out. */
  private void readClocks(
      LeaderContext context,
      RpcMethod<Boolean, ClockReading> method,
      Set<String> addresses,
      BooleanSupplier isSufficient) {
    List<CompletableFuture<Void>> calls =
        addresses.stream().map(address -> readClock(context, method, address)).toList();
    changes.waitUntil(
        () -> calls.stream().allMatch(CompletableFuture::isDone) || isSufficient.getAsBoolean(),
        ROUND_TIMEOUT.multipliedBy(context.endpoint().getTimeoutScale()));
  }

  /** Returns the machines, by address, of the voters and of one node each of further machines. */
  private Map<String, String> selectNodes(LeaderContext context, List<String> voterAddresses) {
    List<NodeEntry> nodes = context.catalog().listNodes();
    Map<String, String> machinesByAddress = new HashMap<>();
    // A voter may not have registered its address yet.
    voterAddresses.forEach(address -> machinesByAddress.put(address, address));
    nodes.forEach(node -> machinesByAddress.replace(node.getAddress(), node.getMachine()));
    machinesByAddress.put(context.endpoint().getAddress(), ownMachine);
    Set<String> machines = new HashSet<>(machinesByAddress.values());
    for (NodeEntry node : nodes) {
      if (machines.size() < MAX_SURVEYED_MACHINES && machines.add(node.getMachine())) {
        machinesByAddress.putIfAbsent(node.getAddress(), node.getMachine());
      }
    }
    return machinesByAddress;
  }

  private CompletableFuture<Void> readClock(
      LeaderContext context, RpcMethod<Boolean, ClockReading> method, String address) {
    long sentAtMillis = getMonotonicMillis();
    CompletableFuture<Void> call =
        context
            .endpoint()
            .call(address, method, true, context.timings().probeTimeout())
            .thenAccept(reading -> recordReading(address, reading, sentAtMillis));
    var _ = call.whenComplete((_, _) -> changes.notifyChange());
    return call;
  }

  private void recordReading(String address, ClockReading reading, long sentAtMillis) {
    recordSample(reading.machine(), reading.wallMillis(), sentAtMillis);
    if (reading.leaderTimes() != null) {
      clock.inheritTimes(reading.leaderTimes());
    }
    answeredAddresses.add(address);
  }
}
