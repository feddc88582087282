package io.deltaspan.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlobClientTest {
  private static final BlobId ID = new BlobId(7, 0);
  private static final byte[] CONTENT = {1, 2, 3};
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private final ClusterCredentials credentials = ClusterCredentials.generate();
  private final List<NettyEndpoint> endpoints = new ArrayList<>();
  private final List<BlobStore> stores = new ArrayList<>();
  private final List<BlobClient> clients = new ArrayList<>();
  private final List<StorageNode> nodes = new ArrayList<>();
  private final CompletableFuture<byte[]> hungResponse = new CompletableFuture<>();

  /** Node 3 shares the machine of node 1. */
  @BeforeEach
  void startNodes() {
    for (String machine : List.of("a", "b", "c", "b", "d")) {
      int id = nodes.size();
      endpoints.add(NettyEndpoint.start("127.0.0.1:0", "127.0.0.1:0", credentials, false, 1, 1));
      stores.add(new BlobStore(directory.resolve("node-" + id)));
      clients.add(new BlobClient(endpoints.getLast(), stores.getLast()));
      nodes.add(
          new StorageNode(
              id,
              machine,
              null,
              endpoints.getLast().getAddress(),
              0,
              endpoints.getLast().getIncarnation()));
    }
  }

  @AfterEach
  void stopNodes() {
    hungResponse.complete(new byte[0]);
    endpoints.forEach(NettyEndpoint::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writesALateOrFailedCopyToAFourthMachine(boolean hangs) {
    if (hangs) {
      hangMethod(2, "blob.write");
    } else {
      endpoints.get(2).close();
    }

    PartPlacement placement = writeBlob(CONTENT, nodes);

    assertThat(placement.nodeIds()).containsExactly(0, 1, 4);
    assertThat(placement.digest()).isEqualTo(Manifest.computeDigest(CONTENT));
    assertThat(stores.get(4).readRange(ID, 0, 3)).isEqualTo(CONTENT);
    assertThat(endpoints.getFirst().getPeerHealth().drainSuspects())
        .contains(nodes.get(2).address());
  }

  @Test
  void countsNoCopyOnAnotherProcessAtTheAddressOfAReplicaNode() {
    nodes.set(2, new StorageNode(2, "c", null, nodes.get(2).address(), 0, "replacement"));

    CompletableFuture<PartPlacement> write =
        clients
            .getFirst()
            .writeReplicas(ID, CONTENT, nodes.subList(2, 3), nodes.subList(4, 5), TIMEOUT);
    assertThat(Futures.awaitResult(write).nodeIds()).containsExactly(4);
    assertThatThrownBy(() -> writeBlob(CONTENT, List.of())).hasMessageContaining("not replacement");
    assertThat(stores.get(2).containsBlob(ID)).isFalse();
  }

  @Test
  void retiresTheConnectionToAnotherProcess() {
    StorageNode replicaNode =
        new StorageNode(2, "c", null, nodes.get(2).address(), 0, "replacement");

    assertThat(
            clients.getFirst().writeReplicas(ID, CONTENT, List.of(replicaNode), List.of(), TIMEOUT))
        .failsWithin(TIMEOUT);
    assertThat(endpoints.getFirst().countConnections()).isZero();
  }

  @Test
  void skipsAnExcludedReplicaNodeUnlessThereIsNoSpare() {
    endpoints.getFirst().getPeerHealth().setExcludedAddresses(Set.of(nodes.get(2).address()));

    assertThat(writeBlob(CONTENT, nodes).nodeIds()).containsExactly(0, 1, 4);
    assertThat(writeBlob(CONTENT, List.of()).nodeIds()).containsExactly(0, 1, 2);
  }

  @Test
  void acceptsADuplicateWriteOnlyWithEqualContent() {
    writeBlob(CONTENT, List.of());
    writeBlob(CONTENT, List.of());

    assertThatThrownBy(() -> writeBlob(new byte[] {1, 2, 4}, nodes))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CONFLICT));
    assertThat(stores.subList(0, 3))
        .allSatisfy(store -> assertThat(store.readRange(ID, 0, 3)).isEqualTo(CONTENT));
  }

  @Test
  void readsPastAHungReplicaNodeAndOneWithoutACopy() {
    hangMethod(1, "blob.read");
    stores.get(3).writeBlob(ID, CONTENT);

    assertThat(clients.getFirst().readRange(ID, 1, 2, nodes.subList(1, 4))).containsExactly(2, 3);
    assertThat(endpoints.getFirst().getPeerHealth().drainSuspects())
        .contains(nodes.get(1).address());
  }

  @ParameterizedTest
  @CsvSource({"false,DATA_LOST", "true,UNAVAILABLE"})
  void reportsALossOnlyIfEveryReplicaNodeLacksTheBlob(
      boolean stopsReplicaNode, ErrorCode expectedCode) {
    if (stopsReplicaNode) {
      endpoints.get(1).close();
    }

    assertThatThrownBy(() -> clients.getFirst().readRange(ID, 0, 1, nodes.subList(1, 4)))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  private void hangMethod(int nodeIndex, String methodName) {
    endpoints.get(nodeIndex).register(RpcMethod.forBytes(methodName), _ -> hungResponse.join());
  }

  private PartPlacement writeBlob(byte[] content, List<StorageNode> spareNodes) {
    return Futures.awaitResult(
        clients.getFirst().writeReplicas(ID, content, nodes.subList(0, 3), spareNodes, TIMEOUT));
  }
}
