package io.deltaspan.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;

/** The TCP segments that this machine has sent, and how many of them were retransmissions. */
public record TcpCounters(long sentCount, long retransmittedCount) {
  private static final Path FILE = Path.of("/proc/net/snmp");

  /** Returns zeros where the operating system does not provide the counters. */
  public static TcpCounters readCounters() {
    try {
      List<List<String>> rows =
          Files.readAllLines(FILE).stream()
              .filter(line -> line.startsWith("Tcp:"))
              .map(line -> List.of(line.split(" ", -1)))
              .toList();
      ToLongFunction<String> column =
          name -> Long.parseLong(rows.getLast().get(rows.getFirst().indexOf(name)));
      return new TcpCounters(column.applyAsLong("OutSegs"), column.applyAsLong("RetransSegs"));
    } catch (IOException | RuntimeException _) {
      return new TcpCounters(0, 0);
    }
  }

  public TcpCounters subtract(TcpCounters earlier) {
    return new TcpCounters(
        sentCount - earlier.sentCount, retransmittedCount - earlier.retransmittedCount);
  }
}
