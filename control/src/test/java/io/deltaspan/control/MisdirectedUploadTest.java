package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.control.ControlCluster.getAddress;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.protocol.UploadProtocol;
import io.deltaspan.control.protocol.UploadProtocol.Chunk;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's calls about an uploaded chunk reach a process that a node has replaced. */
class MisdirectedUploadTest {
  private static final Chunk CHUNK = new Chunk("chunk", 10);
  private static final String REPLACED_ADDRESS = getAddress(9);

  private final Set<String> holderAddresses = ConcurrentHashMap.newKeySet();
  private ControlCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = ControlCluster.start(directory, 3, 1, TIMINGS);
    cluster.listNodes().forEach(node -> registerHandlers(node.endpoint()));
    registerHandlers(cluster.network.openEndpoint(REPLACED_ADDRESS));
    cluster.setHook(
        new FakeStageDriver.Hook() {
          @Override
          public void interceptStage(
              StageAssignment assignment, int rank, BooleanSupplier isAborted) {}

          @Override
          public List<Chunk> listUploads() {
            return List.of(CHUNK);
          }
        });
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void countsNoChunkThatAnotherProcessLists() {
    holderAddresses.add(REPLACED_ADDRESS);
    cluster.network.redirectCalls(getAddress(1), UploadProtocol.LIST, REPLACED_ADDRESS);
    cluster.network.redirectCalls(getAddress(2), UploadProtocol.LIST, REPLACED_ADDRESS);
    TestRequests.assertFails(
        ErrorCode.INPUT_LOST,
        "no live node has the uploaded chunk",
        () -> cluster.getControlPlane().submitJob(TestRequests.createLoad("g", null)));
  }

  /** One of the two nodes is the leader's first choice for the second copy. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void makesNoCopyOnAnotherProcess(int nodeIndex) {
    holderAddresses.add(getAddress(0));
    cluster.network.redirectCalls(getAddress(nodeIndex), UploadProtocol.COPY, REPLACED_ADDRESS);
    cluster.listNodes().forEach(node -> node.endpoint().register(UploadProtocol.DELETE, _ -> true));
    cluster.loadSnapshot("g");
    assertThat(holderAddresses).containsExactlyInAnyOrder(getAddress(0), getAddress(3 - nodeIndex));
  }

  @Test
  void deletesNoChunkOfAnotherProcess() {
    holderAddresses.addAll(List.of(getAddress(0), getAddress(1), REPLACED_ADDRESS));
    cluster.network.redirectCalls(getAddress(1), UploadProtocol.DELETE, REPLACED_ADDRESS);
    AtomicInteger deletionCount = new AtomicInteger();
    cluster.network.setDeliveryHook(
        (destination, methodName) -> {
          if (destination.equals(getAddress(1))
              && methodName.equals(UploadProtocol.DELETE.name())) {
            deletionCount.incrementAndGet();
          }
        });
    cluster.loadSnapshot("g");
    waitUntil("the leader repeats the deletion", () -> deletionCount.get() > 1);
    assertThat(holderAddresses).contains(REPLACED_ADDRESS);
  }

  private void registerHandlers(RpcEndpoint endpoint) {
    String address = endpoint.getAddress();
    endpoint.register(
        UploadProtocol.LIST,
        _ ->
            holderAddresses.contains(address)
                ? new UploadProtocol.Listing(List.of(CHUNK), List.of(), List.of())
                : UploadProtocol.Listing.EMPTY);
    endpoint.register(UploadProtocol.COPY, _ -> holderAddresses.add(address));
    endpoint.register(UploadProtocol.DELETE, _ -> holderAddresses.remove(address));
  }
}
