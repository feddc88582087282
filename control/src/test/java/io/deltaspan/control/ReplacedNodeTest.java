package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.control.ControlCluster.getAddress;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.common.Json;
import io.deltaspan.consensus.LogPosition;
import io.deltaspan.consensus.ReplicatedLog;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedNodeTest {
  @Test
  void replacedProcessTakesItsAddressBackOnlyAfterARestart(@TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS)) {
      Command.RegisterNode first;
      int nodeId;
      try (RpcEndpoint process = startProcess(cluster)) {
        first = createCommand(process, "old-disk");
        nodeId = registerNode(process, first);
      }
      try (RpcEndpoint process = startProcess(cluster)) {
        assertThat(registerNode(process, createCommand(process, "new-disk"))).isNotEqualTo(nodeId);
        assertThatThrownBy(() -> registerNode(process, first))
            .hasMessageContaining("another node has replaced this one");
      }
      try (RpcEndpoint process = startProcess(cluster)) {
        assertThatThrownBy(() -> registerNode(process, first))
            .as("after the successor has stopped")
            .hasMessageContaining("another node has replaced this one");
        assertThat(registerNode(process, createCommand(process, "old-disk"))).isEqualTo(nodeId);
      }
    }
  }

  /** Otherwise it would accept its successor's messages from nodes with outdated DNS answers. */
  @Test
  void restartedProcessIsToldToStopWhileItsSuccessorResponds(@TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
        RpcEndpoint caller = cluster.network.openEndpoint(getAddress(6))) {
      Command.RegisterNode restarted = createCommand(getAddress(5), "old-disk", "restarted");
      try (RpcEndpoint process = startProcess(cluster)) {
        registerNode(process, createCommand(process, "old-disk"));
      }
      try (RpcEndpoint process = startProcess(cluster)) {
        registerNode(process, createCommand(process, "new-disk"));
        assertThatThrownBy(() -> registerNode(caller, restarted))
            .hasMessageContaining(LeaderProtocol.REPLACED_REASON);
      }
      assertThatThrownBy(() -> registerNode(caller, restarted))
          .as("after the successor has stopped")
          .hasMessageNotContaining(LeaderProtocol.REPLACED_REASON);
    }
  }

  @Test
  void replacedDiskReturnsOnceItsSuccessorHasStopped(@TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS)) {
      RpcEndpoint successor = startProcess(cluster, 6);
      int nodeId;
      try (RpcEndpoint process = startProcess(cluster)) {
        nodeId = registerNode(process, createCommand(process, "old-disk"));
      }
      cluster.network.redirectCalls(getAddress(5), NodeProtocol.FIND_LEADER, getAddress(6));
      registerNode(successor, createCommand(getAddress(5), "new-disk", successor.getIncarnation()));
      cluster.network.clearRedirections();
      try (RpcEndpoint process = startProcess(cluster)) {
        cluster.network.pinConnection(getAddress(5), getAddress(6));
        assertThatThrownBy(() -> registerNode(process, createCommand(process, "old-disk")))
            .as("while the successor responds on the established connection")
            .hasMessageContaining(LeaderProtocol.REPLACED_REASON);
        successor.close();
        assertThat(registerNode(process, createCommand(process, "old-disk"))).isEqualTo(nodeId);
      }
    }
  }

  /** The successor gets no probes then, and searches for the leader. */
  @Test
  void keepsTheSuccessorWhileTheLeaderHasAnOutdatedDnsAnswer(@TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
        RpcEndpoint restarted = startProcess(cluster, 6)) {
      try (RpcEndpoint process = startProcess(cluster)) {
        registerNode(process, createCommand(process, "old-disk"));
      }
      try (RpcEndpoint successor = startProcess(cluster)) {
        registerNode(successor, createCommand(successor, "new-disk"));
        cluster.network.redirectCalls(getAddress(5), NodeProtocol.FIND_LEADER, getAddress(6));
        Command.RegisterNode command =
            createCommand(getAddress(5), "old-disk", restarted.getIncarnation());
        NodeProtocol.LeaderQuery query =
            new NodeProtocol.LeaderQuery(
                new ReplicatedLog.Contact(
                    getAddress(5), successor.getIncarnation(), 0, new LogPosition(0, 0, 0)));
        CompletableFuture<Throwable> refusal =
            CompletableFuture.supplyAsync(
                () -> catchThrowable(() -> registerNode(restarted, command)));
        waitUntil(
            "the registration ends",
            () -> {
              successor
                  .call(getAddress(0), NodeProtocol.FIND_LEADER, query, ControlCluster.TIMEOUT)
                  .join();
              return refusal.isDone();
            });
        assertThat(refusal.join()).hasMessageContaining(LeaderProtocol.REPLACED_REASON);
      }
    }
  }

  /** The caller has a wrong --advertise, or is a replaced machine after a reboot, or has ended. */
  @Test
  void processThatTheAddressDoesNotReachReplacesNoNode(@TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
        RpcEndpoint caller = cluster.network.openEndpoint(getAddress(6))) {
      Command.RegisterNode command = createCommand(getAddress(5), "other-disk", "other");
      Command.RegisterNode owner;
      int nodeId;
      try (RpcEndpoint process = startProcess(cluster)) {
        owner = createCommand(process, "disk");
        nodeId = registerNode(process, owner);
        assertThatThrownBy(() -> registerNode(caller, command))
            .hasMessageContaining("does not reach the process");
      }
      assertThatThrownBy(() -> registerNode(caller, command))
          .as("while the owner does not respond")
          .hasMessageContaining("does not reach the process");
      assertThat(registerNode(caller, owner)).isEqualTo(nodeId);
    }
  }

  @Test
  void resumedProcessDoesNotDisplaceItsCopyAtTheSameAddress(@TempDir Path directory)
      throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 2, 0, TIMINGS);
        RpcEndpoint endpoint = cluster.network.openEndpoint(getAddress(5))) {
      String diskId =
          readDiskId(
              cluster.getControlPlane().getClusterView().nodes().stream()
                  .filter(node -> node.node().address().equals(getAddress(1)))
                  .findFirst()
                  .orElseThrow());
      Command.RegisterNode command = createCommand(getAddress(1), diskId, "resumed");
      assertThatThrownBy(() -> registerNode(endpoint, command))
          .hasMessageContaining(LeaderProtocol.COPY_REASON);
    }
  }

  @Test
  void copyOfAReplacedDiskIsRefusedAtAnotherAddress(@TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
        RpcEndpoint copy = startProcess(cluster, 6)) {
      for (String diskId : List.of("old-disk", "new-disk")) {
        try (RpcEndpoint process = startProcess(cluster)) {
          registerNode(process, createCommand(process, diskId));
        }
      }
      assertThatThrownBy(() -> registerNode(copy, createCommand(copy, "old-disk")))
          .hasMessageContaining(LeaderProtocol.COPY_REASON);
    }
  }

  private static String readDiskId(NodeRecord node) throws IOException {
    return Json.MAPPER
        .readTree(Path.of(node.dataDirectory(), "node.json").toFile())
        .findValue("disk_id")
        .asText();
  }

  private static RpcEndpoint startProcess(ControlCluster cluster) {
    return startProcess(cluster, 5);
  }

  private static RpcEndpoint startProcess(ControlCluster cluster, int index) {
    RpcEndpoint endpoint = cluster.network.openEndpoint(getAddress(index));
    endpoint.register(
        NodeProtocol.FIND_LEADER, _ -> NodeProtocol.LeaderHint.create(null, List.of()));
    return endpoint;
  }

  private static int registerNode(RpcEndpoint endpoint, Command.RegisterNode command) {
    return endpoint
        .call(
            getAddress(0),
            LeaderProtocol.REGISTER_NODE,
            new LeaderProtocol.RegistrationRequest(command, null, List.of()),
            ControlCluster.TIMEOUT)
        .join()
        .requireEnrollment()
        .nodeId();
  }

  private static Command.RegisterNode createCommand(RpcEndpoint process, String diskId) {
    return createCommand(process.getAddress(), diskId, process.getIncarnation());
  }

  private static Command.RegisterNode createCommand(
      String address, String diskId, String incarnation) {
    NodeEntry.Registration registration =
        new NodeEntry.Registration(
            diskId, incarnation, "machine", null, address, address, 1, 1, 1 << 30, 0, 1, diskId);
    return new Command.RegisterNode(registration, null, 0);
  }
}
