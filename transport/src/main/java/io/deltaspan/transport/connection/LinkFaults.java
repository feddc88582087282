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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injected faults of the links that leave one node, by the destination's advertised address. A
 * blocked link holds its bytes, as TCP does while packets are lost: the stream resumes if the link
 * heals in time, and otherwise the connection times out.
 */
public record LinkFaults(Set<String> blockedAddresses, Map<String, Duration> delays) {
  public static final LinkFaults NONE = new LinkFaults(Set.of(), Map.of());

  private static final Logger LOGGER = LoggerFactory.getLogger(LinkFaults.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * Applies {@code file} to {@code endpoint} until that is closed. Each line is {@code ADDRESS}
   * (blocked) or {@code ADDRESS DELAY_MILLISECONDS}. A missing file means no faults. Replace the
   * file by renaming, so that it is never read half written.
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
    for (String line : lines) {
      String[] fields = line.strip().split("\\s+", 2);
      if (fields.length == 2) {
        delays.put(fields[0], Duration.ofMillis(Long.parseLong(fields[1])));
      } else if (!line.isBlank()) {
        blockedAddresses.add(fields[0]);
      }
    }
    return new LinkFaults(blockedAddresses, delays);
  }

  /** Returns whether {@code message} must not be sent to {@code address} yet. */
  boolean isHeld(String address, Message message) {
    Duration delay = delays.get(address);
    return blockedAddresses.contains(address)
        || (delay != null && System.nanoTime() - message.createdNanos() < delay.toNanos());
  }
}
