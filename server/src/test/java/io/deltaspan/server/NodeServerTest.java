package io.deltaspan.server;

import static io.deltaspan.server.TestNodes.findPortPair;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.ClusterRequest;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.transport.HostAndPort;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NodeServerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final List<String> FORWARDED_METHODS =
      List.of(
          NodeProtocol.PROBE.name(),
          NodeProtocol.URGENT_PROBE.name(),
          NodeProtocol.LIST_COPIES.name(),
          "consensus.survey",
          "consensus.join",
          "consensus.verify",
          "consensus.raft");

  @TempDir Path directory;
  private int faultTolerance;
  private final ClusterCredentials credentials = ClusterCredentials.generate();

  /** With a fault tolerance of 1, the replaced node is a voter. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replacedNodeStopsServingWithoutAnExit(int tolerance) throws Exception {
    faultTolerance = tolerance;
    RpcMethod<byte[], byte[]> writeBlob = RpcMethod.forBytes("blob.write").allowAliases();
    int leaderPort = findPortPair(11_900);
    String leader = "127.0.0.1:" + leaderPort;
    String address = "127.0.0.1:" + findPortPair(leaderPort + 2);
    String third = "127.0.0.1:" + findPortPair(HostAndPort.parse(address).port() + 2);
    NodeServer.formatCluster(directory.resolve("leader"));
    // The worker's advertised address reaches its replacement, which forwards the calls.
    try (NodeServer _ = startServer("leader", leader, leader, leader);
        NodeServer _ = startServer("third", third, third, leader);
        NettyEndpoint peer =
            NettyEndpoint.start("127.0.0.1:0", "127.0.0.1:0", credentials, false, 1, 1);
        NodeServer server = startServer("worker", address, peer.getAddress(), leader)) {
      peer.register(NodeProtocol.FIND_LEADER, _ -> NodeProtocol.LeaderHint.create(null, List.of()));
      for (String name : FORWARDED_METHODS) {
        RpcMethod<byte[], byte[]> method = RpcMethod.forBytes(name).allowAliases();
        peer.registerAsync(method, message -> peer.call(address, method, message, TIMEOUT));
      }
      waitUntil(
          "all nodes and voters are known",
          () ->
              peer.call(
                      leader,
                      ClusterRequest.wrapMethod(LeaderProtocol.GET_CLUSTER_VIEW),
                      new ClusterRequest<>("", true),
                      TIMEOUT)
                  .handle(
                      (view, _) ->
                          view != null
                              && view.nodes().size() == 3
                              && view.voterAddresses().size() == 2 * tolerance + 1)
                  .join());
      peer.call(address, writeBlob, new byte[12], TIMEOUT).join();
      NodeEntry.Registration replacement =
          new NodeEntry.Registration(
              "disk",
              peer.getIncarnation(),
              "machine",
              null,
              peer.getAddress(),
              address,
              1,
              1,
              1 << 30,
              0,
              1,
              "data");
      LeaderProtocol.RegistrationRequest request =
          new LeaderProtocol.RegistrationRequest(
              new Command.RegisterNode(replacement, null, 0), null, List.of());
      waitUntil(
          "the replacement is registered",
          () ->
              peer.call(leader, LeaderProtocol.REGISTER_NODE, request, TIMEOUT)
                  .handle((reply, _) -> reply != null && reply.enrollment() != null)
                  .join());

      waitUntil(
          "the replaced node refuses requests",
          () ->
              peer.call(address, writeBlob, new byte[12], TIMEOUT)
                  .handle((_, failure) -> failure != null)
                  .join());

      FutureTask<Boolean> termination =
          new FutureTask<>(
              () -> {
                server.awaitTermination();
                return true;
              });
      assertThat(Thread.startVirtualThread(termination).join(Duration.ofSeconds(1))).isFalse();
    }
  }

  /** Without a leader, the cleanup waits 20 s for the cluster time, and a hung mount for longer. */
  @Test
  void restoresCredentialsWhileTheCleanupOfExportsIsBlocked() throws Exception {
    Files.createDirectories(directory.resolve("exports/.draft-" + new UUID(1, 2)));
    String address = "127.0.0.1:" + findPortPair(11_900);
    try (NodeServer _ = startServer("node", address, address, address)) {
      Path credentialsFile = directory.resolve("node.json");
      Files.writeString(credentialsFile, "{");
      long deadlineNanos = System.nanoTime() + Duration.ofSeconds(15).toNanos();
      while (Files.size(credentialsFile) == 1 && System.nanoTime() < deadlineNanos) {
        Thread.sleep(50);
      }
      assertThat(credentialsFile).content().contains(credentials.clusterId());
    }
  }

  private NodeServer startServer(
      String name, String address, String advertisedAddress, String leader) {
    return NodeServer.start(
        TestNodes.createConfig(
            directory, credentials, name, address, advertisedAddress, leader, faultTolerance));
  }
}
