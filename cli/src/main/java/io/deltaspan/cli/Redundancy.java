package io.deltaspan.cli;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.cli.launcher.Polling;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Decides from a cluster's status whether it can lose as many machines as it promises. */
public final class Redundancy {
  /** The leader may need 4 s to notice a node that stopped just before the wait. */
  private static final Duration STABLE_PERIOD = Duration.ofSeconds(5);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private Redundancy() {}

  /** Returns what is missing, if anything. */
  public static Optional<String> findDeficit(ClusterStatus status) {
    if (status.lostCount() > 0) {
      return Optional.of("parts have no copy left on a machine that is up");
    }
    int expectedVoterCount = 2 * status.replicaCount() - 1;
    long voterCount =
        status.nodes().stream().filter(node -> node.voter() && node.state().equals("up")).count();
    if (voterCount < expectedVoterCount) {
      long excludedCount =
          status.nodes().stream()
              .filter(node -> node.voter() && node.state().equals("excluded"))
              .count();
      return Optional.of(
          "%d of %d voters are up".formatted(voterCount, expectedVoterCount)
              + (excludedCount == 0
                  ? ""
                  : ", and %d excluded for a full disk, a failed link or slowness"
                      .formatted(excludedCount)));
    }
    if (status.uncountedNodeCount() > 0) {
      return Optional.of("the leader is still counting the copies");
    }
    if (status.underReplicatedCount() > 0) {
      return Optional.of("parts are under-replicated");
    }
    if (status.misplacedCount() > 0) {
      return Optional.of("parts have two copies in one zone");
    }
    return status.nodes().stream()
        .filter(ClusterStatus.Node::draining)
        .map(node -> "node " + node.id() + " is draining")
        .findFirst()
        .or(() -> Optional.ofNullable(status.writeRefusal()))
        .or(
            () ->
                status.pendingAuditCount() > 0
                    ? Optional.of("audit events are under-replicated")
                    : Optional.empty());
  }

  /** Returns what keeps {@code machine} from serving with all its nodes, if anything. */
  static Optional<String> findMachineDeficit(ClusterStatus status, String machine) {
    List<ClusterStatus.Node> nodes =
        status.nodes().stream()
            .filter(node -> node.machine().equals(machine) && !node.state().equals("drained"))
            .toList();
    return nodes.isEmpty()
        ? Optional.of("machine '%s' has no node in the cluster".formatted(machine))
        : nodes.stream()
            .filter(node -> !node.state().equals("up"))
            .map(
                node -> "node %d of machine '%s' is %s".formatted(node.id(), machine, node.state()))
            .findFirst();
  }

  /**
   * Returns the status once it has had no deficit for {@link #STABLE_PERIOD}, and reports each new
   * deficit. An unreachable cluster counts as one, since its nodes may still be starting. Fails on
   * a deficit after {@code timeout}.
   *
   * @param machines must be up too, although the cluster restores its redundancy without them
   */
  static ClusterStatus waitUntilFull(
      Supplier<ClusterStatus> statusSupplier,
      List<String> machines,
      Duration timeout,
      Consumer<String> listener) {
    long startNanos = System.nanoTime();
    long deficitNanos = startNanos;
    String reportedDeficit = "";
    for (; ; Polling.sleepFor(POLL_INTERVAL)) {
      String deficit;
      try {
        ClusterStatus status = statusSupplier.get();
        deficit =
            machines.stream()
                .flatMap(machine -> findMachineDeficit(status, machine).stream())
                .findFirst()
                .or(() -> findDeficit(status))
                .orElse(null);
        if (deficit == null) {
          if (hasElapsed(deficitNanos, STABLE_PERIOD)) {
            return status;
          }
          continue;
        }
      } catch (DeltaspanException failure) {
        if (failure.getCode() != ErrorCode.UNAVAILABLE || hasElapsed(startNanos, timeout)) {
          throw failure;
        }
        deficit = "the cluster is unreachable";
      }
      if (hasElapsed(startNanos, timeout)) {
        throw new DeltaspanException(
            ErrorCode.INTERNAL,
            "%s after %d s: %s"
                .formatted(
                    machines.isEmpty() ? "redundancy is not full" : "the cluster is not ready",
                    timeout.toSeconds(),
                    deficit));
      }
      if (!deficit.equals(reportedDeficit)) {
        listener.accept("waiting: " + deficit);
      }
      reportedDeficit = deficit;
      deficitNanos = System.nanoTime();
    }
  }

  private static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos >= duration.toNanos();
  }
}
