package io.deltaspan.control.agent;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.SharedThreads;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.protocol.CarrierMonitor;
import io.deltaspan.control.protocol.HealthProtocol;
import io.deltaspan.control.protocol.HealthProtocol.Measurement;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.TaskGroup;
import io.deltaspan.storage.DiskMonitor;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reports this node's late writes and transfers, and measures its disk and its links for the
 * leader.
 *
 * <p>Durations count only the time in which this process ran, so neither a garbage collection nor
 * an overloaded host looks like a fault. Those of a link also leave out the time in which the I/O
 * threads were behind. A disk or link that is busy with real work is no fault either.
 */
public final class HealthAgent {
  private record TestWrite(CompletableFuture<?> completion, boolean isNew) {}

  private record Handover(List<NodeFault> faults, long expiryNanos) {}

  private static final Duration TIME_STEP = Duration.ofMillis(5);

  /** The most that one step of a wait counts, however long the process did not run. */
  private static final Duration MAX_TIME_STEP = Duration.ofMillis(12);

  /** I/O threads that have not served their sockets for this long are busy. */
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(30);

  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  // These durations are multiplied by the timeout scale.
  private static final Duration LATE_WRITE = Duration.ofMillis(200);
  private static final Duration TEST_FILE_INTERVAL = Duration.ofMillis(300);
  private static final Duration DISK_WINDOW = Duration.ofMillis(700);
  private static final Duration PING_WINDOW = Duration.ofMillis(500);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration LATE_PING = Duration.ofMillis(80);
  private static final Duration LATE_TRANSFER = Duration.ofMillis(125);
  private static final Duration IDLE_WINDOW = Duration.ofMillis(100);
  private static final Duration BUSY_WINDOW = Duration.ofSeconds(2);
  private static final Duration REACH_TIMEOUT = Duration.ofMillis(300);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);

  /** Just below TCP's shortest retransmission timeout. */
  private static final Duration MIN_LATE_PING = Duration.ofMillis(150);

  /** A disk that completes this many writes in the window is busy, not slow. */
  private static final int BUSY_WRITE_COUNT = 8;

  /** A link that carries this much, in both directions together, is busy, not slow. */
  private static final double BUSY_BYTES_PER_NANO = 0.03;

  /** The same for retransmissions, which congestion causes only near the speed of a usual link. */
  private static final double CONGESTED_BYTES_PER_NANO = 0.1;

  private static final int PING_COUNT = 150;

  /** This many late round trips with as many retransmissions show loss. */
  private static final int LATE_PING_LIMIT = 3;

  /**
   * Two late ones among this many are a fault in any case; rarer ones may be pauses of the peer.
   */
  private static final int FREQUENT_PING_COUNT = 20;

  /** The small transfer spares a very slow link the large one. */
  private static final int[] TRANSFER_BYTES = {160 << 10, 2 << 20};

  /** With a busy connection most losses are repaired quickly, and only TCP's counters show them. */
  private static final int MIN_RETRANSMISSION_COUNT = 6;

  private static final double MAX_LOSS_RATIO = 0.001;
  private static final double HIGH_LOSS_RATIO = 0.01;

  /** Round trips count up to this, since the queue of a slow link lengthens them too. */
  private static final Duration MAX_ROUND_TRIP = Duration.ofMillis(10);

  /**
   * A transfer is given up after this many times its limit, which busy processors cannot explain.
   */
  private static final int STALLED_TRANSFER_FACTOR = 4;

  private static final Measurement BUSY = new Measurement(null, true, Long.MAX_VALUE, 0);

  private final RpcEndpoint endpoint;
  private final DiskMonitor disk;
  private final SchedulingDelayMeter delays = new SchedulingDelayMeter();
  private final StolenTimeMeter stolenTime = new StolenTimeMeter(MachineCounters.readCounters());
  private volatile List<NodeFault> faults = List.of();
  private volatile Handover handover = new Handover(List.of(), System.nanoTime());
  private Future<?> unsyncedWrite = CompletableFuture.completedFuture(true);
  private CompletableFuture<?> durableWrite = CompletableFuture.completedFuture(true);
  private final AtomicLong testedWriteCount = new AtomicLong(-1);
  private long sampleCount;
  private long testedAtNanos = System.nanoTime();

  public HealthAgent(RpcEndpoint endpoint, DiskMonitor disk) {
    this.endpoint = endpoint;
    this.disk = disk;
    endpoint.register(HealthProtocol.ECHO, bytes -> bytes);
    endpoint.register(HealthProtocol.MEASURE_DISK, _ -> measureDisk());
    endpoint.register(HealthProtocol.MEASURE_LINK, this::measureLink);
    endpoint.register(HealthProtocol.FIND_UNREACHABLE, this::findUnreachable);
    endpoint.register(HealthProtocol.CONFIRM_IDLE, _ -> confirmIdle());
    endpoint.registerAsync(
        HealthProtocol.TEST_CONNECTION,
        address ->
            endpoint.testConnection(
                address, Duration.ofNanos(scaleDuration(HealthProtocol.CONNECTION_TEST_TIMEOUT))));
    endpoint.register(
        HealthProtocol.UPDATE_FAULTS,
        latest -> {
          handover =
              new Handover(List.of(latest), System.nanoTime() + scaleDuration(HANDOVER_TIMEOUT));
          updateFaults(List.of(latest));
          return true;
        });
  }

  void start(TaskGroup tasks) {
    // This loop must open no file and load no class, so the monitor's first check precedes it.
    CarrierMonitor.INSTANCE.checkCarriers();
    tasks.startLoop(
        "delays",
        new Signal(),
        SchedulingDelayMeter.INTERVAL,
        () -> {
          delays.recordWakeUp(System.nanoTime());
          CarrierMonitor.INSTANCE.checkCarriers();
        });
    tasks.startVirtualLoop("stolen-time", StolenTimeMeter.INTERVAL, this::sampleStolenTime);
  }

  /** Hundreds of nodes on one host read its counters less often. */
  private void sampleStolenTime() {
    if (++sampleCount % endpoint.getTimeoutScale() == 0) {
      stolenTime.recordCounters(MachineCounters.readCounters());
    }
  }

  /** Returns the faults that a leader last announced; the next leader starts from them. */
  public List<NodeFault> getFaults() {
    // A probe that was sent before a handover may arrive after it.
    Handover latest = handover;
    return System.nanoTime() - latest.expiryNanos() < 0 ? latest.faults() : faults;
  }

  void updateFaults(List<NodeFault> latest) {
    faults = latest;
    endpoint
        .getPeerHealth()
        .setExcludedAddresses(
            latest.stream()
                .filter(fault -> !fault.ended())
                .map(NodeFault::address)
                .collect(Collectors.toSet()));
  }

  /** Also tests the file system, since a node may hang in a write that is not a blob's. */
  synchronized HealthProtocol.Suspicions drainSuspicions() {
    if (unsyncedWrite.isDone()
        && System.nanoTime() - testedAtNanos > scaleDuration(TEST_FILE_INTERVAL)) {
      testedAtNanos = System.nanoTime();
      unsyncedWrite = startTestWrite(false);
    }
    return new HealthProtocol.Suspicions(
        disk.drainMaxDelayNanos() > scaleDuration(LATE_WRITE),
        endpoint.getPeerHealth().drainSuspects(),
        delays.getDelayMillis(),
        stolenTime.getStolenPercent(),
        stolenTime.getProcessorCount());
  }

  private synchronized boolean isUnsyncedWriteStalled() {
    return !unsyncedWrite.isDone() && System.nanoTime() - testedAtNanos > scaleDuration(LATE_WRITE);
  }

  private CompletableFuture<?> startTestWrite(boolean durable) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            disk.writeTestFile(durable);
          } catch (IOException failure) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, failure.toString());
          }
        },
        SharedThreads.POOL);
  }

  /** A write that hangs is not repeated, so a hung disk costs two threads. */
  private synchronized TestWrite getDurableWrite() {
    boolean isNew = durableWrite.isDone();
    if (isNew) {
      durableWrite = startTestWrite(true);
    }
    return new TestWrite(durableWrite, isNew);
  }

  private Measurement measureDisk() {
    DiskMonitor.Counters before = disk.getCounters();
    long windowNanos =
        scaleDuration(DISK_WINDOW) + DiskMonitor.NANOS_PER_BYTE * before.pendingBytes();
    long totalNanos = 0;
    long minNanos = windowNanos;
    while (totalNanos < windowNanos) {
      TestWrite test = getDurableWrite();
      CompletableFuture<?> write = test.completion();
      long nanos = measureWait(write, windowNanos - totalNanos);
      if (write.isCompletedExceptionally()) {
        return describeFault(
            NodeFault.Kind.FAILING_DISK,
            "a test write failed: " + DeltaspanException.from(write.exceptionNow()).getMessage());
      }
      minNanos = test.isNew() && write.isDone() ? Math.min(minNanos, nanos) : minNanos;
      if (minNanos < scaleDuration(LATE_WRITE) / 2) {
        return new Measurement(null, false, minNanos, 0);
      }
      totalNanos += nanos;
    }
    DiskMonitor.Counters after = disk.getCounters();
    long writeCount = after.writeCount() - before.writeCount();
    long writtenBytes = after.writtenBytes() - before.writtenBytes();
    if (writeCount >= BUSY_WRITE_COUNT
        || 2 * DiskMonitor.NANOS_PER_BYTE * writtenBytes > totalNanos) {
      return BUSY;
    }
    boolean isHung =
        writeCount == 0
            && (testedWriteCount.getAndSet(after.writeCount()) == after.writeCount()
                || isUnsyncedWriteStalled());
    NodeFault fault =
        createFault(
            isHung ? NodeFault.Kind.HUNG_DISK : NodeFault.Kind.SLOW_DISK,
            "its disk completed %d writes of %d KiB in all in %d ms"
                .formatted(writeCount, writtenBytes >> 10, totalNanos / 1_000_000));
    return new Measurement(fault, false, minNanos, 0);
  }

  private Measurement measureLink(String address) {
    // The first call to a peer may have to connect, which can take seconds in a large network.
    if (measureEcho(address, 0, scaleDuration(CONNECT_TIMEOUT)) >= scaleDuration(CONNECT_TIMEOUT)) {
      return BUSY;
    }
    long lateNanos = Math.max(MIN_LATE_PING.toNanos(), scaleDuration(LATE_PING));
    long minRoundTripNanos = Long.MAX_VALUE;
    long totalNanos = 0;
    int pingCount = 0;
    int lateCount = 0;
    boolean isFrequent = false;
    MachineCounters startCounters = MachineCounters.readCounters();
    long startBytes = endpoint.countTransferredBytes();
    while (pingCount < PING_COUNT
        && totalNanos < scaleDuration(PING_WINDOW) + lateCount * lateNanos
        && lateCount < LATE_PING_LIMIT
        && !isFrequent) {
      long nanos = measureEcho(address, 0, 2 * lateNanos);
      minRoundTripNanos = Math.min(minRoundTripNanos, nanos);
      totalNanos += nanos;
      pingCount++;
      lateCount += nanos > lateNanos ? 1 : 0;
      isFrequent = lateCount >= 2 && pingCount <= FREQUENT_PING_COUNT;
    }
    MachineCounters segments = startCounters.readIncrease();
    double lossRatio = (double) segments.retransmittedCount() / Math.max(1, segments.sentCount());
    boolean isLossy =
        lateCount > 0
            && lossRatio > MAX_LOSS_RATIO
            && segments.retransmittedCount()
                >= (lateCount == LATE_PING_LIMIT ? lateCount : MIN_RETRANSMISSION_COUNT);
    if (!isLossy && !isFrequent) {
      return measureTransfers(address, minRoundTripNanos, lossRatio);
    }
    long trafficBytes = endpoint.countTransferredBytes() - startBytes;
    if (trafficBytes > (isLossy ? CONGESTED_BYTES_PER_NANO : BUSY_BYTES_PER_NANO) * totalNanos) {
      return BUSY;
    }
    // Without retransmissions, late round trips beside other traffic have waited in a queue.
    boolean isLoss =
        minRoundTripNanos <= lateNanos
            && (isLossy || lossRatio > HIGH_LOSS_RATIO || trafficBytes < TRANSFER_BYTES[0]);
    String detail =
        "%d of %d round trips to %s took over %d ms, and %d of %d TCP segments were retransmitted"
            .formatted(
                lateCount,
                pingCount,
                address,
                lateNanos / 1_000_000,
                segments.retransmittedCount(),
                segments.sentCount());
    return new Measurement(
        createFault(isLoss ? NodeFault.Kind.PACKET_LOSS : NodeFault.Kind.SLOW_LINK, detail),
        false,
        Long.MAX_VALUE,
        isFrequent ? 1 : lossRatio);
  }

  private Measurement measureTransfers(String address, long roundTripNanos, double lossRatio) {
    // TCP needs several round trips to open its window.
    long lateNanos =
        scaleDuration(LATE_TRANSFER) + 16 * Math.min(roundTripNanos, scaleDuration(MAX_ROUND_TRIP));
    long stalledNanos = STALLED_TRANSFER_FACTOR * lateNanos;
    long nanos = 0;
    for (int sizeBytes : TRANSFER_BYTES) {
      long startBytes = endpoint.countTransferredBytes() + sizeBytes;
      MachineCounters startCounters = MachineCounters.readCounters();
      nanos = measureEcho(address, sizeBytes, lateNanos + 1);
      if (nanos > lateNanos) {
        // The first transfer may have had to connect, or have run in the interpreter.
        startBytes = endpoint.countTransferredBytes() + sizeBytes;
        nanos = measureEcho(address, sizeBytes, stalledNanos);
      }
      if (nanos > lateNanos) {
        // Encrypting the large transfer takes as long when the workers leave no processor free.
        if (sizeBytes > TRANSFER_BYTES[0]
            && nanos < stalledNanos
            && startCounters.readIncrease().isProcessorBusy()) {
          return new Measurement(null, true, nanos, lossRatio);
        }
        String detail =
            "sending %d KiB to %s and back took at least %d ms"
                .formatted(sizeBytes >> 10, address, nanos / 1_000_000);
        return endpoint.countTransferredBytes() - startBytes > BUSY_BYTES_PER_NANO * nanos
            ? BUSY
            : new Measurement(createFault(NodeFault.Kind.SLOW_LINK, detail), false, nanos, 1);
      }
    }
    return new Measurement(null, false, nanos, lossRatio);
  }

  private String[] findUnreachable(String[] addresses) {
    Map<String, CompletableFuture<Boolean>> answers = new TreeMap<>();
    Stream.of(addresses).forEach(address -> answers.put(address, new CompletableFuture<>()));
    CompletableFuture<?> all =
        CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new));
    for (Duration timeout : List.of(HealthProtocol.RECONNECT_DELAY, REACH_TIMEOUT)) {
      answers.forEach(
          (address, answer) -> {
            if (!answer.isDone()) {
              if (timeout.equals(REACH_TIMEOUT)) {
                endpoint.retireConnections(address);
              }
              var _ = sendEcho(address, 0).thenRun(() -> answer.complete(true));
            }
          });
      measureNetworkWait(all, scaleDuration(timeout));
    }
    answers.values().removeIf(Future::isDone);
    return answers.keySet().toArray(String[]::new);
  }

  /**
   * Returns once this node has had time to accept a connection: soon if it is idle, and after
   * {@link #BUSY_WINDOW} if its I/O threads have kept serving their sockets.
   */
  private boolean confirmIdle() {
    MachineCounters startCounters = MachineCounters.readCounters();
    long startNanos = System.nanoTime();
    CompletableFuture<?> never = new CompletableFuture<>();
    long countedNanos = measureNetworkWait(never, scaleDuration(IDLE_WINDOW));
    if (System.nanoTime() - startNanos <= countedNanos + MAX_POLL_DELAY.toNanos()
        && !startCounters.readIncrease().isProcessorBusy()) {
      return true;
    }
    while (System.nanoTime() - startNanos < scaleDuration(BUSY_WINDOW) * 3 / 2) {
      if (countedNanos >= scaleDuration(BUSY_WINDOW)) {
        return true;
      }
      countedNanos += measureNetworkWait(never, IDLE_WINDOW.toNanos());
    }
    throw new DeltaspanException(ErrorCode.UNAVAILABLE, endpoint.getAddress() + " is busy");
  }

  private CompletableFuture<byte[]> sendEcho(String address, int sizeBytes) {
    return endpoint.call(address, HealthProtocol.ECHO, new byte[sizeBytes], CALL_TIMEOUT);
  }

  /** Fails if the call does, since that says nothing about the link's speed. */
  private long measureEcho(String address, int sizeBytes, long limitNanos) {
    CompletableFuture<byte[]> echo = sendEcho(address, sizeBytes);
    long nanos = measureNetworkWait(echo, limitNanos);
    if (!echo.cancel(false)) {
      Futures.awaitResult(echo);
    }
    return nanos;
  }

  /**
   * Like {@link #measureWait}, but each poll of the sockets counts at most {@link #MAX_POLL_DELAY}.
   * A response may be waiting in its socket for the rest of that time.
   */
  private long measureNetworkWait(CompletableFuture<?> future, long limitNanos) {
    long waitedNanos = 0;
    while (waitedNanos < limitNanos && !future.isDone()) {
      CompletableFuture<?> poll = CompletableFuture.anyOf(future, endpoint.pollSockets());
      long stepNanos = measureWait(future, TIME_STEP.toNanos());
      stepNanos += measureWait(poll, CALL_TIMEOUT.toNanos());
      if (!poll.isDone()) {
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the I/O threads have stopped");
      }
      waitedNanos += Math.min(stepNanos, MAX_POLL_DELAY.toNanos());
    }
    return waitedNanos;
  }

  /**
   * Waits for any outcome, at most {@code limitNanos}; a pause of this process counts as a step.
   */
  private static long measureWait(Future<?> future, long limitNanos) {
    long waitedNanos = 0;
    while (waitedNanos < limitNanos && !future.isDone()) {
      long startNanos = System.nanoTime();
      try {
        future.get(TIME_STEP.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException | ExecutionException _) {
        // The loop's condition tells the two apart.
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw DeltaspanException.from(interruption);
      }
      waitedNanos += Math.min(System.nanoTime() - startNanos, MAX_TIME_STEP.toNanos());
    }
    return waitedNanos;
  }

  private Measurement describeFault(NodeFault.Kind kind, String detail) {
    return new Measurement(createFault(kind, detail), false, 0, 0);
  }

  private NodeFault createFault(NodeFault.Kind kind, String detail) {
    return new NodeFault(kind, endpoint.getAddress(), detail);
  }

  private long scaleDuration(Duration duration) {
    return duration.toNanos() * endpoint.getTimeoutScale();
  }
}
