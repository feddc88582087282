package io.deltaspan.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.ScatterGather.Workload;
import io.deltaspan.storage.BlobId;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Node 0 reads; part p is on three of the nodes 1 to 8, of which the first is 1 + p % 8. */
@Timeout(30)
class ScatterGatherTest {
  private static final int REPLICA_NODE_COUNT = 8;
  private static final int PART_COUNT = 64;
  private static final int OVERSIZED_PART = -2;
  private static final RpcMethod<Integer, String> METHOD =
      RpcMethod.forJson("test", Integer.class, String.class);

  private final MemoryNetwork network = new MemoryNetwork();
  private final List<RpcEndpoint> endpoints = new ArrayList<>();
  private final List<ScatterGather> executors = new ArrayList<>();
  private final List<ScatterGather.Service<Integer, String>> services = new ArrayList<>();
  private final Queue<String> calledAddresses = new ConcurrentLinkedQueue<>();
  private volatile Executor handlerExecutor = Runnable::run;

  ScatterGatherTest() {
    network.setSendHook((address, _) -> calledAddresses.add(address));
    for (int node = 0; node <= REPLICA_NODE_COUNT; node++) {
      String address = "node" + node;
      endpoints.add(network.openEndpoint(address));
      executors.add(
          new ScatterGather(endpoints.getLast(), ScatterGatherTest::listReplicaNodes, List::of));
      services.add(
          executors
              .getLast()
              .registerService(
                  METHOD,
                  part ->
                      CompletableFuture.supplyAsync(() -> answer(part, address), handlerExecutor)));
    }
  }

  /** The parts of one first replica node have different second replica nodes. */
  private static List<String> listReplicaNodes(BlobId id) {
    int part = id.partIndex();
    return IntStream.of(0, 1 + part / REPLICA_NODE_COUNT % 3, 5)
        .mapToObj(offset -> "node" + (1 + (part + offset) % REPLICA_NODE_COUNT))
        .toList();
  }

  private static String answer(int part, String address) {
    if (part == OVERSIZED_PART) {
      throw new OutOfMemoryError();
    }
    if (part < 0) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "no such part");
    }
    return part + " from " + address;
  }

  private List<String> readAllParts() {
    List<Request<Integer>> requests =
        IntStream.range(0, PART_COUNT)
            .mapToObj(part -> new Request<>(new BlobId(1, part), part))
            .toList();
    return executors.getFirst().gatherResponses(Workload.TABLE, services.getFirst(), requests);
  }

  private static List<String> listExpectedAnswers(String... failedAddresses) {
    return IntStream.range(0, PART_COUNT)
        .mapToObj(
            part ->
                answer(
                    part,
                    listReplicaNodes(new BlobId(1, part)).stream()
                        .filter(address -> !List.of(failedAddresses).contains(address))
                        .findFirst()
                        .orElse("node0")))
        .toList();
  }

  @Test
  void callsEachNodeOnceEvenIfAllAreSlow() {
    handlerExecutor = CompletableFuture.delayedExecutor(700, TimeUnit.MILLISECONDS);
    assertThat(readAllParts()).isEqualTo(listExpectedAnswers());
    assertThat(calledAddresses).hasSize(REPLICA_NODE_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void sendsRequestsOfSilentNodeToTheirOwnNextReplicaNodes() {
    network.cutLink("node0", "node3");
    assertThat(readAllParts()).isEqualTo(listExpectedAnswers("node3"));
    assertThat(endpoints.getFirst().getPeerHealth().drainSuspects()).contains("node3");
  }

  @Test
  void answersItselfWhenAllReplicaNodesOfPartAreLost() {
    String[] lostAddresses = listReplicaNodes(new BlobId(1, 0)).toArray(String[]::new);
    endpoints.stream()
        .filter(endpoint -> List.of(lostAddresses).contains(endpoint.getAddress()))
        .forEach(RpcEndpoint::close);
    assertThat(readAllParts())
        .isEqualTo(listExpectedAnswers(lostAddresses))
        .startsWith("0 from node0");
  }

  @Test
  void doesNotRepeatInvalidRequest() {
    List<Request<Integer>> requests = List.of(new Request<>(new BlobId(1, 0), -1));
    assertThatThrownBy(
            () ->
                executors.getFirst().gatherResponses(Workload.TABLE, services.getFirst(), requests))
        .hasMessageContaining("no such part");
    assertThat(calledAddresses).containsExactly("node1");
  }

  @Test
  void doesNotRepeatRequestThatExhaustsAHeap() {
    List<Request<Integer>> requests = List.of(new Request<>(new BlobId(1, 0), OVERSIZED_PART));
    assertThatThrownBy(
            () ->
                executors.getFirst().gatherResponses(Workload.TABLE, services.getFirst(), requests))
        .hasMessageContaining(DeltaspanException.OUT_OF_MEMORY_MESSAGE);
    assertThat(calledAddresses).containsExactly("node1");
  }

  @Test
  void cancelsRemoteTaskWhenTheReaderIsInterrupted() throws InterruptedException {
    CompletableFuture<String> task = new CompletableFuture<>();
    RpcMethod<Integer, String> method = RpcMethod.forJson("hang", Integer.class, String.class);
    var _ = executors.get(1).registerService(method, _ -> task);
    ScatterGather.Service<Integer, String> service =
        executors.getFirst().registerService(method, _ -> new CompletableFuture<>());
    List<Request<Integer>> requests = List.of(new Request<>(new BlobId(1, 0), 0));
    Thread reader =
        Thread.ofPlatform()
            .start(
                new FutureTask<>(
                    () ->
                        executors
                            .getFirst()
                            .gatherResponses(Workload.BACKGROUND, service, requests)));
    while (executors.get(1).countRunningCalls() == 0) {
      Thread.sleep(1);
    }
    reader.interrupt();
    assertThatThrownBy(task::join).isInstanceOf(CancellationException.class);
  }

  @Test
  void prefersItsOwnCopyForBulkRequest() {
    List<Request<Integer>> requests = List.of(new Request<>(new BlobId(1, 0), 0));
    assertThat(executors.get(6).gatherResponses(Workload.BULK, services.get(6), requests))
        .containsExactly("0 from node6");
    assertThat(calledAddresses).isEmpty();
  }
}
