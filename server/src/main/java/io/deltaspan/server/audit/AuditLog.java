package io.deltaspan.server.audit;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.AuditEvent;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
          && parseTime(event).toEpochMilli() >= sinceMillis;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final RpcMethod<AuditEvent[], Boolean> APPEND =
      RpcMethod.forJson("audit.append", AuditEvent[].class, Boolean.class);
  private static final RpcMethod<Query, AuditEvent[]> READ =
      RpcMethod.forJson("audit.read", Query.class, AuditEvent[].class);
  private static final int COPY_COUNT = 3;
  private static final long MAX_FILE_BYTES = 32 << 20;
  private static final int MAX_PENDING_COUNT = 4096;
  private static final int CONCURRENT_READ_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final AuditFiles files;
  private final RpcEndpoint endpoint;
  private final String machine;
  private final Supplier<List<NodeRecord>> nodes;
  private final Map<String, Boolean> recentIds =
      Caffeine.newBuilder().maximumSize(MAX_PENDING_COUNT).<String, Boolean>build().asMap();
  private final BlockingQueue<AuditEvent> unwritten = new LinkedBlockingQueue<>(MAX_PENDING_COUNT);
  private final BlockingQueue<AuditEvent> unsent = new LinkedBlockingQueue<>(MAX_PENDING_COUNT);
  private final ExecutorService diskThread = createThread("audit-disk");
  private final ExecutorService senderThread = createThread("audit-sender");

  public AuditLog(
      Path directory, RpcEndpoint endpoint, String machine, Supplier<List<NodeRecord>> nodes) {
    files = new AuditFiles(directory, MAX_FILE_BYTES);
    this.endpoint = endpoint;
    this.machine = machine;
    this.nodes = nodes;
    endpoint.register(APPEND, events -> Stream.of(events).allMatch(this::storeEvent));
    endpoint.registerAsync(
        READ, query -> CompletableFuture.supplyAsync(() -> readFiles(query), diskThread));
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

  private static Instant parseTime(AuditEvent event) {
    return Instant.parse(event.time());
  }

  /** Ignores an event whose id this node has recorded lately. Does not block. */
  public void recordEvent(AuditEvent event) {
    if (recentIds.putIfAbsent(event.eventId(), true) == null) {
      var _ = storeEvent(event);
      if (unsent.offer(event)) {
        senderThread.execute(this::sendEvents);
      }
    }
  }

  private boolean storeEvent(AuditEvent event) {
    boolean isQueued = unwritten.offer(event);
    if (isQueued) {
      diskThread.execute(this::writeEvents);
    }
    return isQueued;
  }

  private void writeEvents() {
    List<AuditEvent> events = new ArrayList<>();
    try {
      if (unwritten.drainTo(events) > 0) {
        files.appendEvents(events);
      }
    } catch (IOException failure) {
      LOG.warn("cannot store {} audit events: {}", events.size(), failure.toString());
    }
  }

  /** Sends to the machines that follow this one by name, and skips those that fail. */
  private void sendEvents() {
    List<AuditEvent> events = new ArrayList<>();
    if (unsent.drainTo(events) == 0) {
      return;
    }
    TreeMap<String, String> addresses = new TreeMap<>();
    try {
      nodes.get().stream()
          .filter(each -> each.state() == NodeRecord.State.UP)
          .forEach(each -> addresses.put(each.node().machine(), each.node().address()));
    } catch (DeltaspanException failure) {
      LOG.warn("cannot copy {} audit events: {}", events.size(), failure.getMessage());
    }
    int copyCount = 1;
    for (String address :
        Stream.concat(
                addresses.tailMap(machine, false).values().stream(),
                addresses.headMap(machine).values().stream())
            .toList()) {
      if (copyCount < COPY_COUNT
          && endpoint
              .call(address, APPEND, events.toArray(AuditEvent[]::new), TIMEOUT)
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
    TreeSet<AuditEvent> latest =
        new TreeSet<>(Comparator.comparing(AuditLog::parseTime).thenComparing(AuditEvent::eventId));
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
    senderThread.shutdown();
    diskThread.shutdown();
  }
}
