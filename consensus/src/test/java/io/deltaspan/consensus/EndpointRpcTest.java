package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;

class EndpointRpcTest {
  /** Ratis ends a transfer by its timeout only if this call has not thrown. */
  @Test
  void reportsATransferToAnUnreachableMemberAsRefused() throws Exception {
    try (RpcEndpoint endpoint = new MemoryNetwork().openEndpoint("leader:1")) {
      EndpointRpc rpc = new EndpointRpc(endpoint, 1, LogSettings.DEFAULT, null);
      rpc.addRaftPeers(RatisTypes.toPeers(List.of(new Member("successor", "successor:1"))));
      StartLeaderElectionRequestProto request =
          StartLeaderElectionRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder()
                      .setReplyId(RaftPeerId.valueOf("successor").toByteString()))
              .build();

      assertThat(rpc.startLeaderElection(request).getServerReply().getSuccess()).isFalse();
    }
  }
}
