package io.deltaspan.server.audit;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.Hashing;
import io.deltaspan.server.audit.AuditFiles.Entry;
import io.deltaspan.storage.BlobSpace;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends this node's entries to those of their replica nodes that lack them. Not thread-safe. */
final class AuditRepairer {
  /**
   * What a node stores.
   *
   * @param idHashes sorted hashes of the event ids
   * @param sinceMillis earlier events are not sent, since they would displace later ones
   */
  record Inventory(long[] idHashes, long sinceMillis) {
    boolean lacksEntry(Entry entry) {
      return Arrays.binarySearch(idHashes, hashId(entry)) < 0
          && AuditFiles.parseMillis(entry.event()) >= sinceMillis;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(AuditRepairer.class);
  private static final RpcMethod<Boolean, Inventory> GET_INVENTORY =
      RpcMethod.forJson("audit.get_inventory", Boolean.class, Inventory.class);
  private static final RpcMethod<Entry[], Boolean> RESTORE =
      RpcMethod.forJson("audit.restore", Entry[].class, Boolean.class);
  private static final int BATCH_ENTRY_COUNT = 1024;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** One call in this many checks all replica nodes, and so finds damaged lines too. */
  private static final int FULL_CHECK_PERIOD = 60;

  private final AuditFiles files;
  private final RpcEndpoint endpoint;
  private final String machine;
  private MachineRing repairedRing = MachineRing.EMPTY;
  private long callCount;

  /** {@code diskThread} makes all appends to {@code files}. */
  AuditRepairer(AuditFiles files, RpcEndpoint endpoint, String machine, Executor diskThread) {
    this.files = files;
    this.endpoint = endpoint;
    this.machine = machine;
    endpoint.registerAsync(
        GET_INVENTORY, _ -> CompletableFuture.supplyAsync(this::readInventory, diskThread));
    endpoint.registerAsync(
        RESTORE, entries -> CompletableFuture.supplyAsync(() -> storeCopies(entries), diskThread));
  }

  private static long hashId(Entry entry) {
    byte[] id = entry.event().eventId().getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.wrap(Hashing.computeSha256(id)).getLong();
  }

  private Inventory readInventory() {
    try {
      LongArrayList hashes = new LongArrayList();
      files.forEachEntry(entry -> hashes.add(hashId(entry)));
      return new Inventory(hashes.longStream().sorted().toArray(), files.findRetainedSinceMillis());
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

  /** Supplies the nodes that have become replica nodes since the last call without a failure. */
  void repairCopies(MachineRing ring) throws IOException {
    if (callCount++ % FULL_CHECK_PERIOD == 0) {
      repairedRing = MachineRing.EMPTY;
    }
    if (ring.equals(repairedRing)) {
      return;
    }
    Set<String> origins = new HashSet<>();
    files.forEachEntry(entry -> origins.add(entry.machine()));
    boolean isRepaired = true;
    for (StorageNode node : ring.nodesByMachine().values()) {
      List<String> newOrigins =
          origins.stream()
              .filter(origin -> ring.listReplicaNodes(origin).contains(node))
              .filter(origin -> !repairedRing.listReplicaNodes(origin).contains(node))
              .toList();
      try {
        if (!newOrigins.isEmpty() && !node.machine().equals(machine)) {
          sendMissingEntries(node, newOrigins);
        }
      } catch (DeltaspanException failure) {
        LOG.warn("cannot repair the audit log of {}: {}", node.address(), failure.getMessage());
        isRepaired = false;
      }
    }
    repairedRing = isRepaired ? ring : MachineRing.EMPTY;
  }

  private void sendMissingEntries(StorageNode node, List<String> origins) throws IOException {
    Inventory inventory =
        Futures.awaitResult(endpoint.call(node.address(), GET_INVENTORY, true, TIMEOUT));
    List<Entry> batch = new ArrayList<>();
    files.forEachEntry(
        entry -> {
          if (origins.contains(entry.machine()) && inventory.lacksEntry(entry)) {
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

  private void flushBatch(StorageNode node, List<Entry> batch) {
    Futures.awaitResult(
        endpoint.call(node.address(), RESTORE, batch.toArray(Entry[]::new), TIMEOUT));
    batch.clear();
  }
}
