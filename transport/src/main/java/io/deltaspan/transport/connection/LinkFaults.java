package io.deltaspan.transport.connection;

import io.deltaspan.transport.NettyEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injected faults of the links that leave one node, by the destination's advertised address. A
 * blocked link holds its bytes, as TCP does while packets are lost: the stream resumes if the link
 * heals in time, and otherwise the connection times out.
 *
 * @param bytesPerSecond the limit of all links together, or 0
 * @param lossPercent the share of writes that arrive only after a retransmission timeout
 * @param dropTimeMillis connections that were opened before this time never deliver anything
 */
public record LinkFaults(
    Set<String> blockedAddresses,
    Map<String, Duration> delays,
    long bytesPerSecond,
    long lossPercent,
    long dropTimeMillis) {
  /** Applies the faults that have a state to one connection. */
  static final class Sender {
    private static final long RETRANSMISSION_NANOS = Duration.ofMillis(200).toNanos();

    /** Tests limit at most one node of a process. */
    private static final AtomicLong LINK_FREE_AT_NANOS = new AtomicLong(System.nanoTime());

    private final long openedAtMillis = System.currentTimeMillis();
    private long sendAtNanos = System.nanoTime();
    private boolean isLossDecided;

    /** Returns whether the next chunk must wait. */
    boolean isDelayed(LinkFaults faults) {
      long nowNanos = System.nanoTime();
      if (!isLossDecided && ThreadLocalRandom.current().nextInt(100) < faults.lossPercent) {
        sendAtNanos = Math.max(sendAtNanos, nowNanos) + RETRANSMISSION_NANOS;
      }
      isLossDecided = true;
      return openedAtMillis < faults.dropTimeMillis || nowNanos < sendAtNanos;
    }

    void recordChunk(LinkFaults faults, int byteCount) {
      isLossDecided = false;
      if (faults.bytesPerSecond > 0) {
        long durationNanos = byteCount * 1_000_000_000L / faults.bytesPerSecond;
        sendAtNanos =
            LINK_FREE_AT_NANOS.updateAndGet(
                nanos -> Math.max(nanos, System.nanoTime()) + durationNanos);
      }
    }
  }

  public LinkFaults(Set<String> blockedAddresses, Map<String, Duration> delays) {
    this(blockedAddresses, delays, 0, 0, 0);
  }

  public static final LinkFaults NONE = new LinkFaults(Set.of(), Map.of());

  private static final Logger LOGGER = LoggerFactory.getLogger(LinkFaults.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * Applies {@code file} to {@code endpoint} until that is closed. Each line is {@code ADDRESS}
   * (blocked), {@code ADDRESS DELAY_MILLISECONDS}, or {@code NAME=VALUE} for a numeric component of
   * this record. A missing file means no faults. Replace the file by renaming, so that it is never
   * read half written.
   */
  public static void watchFile(NettyEndpoint endpoint, Path file) {
    Runnable reload =
        () -> {
          try {
            endpoint.setLinkFaults(
                Files.exists(file) ? parseLines(Files.readAllLines(file)) : NONE);
          } catch (IOException | NumberFormatException failure) {
            LOGGER.warn("cannot read link faults from {}: {}", file, failure.toString());
          }
        };
    reload.run();
    var _ = endpoint.getNetwork().schedulePeriodically(reload, POLL_INTERVAL);
  }

  private static LinkFaults parseLines(List<String> lines) {
    Set<String> blockedAddresses = new HashSet<>();
    Map<String, Duration> delays = new HashMap<>();
    Map<String, Long> numbers = new HashMap<>();
    for (String line : lines) {
      String[] fields = line.strip().split("\\s+|=", 2);
      if (line.contains("=")) {
        numbers.put(fields[0], Long.parseLong(fields[1]));
      } else if (fields.length == 2) {
        delays.put(fields[0], Duration.ofMillis(Long.parseLong(fields[1])));
      } else if (!line.isBlank()) {
        blockedAddresses.add(fields[0]);
      }
    }
    return new LinkFaults(
        blockedAddresses,
        delays,
        numbers.getOrDefault("bytesPerSecond", 0L),
        numbers.getOrDefault("lossPercent", 0L),
        numbers.getOrDefault("dropTimeMillis", 0L));
  }

  /** Returns whether {@code message} must not be sent to {@code address} yet. */
  boolean isHeld(String address, Message message) {
    Duration delay = delays.get(address);
    return blockedAddresses.contains(address)
        || (delay != null && System.nanoTime() - message.createdNanos() < delay.toNanos());
  }
}
