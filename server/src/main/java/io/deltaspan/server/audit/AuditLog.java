package io.deltaspan.server.audit;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.AuditEvent;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.server.audit.AuditFiles.Entry;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each event on the node that served its request and on two other machines. No request waits
 * for that, so a disk that hangs or is full costs events and not availability.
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
  private static final Duration REPAIR_INTERVAL = Duration.ofMinutes(1);

  private final AuditFiles files;
  private final RpcEndpoint endpoint;
  private final String machine;
  private final Supplier<List<NodeRecord>> nodes;
  private final Map<String, Boolean> recentIds =
      Caffeine.newBuilder().maximumSize(MAX_PENDING_COUNT).<String, Boolean>build().asMap();
  private final BlockingQueue<Entry> unwritten = new LinkedBlockingQueue<>(MAX_PENDING_COUNT);
  private final BlockingQueue<Entry> unsent = new LinkedBlockingQueue<>(MAX_PENDING_COUNT);
  private final ExecutorService diskThread = createThread("audit-disk");
  private final ExecutorService senderThread = createThread("audit-sender");
  private final ExecutorService repairThread = createThread("audit-repair");
  private final AuditRepairer repairer;
  private final Duration repairInterval;

  public AuditLog(
      Path directory, RpcEndpoint endpoint, String machine, Supplier<List<NodeRecord>> nodes) {
    this(new AuditFiles(directory, MAX_FILE_BYTES), endpoint, machine, nodes, REPAIR_INTERVAL);
  }

  AuditLog(
      AuditFiles files,
      RpcEndpoint endpoint,
      String machine,
      Supplier<List<NodeRecord>> nodes,
      Duration repairInterval) {
    this.files = files;
    this.repairInterval = repairInterval;
    this.endpoint = endpoint;
    this.machine = machine;
    this.nodes = nodes;
    endpoint.register(APPEND, events -> Stream.of(events).allMatch(this::storeEvent));
    endpoint.registerAsync(
        READ, query -> CompletableFuture.supplyAsync(() -> readFiles(query), diskThread));
    repairer = new AuditRepairer(files, endpoint, machine, diskThread);
    scheduleRepair();
  }

  private void scheduleRepair() {
    CompletableFuture.delayedExecutor(repairInterval.toNanos(), TimeUnit.NANOSECONDS, repairThread)
        .execute(this::repairCopies);
  }

  private void repairCopies() {
    try {
      repairer.repairCopies(MachineRing.create(nodes.get()));
    } catch (IOException | DeltaspanException failure) {
      LOG.warn("cannot repair the audit log: {}", failure.toString());
    } finally {
      scheduleRepair();
    }
  }

  private static ExecutorService createThread(String name) {
    return new ThreadPoolExecutor(
        0,
        1,
        10,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(2 * MAX_PENDING_COUNT),
        Thread.ofPlatform().name(name).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Ignores an event whose id this node has recorded lately. Does not block. */
  public void recordEvent(AuditEvent event) {
    if (recentIds.putIfAbsent(event.eventId(), true) == null) {
      Entry entry = new Entry(machine, event);
      var _ = storeEvent(entry);
      if (unsent.offer(entry)) {
        senderThread.execute(this::sendEvents);
      }
    }
  }

  private boolean storeEvent(Entry entry) {
    boolean isQueued = unwritten.offer(entry);
    if (isQueued) {
      diskThread.execute(this::writeEvents);
    }
    return isQueued;
  }

  private void writeEvents() {
    List<Entry> events = new ArrayList<>();
    try {
      if (unwritten.drainTo(events) > 0) {
        files.appendEntries(events);
      }
    } catch (IOException failure) {
      LOG.warn("cannot store {} audit events: {}", events.size(), failure.toString());
    }
  }

  /** Sends to the machines that follow this one by name, and skips those that fail. */
  private void sendEvents() {
    List<Entry> events = new ArrayList<>();
    if (unsent.drainTo(events) == 0) {
      return;
    }
    MachineRing ring = MachineRing.EMPTY;
    try {
      ring = MachineRing.create(nodes.get());
    } catch (DeltaspanException failure) {
      LOG.warn("cannot copy {} audit events: {}", events.size(), failure.getMessage());
    }
    int copyCount = 1;
    for (StorageNode node : ring.streamFrom(machine).toList()) {
      if (copyCount < COPY_COUNT
          && !node.machine().equals(machine)
          && endpoint
              .call(node.address(), APPEND, events.toArray(Entry[]::new), TIMEOUT)
              .exceptionally(_ -> false)
              .join()) {
        copyCount++;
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
