package io.deltaspan.server;

import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;

/** The settings of small nodes in the test's own process. */
final class TestNodes {
  private TestNodes() {}

  /** Writes the node's credentials file below {@code directory}. */
  static NodeConfig createConfig(
      Path directory,
      ClusterCredentials credentials,
      String name,
      String address,
      String advertisedAddress,
      String leader,
      int faultTolerance) {
    Path credentialsFile = directory.resolve(name + ".json");
    credentials.write(credentialsFile);
    return new NodeConfig(
        directory.resolve(name),
        address,
        advertisedAddress,
        null,
        name,
        null,
        List.of(leader),
        credentialsFile,
        1,
        1,
        128 << 20,
        faultTolerance,
        // Longer timeouts keep the leader on a busy host.
        1 + 2 * faultTolerance,
        false,
        List.of(),
        directory.resolve("exports").toString());
  }

  /** Searches below the ephemeral ports, which an outgoing connection could take meanwhile. */
  static int findPortPair(int firstPort) throws IOException {
    for (int port = firstPort; ; port += 2) {
      try (ServerSocket _ = new ServerSocket(port);
          ServerSocket _ = new ServerSocket(port + 1)) {
        return port;
      } catch (BindException _) {
        // Another process has one of the ports.
      }
    }
  }
}
