package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class VoterClientTest {
  /** One log would otherwise count twice towards a recovery, and the other not at all. */
  @Test
  void surveysTheSealedNodesAlthoughAnAliasLeadsToAnother() {
    MemoryNetwork network = new MemoryNetwork();
    List<String> addresses = RaftCluster.getAddresses(0, 1);
    List<String> surveyedAddresses = new CopyOnWriteArrayList<>();
    for (String address : addresses) {
      RpcEndpoint node = network.openEndpoint(address);
      node.register(VoterMethods.SEAL, _ -> true);
      node.register(
          VoterMethods.SURVEY,
          _ -> {
            surveyedAddresses.add(address);
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "no report");
          });
    }
    network.redirectAliasCalls(addresses.getFirst(), addresses.getLast());

    new VoterClient(null, network.openEndpoint("caller:1"), null, LogSettings.DEFAULT)
        .sealNodes(addresses, new VoterMethods.SealRequest("cluster", 1));

    assertThat(surveyedAddresses).containsExactlyInAnyOrderElementsOf(addresses);
  }
}
