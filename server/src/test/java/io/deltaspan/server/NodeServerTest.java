package io.deltaspan.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.UploadProtocol;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NodeServerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;
  private final ClusterCredentials credentials = ClusterCredentials.generate();

  @Test
  void replacedNodeStopsServingWithoutAnExit() throws Exception {
    String address = "127.0.0.1:" + findPortPair();
    try (NodeServer server = startServer(address);
        NettyEndpoint peer =
            NettyEndpoint.start("127.0.0.1:0", "127.0.0.1:0", credentials, false, 1, 1)) {
      waitUntil(
          () ->
              peer.call(address, LeaderProtocol.LIST_NODES, true, TIMEOUT)
                  .handle((nodes, _) -> nodes != null && nodes.length == 1));
      NodeEntry.Registration replacement =
          new NodeEntry.Registration(
              "disk", "process", "machine", null, address, address, 1, 1, 1 << 30, 0, 1, "data");
      Command.RegisterNode command = new Command.RegisterNode(replacement, null, 0);
      var _ = peer.call(address, LeaderProtocol.REGISTER_NODE, command, TIMEOUT);

      waitUntil(
          () ->
              peer.call(address, UploadProtocol.LIST, true, TIMEOUT)
                  .handle((_, failure) -> failure != null));

      FutureTask<Boolean> termination =
          new FutureTask<>(
              () -> {
                server.awaitTermination();
                return true;
              });
      assertThat(Thread.startVirtualThread(termination).join(Duration.ofSeconds(1))).isFalse();
    }
  }

  private NodeServer startServer(String address) {
    Path credentialsFile = directory.resolve("credentials.json");
    credentials.write(credentialsFile);
    NodeServer.formatCluster(directory);
    return NodeServer.start(
        new NodeConfig(
            directory,
            address,
            address,
            "machine",
            null,
            List.of(address),
            credentialsFile,
            1,
            1,
            128 << 20,
            0,
            1,
            false,
            List.of(),
            null));
  }

  private static void waitUntil(Supplier<CompletableFuture<Boolean>> condition) throws Exception {
    while (!condition.get().get()) {
      Thread.sleep(50);
    }
  }

  /** Searches below the ephemeral ports, which an outgoing connection could take meanwhile. */
  private static int findPortPair() throws IOException {
    for (int port = 11_900; ; port += 2) {
      try (ServerSocket _ = new ServerSocket(port);
          ServerSocket _ = new ServerSocket(port + 1)) {
        return port;
      } catch (BindException _) {
        // Another process has one of the ports.
      }
    }
  }
}
