package io.deltaspan.server.audit;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.AuditEvent;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.repair.AuditCopies;
import io.deltaspan.server.audit.AuditFiles.Entry;
import io.deltaspan.server.audit.FairQueue.Category;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each event on the node that served its request and on two other machines. No request waits
 * for that, so a disk that hangs or is full costs events and not availability. The leader's {@link
 * AuditCopies} says which nodes may store events.
 */
public final class AuditLog implements AutoCloseable {

  public record Query(long sinceMillis, @Nullable String user, int limit) {
    boolean matchesEvent(AuditEvent event) {
      return (user == null || user.equals(event.user()))
          && AuditFiles.parseMillis(event) >= sinceMillis;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final RpcMethod<Entry[], Boolean> APPEND =
      RpcMethod.forJson("audit.append", Entry[].class, Boolean.class);
  private static final RpcMethod<Query, AuditEvent[]> READ =
      RpcMethod.forJson("audit.read", Query.class, AuditEvent[].class);
  static final int COPY_COUNT = 3;
  private static final long MAX_FILE_BYTES = 32 << 20;
  private static final int MAX_PENDING_COUNT = 4096;
  private static final int CONCURRENT_READ_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FULL_CHECK_INTERVAL = Duration.ofMinutes(55);

  private final AuditFiles files;
  private final RpcEndpoint endpoint;
  private final String machine;
  private final Map<String, Boolean> recentIds =
      Caffeine.newBuilder()
          .maximumSize(MAX_PENDING_COUNT)
          .executor(Runnable::run)
          .<String, Boolean>build()
          .asMap();
  private final FairQueue<Entry> unwritten = new FairQueue<>();
  private final FairQueue<Entry> unsent = new FairQueue<>();
  private final ExecutorService diskThread = createThread("audit-disk");
  private final ExecutorService senderThread = createThread("audit-sender");
  private final ExecutorService repairThread = createThread("audit-repair");
  private final AuditRepairer repairer;
  private volatile MachineRing ring = MachineRing.EMPTY;

  public AuditLog(Path directory, RpcEndpoint endpoint, String machine) {
    this(new AuditFiles(directory, MAX_FILE_BYTES), endpoint, machine, FULL_CHECK_INTERVAL);
  }

  AuditLog(AuditFiles files, RpcEndpoint endpoint, String machine, Duration fullCheckInterval) {
    this.files = files;
    this.endpoint = endpoint;
    this.machine = machine;
    repairer = new AuditRepairer(files, endpoint, diskThread, fullCheckInterval);
    endpoint.register(
        APPEND,
        entries -> {
          queueEntries(List.of(entries), unwritten, diskThread, this::writeEvents);
          return true;
        });
    endpoint.registerAsync(
        READ, query -> CompletableFuture.supplyAsync(() -> readFiles(query), diskThread));
    endpoint.registerAsync(AuditCopies.REPAIR, this::startRepair);
  }

  /** Events that were sent along the former ring are written first, so the repair covers them. */
  private CompletableFuture<byte[]> startRepair(byte[] nodes) {
    MachineRing latest =
        MachineRing.create(List.of(PackedJson.wrapDeflated(nodes).unpack(StorageNode[].class)));
    ring = latest;
    return CompletableFuture.runAsync(this::writeEvents, diskThread)
        .thenApplyAsync(
            _ -> {
              try {
                repairer.repairCopies(latest);
                return new byte[0];
              } catch (IOException failure) {
                LOG.warn("cannot read the audit log: {}", failure.toString());
                throw new DeltaspanException(ErrorCode.UNAVAILABLE, failure.toString());
              }
            },
            repairThread);
  }

  private static ExecutorService createThread(String name) {
    return new ThreadPoolExecutor(
        0,
        1,
        50,
        TimeUnit.MILLISECONDS,
        new LinkedBlockingQueue<>(MAX_PENDING_COUNT),
        Thread.ofPlatform().name(name).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Ignores an event whose id this node has recorded lately. Does not block. */
  public void recordEvent(AuditEvent event) {
    if (recentIds.putIfAbsent(event.eventId(), true) == null) {
      List<Entry> entries = List.of(new Entry(machine, event));
      queueEntries(entries, unwritten, diskThread, this::writeEvents);
      queueEntries(entries, unsent, senderThread, this::sendEvents);
    }
  }

  private static void queueEntries(
      List<Entry> entries, FairQueue<Entry> queue, Executor thread, Runnable consumer) {
    synchronized (queue) {
      if (queue.isEmpty()) {
        thread.execute(consumer);
      }
      entries.forEach(entry -> queue.addItem(Category.classifyEvent(entry.event()), entry, 1));
      queue.dropExcess(MAX_PENDING_COUNT, (_, _) -> {});
    }
  }

  private static List<Entry> drainEntries(FairQueue<Entry> queue) {
    synchronized (queue) {
      return queue.drainItems();
    }
  }

  private void writeEvents() {
    List<Entry> entries = drainEntries(unwritten);
    try {
      if (!entries.isEmpty()) {
        files.appendEntries(entries);
      }
    } catch (IOException failure) {
      LOG.warn("cannot store {} audit events: {}", entries.size(), failure.toString());
    }
  }

  /**
   * Sends to the replica nodes of this machine, and to the next ones in place of those that fail.
   */
  private void sendEvents() {
    Entry[] entries = drainEntries(unsent).toArray(Entry[]::new);
    MachineRing current = ring;
    Iterator<StorageNode> nodes =
        Stream.concat(
                current.listReplicaNodes(machine).stream(), current.listFrom(machine).stream())
            .distinct()
            .iterator();
    for (int copyCount = 0; copyCount < COPY_COUNT && nodes.hasNext(); ) {
      String address = nodes.next().address();
      if (address.equals(endpoint.getAddress())
          || endpoint.call(address, APPEND, entries, TIMEOUT).exceptionally(_ -> false).join()) {
        copyCount++;
      } else {
        repairer.requestFullCheck();
      }
    }
  }

  private AuditEvent[] readFiles(Query query) {
    try {
      return files.readEvents(query::matchesEvent, query.limit()).toArray(AuditEvent[]::new);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the latest matching events of {@code allNodes}, the oldest first. */
  public List<AuditEvent> listEvents(List<NodeRecord> allNodes, Query query) {
    Set<String> failedMachines = ConcurrentHashMap.newKeySet();
    Function<NodeRecord, AuditEvent[]> reader =
        record ->
            endpoint
                .call(record.node().address(), READ, query, TIMEOUT)
                .exceptionally(
                    _ -> {
                      failedMachines.add(record.node().machine());
                      return new AuditEvent[0];
                    })
                .join();
    Set<String> ids = new HashSet<>();
    TreeSet<AuditEvent> latest = new TreeSet<>(AuditFiles.EVENT_ORDER);
    allNodes.stream()
        .filter(
            record ->
                record.state() == NodeRecord.State.UP
                    || record.state() == NodeRecord.State.DRAINING)
        .gather(Gatherers.mapConcurrent(CONCURRENT_READ_COUNT, reader))
        .flatMap(Stream::of)
        .forEachOrdered(
            event -> {
              if (ids.add(event.eventId()) && latest.add(event) && latest.size() > query.limit()) {
                ids.remove(latest.removeFirst().eventId());
              }
            });
    if (failedMachines.size() >= COPY_COUNT) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "the machines " + failedMachines + " did not return their audit events");
    }
    return List.copyOf(latest);
  }

  @Override
  public void close() {
    repairThread.shutdown();
    senderThread.shutdown();
    diskThread.shutdown();
  }
}
