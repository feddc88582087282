package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.transport.PeerUnreachableException;
import io.deltaspan.transport.rpc.HedgedCaller;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The write of one blob to its replica nodes. Each copy is a hedged call: if it is late or fails,
 * it also goes to a spare node on a machine that this write has not used.
 */
final class ReplicatedWrite {
  /** While no remote copy is durable, the writer's own link may be the slow one. */
  private static final int UNCOMPARED_DELAY_FACTOR = 4;

  /** The time per byte, at 50 MB/s, that a copy may take in any case. */
  private static final long NANOS_PER_BYTE = 20;

  private static final int MAX_SPARES_PER_COPY = 3;

  private final RpcEndpoint endpoint;
  private final List<StorageNode> replicaNodes;
  private final List<StorageNode> spareNodes;
  private final int sizeBytes;
  private final Map<String, StorageNode> usedNodes = new ConcurrentHashMap<>();
  private final long startNanos = System.nanoTime();

  /** How long the latest durable copy on another node took, or 0. */
  private volatile long remoteCopyNanos;

  ReplicatedWrite(
      RpcEndpoint endpoint,
      List<StorageNode> replicaNodes,
      List<StorageNode> spareNodes,
      int sizeBytes) {
    this.endpoint = endpoint;
    this.replicaNodes = replicaNodes;
    this.spareNodes = spareNodes;
    this.sizeBytes = sizeBytes;
    replicaNodes.forEach(replicaNode -> usedNodes.put(replicaNode.address(), replicaNode));
  }

  /**
   * Returns for each replica node the id of the node that has its copy, as {@code holderIds} do.
   */
  CompletableFuture<int[]> start(
      HedgedCaller caller,
      int[] holderIds,
      Function<StorageNode, CompletableFuture<byte[]>> sender) {
    List<CompletableFuture<String>> copies =
        replicaNodes.stream()
            .map(
                replicaNode ->
                    PlacementTable.containsNode(holderIds, replicaNode.id())
                        ? CompletableFuture.completedFuture(replicaNode.address())
                        : caller.callInOrder(
                            new Targets(replicaNode),
                            address -> sendCopy(address, sender),
                            this::adjustDelay))
            .toList();
    CompletableFuture<int[]> nodeIds =
        CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
            .thenApply(
                _ ->
                    copies.stream()
                        .mapToInt(copy -> Objects.requireNonNull(usedNodes.get(copy.join())).id())
                        .toArray());
    for (CompletableFuture<String> copy : copies) {
      var _ =
          copy.whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  nodeIds.completeExceptionally(failure);
                }
              });
      var _ = nodeIds.whenComplete((_, _) -> copy.cancel(false));
    }
    return nodeIds;
  }

  private CompletableFuture<String> sendCopy(
      String address, Function<StorageNode, CompletableFuture<byte[]>> sender) {
    CompletableFuture<byte[]> response =
        sender.apply(Objects.requireNonNull(usedNodes.get(address)));
    CompletableFuture<String> copy =
        response.handle(
            (_, failure) -> {
              if (failure != null) {
                throw describeFailure(address, failure);
              }
              if (!address.equals(endpoint.getAddress())) {
                remoteCopyNanos = System.nanoTime() - startNanos;
              }
              return address;
            });
    var _ = copy.whenComplete((_, _) -> response.cancel(false));
    return copy;
  }

  private DeltaspanException describeFailure(String address, Throwable failure) {
    DeltaspanException cause = DeltaspanException.from(failure);
    // Every node would refuse that size or that content.
    if (cause.getCode() == ErrorCode.TOO_LARGE || cause.getCode() == ErrorCode.CONFLICT) {
      return cause;
    }
    if (!PeerUnreachableException.isDropped(cause)) {
      endpoint.getPeerHealth().recordLate(address);
    }
    return new PeerUnreachableException(address, "replica write failed: " + cause.getMessage());
  }

  private long adjustDelay(long usualNanos) {
    long delayNanos = Math.max(usualNanos, NANOS_PER_BYTE * sizeBytes);
    long referenceNanos = remoteCopyNanos;
    return referenceNanos == 0
        ? UNCOMPARED_DELAY_FACTOR * delayNanos
        : Math.max(delayNanos, 3 * referenceNanos);
  }

  /**
   * Takes a spare for {@code replicaNode}, in no other replica node's zone if possible. The choice
   * depends on the replica nodes alone, so that a group's late copies stay together and need few
   * new connections.
   */
  private synchronized Optional<String> takeSpare(StorageNode replicaNode) {
    Set<String> machines =
        usedNodes.values().stream().map(StorageNode::machine).collect(Collectors.toSet());
    Set<String> zones =
        usedNodes.values().stream()
            .filter(node -> !node.equals(replicaNode))
            .map(StorageNode::resolveZone)
            .collect(Collectors.toSet());
    long key = Hashing.mixBits(replicaNodes.stream().mapToLong(StorageNode::id).sum());
    Optional<StorageNode> spare =
        spareNodes.stream()
            .filter(node -> !machines.contains(node.machine()) && !isAvoided(node))
            .min(
                Comparator.comparing((StorageNode node) -> zones.contains(node.resolveZone()))
                    .thenComparingLong(node -> Hashing.mixBits(key + node.id())));
    spare.ifPresent(node -> usedNodes.put(node.address(), node));
    return spare.map(StorageNode::address);
  }

  private boolean isAvoided(StorageNode node) {
    return endpoint.getPeerHealth().isAvoided(node.address());
  }

  /** The targets of one copy: its replica node, which goes second if it is avoided, and spares. */
  private final class Targets implements Iterator<String> {
    private final StorageNode replicaNode;
    private final Deque<String> addresses = new ArrayDeque<>();
    private int spareCount;

    Targets(StorageNode replicaNode) {
      this.replicaNode = replicaNode;
      if (isAvoided(replicaNode)) {
        addSpare();
      }
      addresses.add(replicaNode.address());
    }

    private void addSpare() {
      if (spareCount++ < MAX_SPARES_PER_COPY) {
        takeSpare(replicaNode).ifPresent(addresses::add);
      }
    }

    @Override
    public boolean hasNext() {
      if (addresses.isEmpty()) {
        addSpare();
      }
      return !addresses.isEmpty();
    }

    @Override
    public String next() {
      return addresses.remove();
    }
  }
}
