package io.deltaspan.server.audit;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.server.audit.AuditFiles.Entry;
import io.deltaspan.storage.BlobSpace;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends this node's entries to those of their replica nodes that lack them. One thread repairs. */
final class AuditRepairer {
  /**
   * What a node stores.
   *
   * @param idHashes sorted hashes of the event ids
   * @param cutoffs earlier events are not sent, since the node would drop them again
   */
  record Inventory(long[] idHashes, List<AuditFiles.Cutoff> cutoffs) {}

  private static final Logger LOG = LoggerFactory.getLogger(AuditRepairer.class);
  private static final RpcMethod<Boolean, Inventory> GET_INVENTORY =
      RpcMethod.forJson("audit.get_inventory", Boolean.class, Inventory.class);
  private static final RpcMethod<Entry[], Boolean> RESTORE =
      RpcMethod.forJson("audit.restore", Entry[].class, Boolean.class);
  private static final int BATCH_ENTRY_COUNT = 1024;

  /** A call to a node that has just stopped holds up the repair for the nodes that follow it. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final AuditFiles files;
  private final RpcEndpoint endpoint;
  private final Duration fullCheckInterval;
  private final AtomicBoolean needsFullCheck = new AtomicBoolean();
  private MachineRing repairedRing = MachineRing.EMPTY;
  private long fullCheckNanos = System.nanoTime();

  /**
   * @param diskThread makes all appends to {@code files}
   * @param fullCheckInterval how often all replica nodes are checked, which finds damaged lines
   */
  AuditRepairer(
      AuditFiles files, RpcEndpoint endpoint, Executor diskThread, Duration fullCheckInterval) {
    this.files = files;
    this.endpoint = endpoint;
    this.fullCheckInterval = fullCheckInterval;
    endpoint.registerAsync(
        GET_INVENTORY, _ -> CompletableFuture.supplyAsync(this::readInventory, diskThread));
    endpoint.registerAsync(
        RESTORE, entries -> CompletableFuture.supplyAsync(() -> storeCopies(entries), diskThread));
  }

  private Inventory readInventory() {
    try {
      return new Inventory(files.readIdHashes(), files.listCutoffs());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private boolean storeCopies(Entry[] entries) {
    if (files.directory().toFile().getUsableSpace() < BlobSpace.RESERVED_BYTES) {
      throw new DeltaspanException(ErrorCode.INSUFFICIENT_CAPACITY, files.directory() + " is full");
    }
    try {
      files.appendEntries(List.of(entries));
      return true;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Makes the next repair check all replica nodes, since one of them has missed an entry. */
  void requestFullCheck() {
    needsFullCheck.set(true);
  }

  /**
   * Supplies the nodes that have become replica nodes since the last call. The next nodes of the
   * ring stand in for those that fail. Fails if too few remain.
   */
  void repairCopies(MachineRing ring) throws IOException {
    MachineRing earlierRing = repairedRing;
    repairedRing = MachineRing.EMPTY;
    if (needsFullCheck.getAndSet(false)
        || System.nanoTime() - fullCheckNanos >= fullCheckInterval.toNanos()) {
      earlierRing = MachineRing.EMPTY;
      fullCheckNanos = System.nanoTime();
    }
    MachineRing usable = ring;
    for (StorageNode failed; (failed = supplyNewNodes(usable, earlierRing)) != null; ) {
      if (usable.nodesByMachine().size() <= AuditLog.COPY_COUNT) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE, failed.address() + " cannot store audit events");
      }
      usable = usable.removeNode(failed);
    }
    repairedRing = usable;
  }

  /** Returns the first node that fails, or null. */
  private @Nullable StorageNode supplyNewNodes(MachineRing ring, MachineRing earlierRing)
      throws IOException {
    Map<StorageNode, Set<String>> originsByNode = new HashMap<>();
    for (String origin : files.listMachines()) {
      List<StorageNode> earlierNodes = earlierRing.listReplicaNodes(origin);
      ring.listReplicaNodes(origin).stream()
          .filter(node -> !earlierNodes.contains(node))
          .filter(node -> !node.address().equals(endpoint.getAddress()))
          .forEach(node -> originsByNode.computeIfAbsent(node, _ -> new HashSet<>()).add(origin));
    }
    for (Map.Entry<StorageNode, Set<String>> target : originsByNode.entrySet()) {
      try {
        sendMissingEntries(target.getKey(), target.getValue());
      } catch (DeltaspanException failure) {
        LOG.warn(
            "cannot repair the audit log of {}: {}",
            target.getKey().address(),
            failure.getMessage());
        return target.getKey();
      }
    }
    return null;
  }

  private void sendMissingEntries(StorageNode node, Set<String> origins) throws IOException {
    Inventory inventory =
        Futures.awaitResult(endpoint.call(node.address(), GET_INVENTORY, true, getTimeout()));
    Map<FairQueue.Category, Long> cutoffMillis =
        inventory.cutoffs().stream()
            .collect(Collectors.toMap(AuditFiles.Cutoff::category, AuditFiles.Cutoff::timeMillis));
    List<Entry> batch = new ArrayList<>();
    files.forEachEntry(
        entry -> {
          if (origins.contains(entry.machine())
              && Arrays.binarySearch(inventory.idHashes(), AuditFiles.hashId(entry)) < 0
              && AuditFiles.isAfterCutoff(entry.event(), cutoffMillis)) {
            batch.add(entry);
          }
          if (batch.size() == BATCH_ENTRY_COUNT) {
            flushBatch(node, batch);
          }
        });
    if (!batch.isEmpty()) {
      flushBatch(node, batch);
    }
  }

  private Duration getTimeout() {
    return TIMEOUT.multipliedBy(endpoint.getTimeoutScale());
  }

  private void flushBatch(StorageNode node, List<Entry> batch) {
    Futures.awaitResult(
        endpoint.call(node.address(), RESTORE, batch.toArray(Entry[]::new), getTimeout()));
    batch.clear();
  }
}
