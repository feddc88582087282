package io.deltaspan.cli.launcher;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Waits until the current processes of a cluster's first nodes have joined and it accepts work. */
final class ClusterReadiness {
  private final DeltaspanClient client;
  private final List<LocalNode> firstNodes;
  private Optional<String> blocker = Optional.empty();

  ClusterReadiness(Path clientConfigFile, List<LocalNode> firstNodes) {
    this.client = new DeltaspanClient(ClientConfig.read(clientConfigFile), Duration.ofSeconds(1));
    this.firstNodes = firstNodes;
  }

  /** Returns whether the cluster became ready within {@code timeout}. */
  boolean waitUntilReady(Duration timeout) {
    return Polling.waitUntil(
        timeout,
        () -> {
          blocker = findBlocker();
          return blocker.isEmpty();
        });
  }

  void requireReady(Duration timeout) {
    if (!waitUntilReady(timeout)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "the cluster is not ready after %d s: %s; %s"
              .formatted(
                  timeout.toSeconds(), blocker.orElseThrow(), firstNodes.getFirst().describeLog()));
    }
  }

  /** Returns why the cluster is not ready; throws if one of the nodes has exited. */
  private Optional<String> findBlocker() {
    Map<LocalNode, Long> pids =
        firstNodes.stream().collect(Collectors.toMap(node -> node, ClusterReadiness::requirePid));
    ClusterStatus status;
    try {
      status = client.getClusterStatus();
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        throw failure;
      }
      return Optional.of(failure.getMessage());
    }
    Set<Long> joinedPids =
        status.nodes().stream()
            .filter(node -> !node.state().equals("down"))
            .map(ClusterStatus.Node::pid)
            .collect(Collectors.toSet());
    return firstNodes.stream()
        .filter(node -> !joinedPids.contains(pids.get(node)))
        .map(node -> "node-" + node.getIndex() + " has not joined")
        .findFirst()
        .or(() -> Optional.ofNullable(status.writeRefusal()));
  }

  private static long requirePid(LocalNode node) {
    return node.findPid()
        .orElseThrow(
            () ->
                new DeltaspanException(
                    ErrorCode.INTERNAL,
                    "node-" + node.getIndex() + " has exited; " + node.describeLog()));
  }
}
