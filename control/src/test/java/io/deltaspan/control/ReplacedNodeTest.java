package io.deltaspan.control;

import static io.deltaspan.control.TestCluster.TIMINGS;
import static io.deltaspan.control.TestCluster.getAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedNodeTest {
  @Test
  void replacedProcessTakesItsAddressBackOnlyAfterARestart(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.start(directory, 1, 0, TIMINGS);
        RpcEndpoint endpoint = cluster.network.openEndpoint(getAddress(5))) {
      int nodeId = registerNode(endpoint, "old-disk", "first");
      assertThat(registerNode(endpoint, "new-disk", "second")).isNotEqualTo(nodeId);
      assertThatThrownBy(() -> registerNode(endpoint, "old-disk", "first"))
          .hasMessageContaining("another node has replaced this one");
      assertThat(registerNode(endpoint, "old-disk", "third")).isEqualTo(nodeId);
    }
  }

  private static int registerNode(RpcEndpoint endpoint, String diskId, String incarnation) {
    String address = endpoint.getAddress();
    NodeEntry.Registration registration =
        new NodeEntry.Registration(
            diskId, incarnation, "machine", null, address, address, 1, 1, 1 << 30, 0, 1, diskId);
    Command.RegisterNode command = new Command.RegisterNode(registration, null, 0);
    return endpoint
        .call(getAddress(0), LeaderProtocol.REGISTER_NODE, command, TestCluster.TIMEOUT)
        .join()
        .nodeId();
  }
}
