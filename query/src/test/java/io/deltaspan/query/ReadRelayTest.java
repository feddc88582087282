package io.deltaspan.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.ScatterGather.Workload;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.testing.Conditions;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Node 205 of a grid of 20 by 20 reads; part p is on node p % 400 and two more of its column. */
@Timeout(60)
class ReadRelayTest {
  private static final int COLUMN_COUNT = 20;
  private static final int NODE_COUNT = COLUMN_COUNT * COLUMN_COUNT;
  private static final int READER = 205;
  private static final int PART_COUNT = 1000;

  /** Keeps a busy host from causing hedges, which the counts of calls would show. */
  private static final int UNHEDGED_TIMEOUT_SCALE = 100;

  private final MemoryNetwork network = new MemoryNetwork();
  private final List<NodeRecord> records =
      IntStream.range(0, NODE_COUNT)
          .mapToObj(node -> createRecord(node, NodeRecord.State.UP, 100))
          .toList();
  private final List<RpcEndpoint> endpoints = new ArrayList<>();
  private final List<ScatterGather> executors = new ArrayList<>();
  private final List<ScatterGather.Service<Integer, Integer>> services = new ArrayList<>();
  private final Queue<String> calledMethods = new ConcurrentLinkedQueue<>();
  private final Map<Integer, String> relaysByNode = new ConcurrentHashMap<>();
  private volatile IntFunction<CompletableFuture<Integer>> handler =
      part -> CompletableFuture.completedFuture(-part);

  ReadRelayTest() {
    network.setSendHook((_, method) -> calledMethods.add(method));
    for (int node = 0; node < NODE_COUNT; node++) {
      int nodeIndex = node;
      endpoints.add(network.openEndpoint("node" + node));
      executors.add(
          new ScatterGather(endpoints.getLast(), ReadRelayTest::listReplicaNodes, () -> records));
      services.add(
          executors
              .getLast()
              .registerService(
                  RpcMethod.forJson("test", Integer.class, Integer.class),
                  part -> {
                    relaysByNode.put(nodeIndex, ScatterGather.findRelayAddress().orElse("none"));
                    return handler.apply(part);
                  }));
    }
  }

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(RpcEndpoint::close);
  }

  private static NodeRecord createRecord(int node, NodeRecord.State state, int speedPercent) {
    StorageNode storage = new StorageNode(1 + node, "machine" + node, null, "node" + node, 0, "");
    return new NodeRecord(storage, state, "", 2, 1 << 30, 0, "", speedPercent);
  }

  private static List<String> listReplicaNodes(BlobId id) {
    return IntStream.of(0, 3, 11)
        .mapToObj(row -> "node" + (id.partIndex() + row * COLUMN_COUNT) % NODE_COUNT)
        .toList();
  }

  private CompletableFuture<List<Integer>> startRead(Workload workload, int partCount) {
    List<Request<Integer>> requests =
        IntStream.range(0, partCount)
            .mapToObj(part -> new Request<>(new BlobId(1, part), part))
            .toList();
    return executors
        .get(READER)
        .startRead(workload)
        .scatterRequests(services.get(READER), requests);
  }

  private void checkRead(Workload workload, int partCount) {
    assertThat(startRead(workload, partCount).join())
        .isEqualTo(IntStream.range(0, partCount).mapToObj(part -> -part).toList());
  }

  private void preventHedges() {
    endpoints.forEach(endpoint -> endpoint.setTimeoutScale(UNHEDGED_TIMEOUT_SCALE));
  }

  @Test
  void callsOnlyTheReadersRowAndColumn() {
    preventHedges();
    for (int node = 0; node < NODE_COUNT; node++) {
      if (node / COLUMN_COUNT != READER / COLUMN_COUNT
          && node % COLUMN_COUNT != READER % COLUMN_COUNT) {
        network.cutLink("node" + READER, "node" + node);
      }
    }
    checkRead(Workload.TABLE, PART_COUNT);
    assertThat(calledMethods).hasSize(NODE_COUNT - 1);
    assertThat(calledMethods).filteredOn("test.relay"::equals).hasSize(COLUMN_COUNT - 1);
    assertThat(relaysByNode)
        .hasSize(NODE_COUNT)
        .containsEntry(7, "node207")
        .containsEntry(207, "node207")
        .containsEntry(5, "none");
  }

  @Test
  void callsFewNodesAndTheRoundsOfRoutesDirectly() {
    preventHedges();
    checkRead(Workload.LOOKUP, ScatterGather.MAX_DIRECT_NODE_COUNT);
    checkRead(Workload.ROUTE, PART_COUNT);
    assertThat(calledMethods).containsOnly("test");
  }

  @Test
  void bypassesLostAndSilentRelaysAndNodes() {
    endpoints.get(201).close();
    endpoints.get(42).close();
    IntStream.range(0, NODE_COUNT)
        .forEach(
            node -> {
              network.cutLink("node" + node, "node203");
              network.cutLink("node" + node, "node64");
            });
    checkRead(Workload.LOOKUP, PART_COUNT);
    assertThat(endpoints.get(READER).getPeerHealth().drainSuspects()).contains("node203");
  }

  @Test
  void doesNotRepeatInvalidOrOversizedRequest() {
    preventHedges();
    for (ErrorCode code : List.of(ErrorCode.INVALID_INPUT, ErrorCode.INSUFFICIENT_CAPACITY)) {
      Queue<Integer> failedParts = new ConcurrentLinkedQueue<>();
      handler =
          part ->
              part == 47 && failedParts.add(part)
                  ? CompletableFuture.failedFuture(new DeltaspanException(code, "refused"))
                  : CompletableFuture.completedFuture(-part);
      assertThatThrownBy(() -> startRead(Workload.TABLE, PART_COUNT).join())
          .hasMessageContaining("refused");
      assertThat(failedParts).hasSize(1);
    }
  }

  @Test
  void cancelsTheTasksBehindRelays() {
    preventHedges();
    handler = _ -> new CompletableFuture<>();
    CompletableFuture<List<Integer>> read = startRead(Workload.TABLE, PART_COUNT);
    Conditions.waitUntil("all calls run", () -> countRunningCalls() == NODE_COUNT - 1);
    read.cancel(false);
    Conditions.waitUntil("no call runs", () -> countRunningCalls() == 0);
  }

  private int countRunningCalls() {
    return executors.stream().mapToInt(ScatterGather::countRunningCalls).sum();
  }

  @Test
  void choosesNoRelayThatIsDownSlowOrAvoided() {
    List<NodeRecord> nodes = new ArrayList<>(records.subList(0, 390));
    nodes.set(200, createRecord(200, NodeRecord.State.DOWN, 100));
    nodes.set(201, createRecord(201, NodeRecord.State.UP, 50));
    RelayGrid grid = new RelayGrid(nodes, "node" + READER, "node202"::equals);
    assertThat(IntStream.range(0, 6).mapToObj(node -> grid.findRelay("node" + node)))
        .containsExactly("node220", "node221", "node222", "node203", "node204", "node205");
    assertThat(grid.findRelay("node399")).isEqualTo("node399");
    assertThat(new RelayGrid(nodes, "node385", _ -> false).findRelay("node39")).isEqualTo("node19");
  }
}
