package io.deltaspan.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.protocol.HealthProtocol;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandoverFaultsTest {
  @Test
  void keepsTheFaultsOfAHandoverThatOvertookAProbe() {
    MemoryNetwork network = new MemoryNetwork();
    RpcEndpoint leader = network.openEndpoint("node0:1");
    HealthAgent successor = new HealthAgent(network.openEndpoint("node1:1"), null);
    NodeFault[] faults = {NodeFault.createBrokenLink("node2:1", "node0:1", "")};

    leader.call("node1:1", HealthProtocol.UPDATE_FAULTS, faults, Duration.ofSeconds(30)).join();
    successor.updateFaults(List.of());

    assertThat(successor.getFaults()).containsExactly(faults);
  }
}
