package io.deltaspan.control.agent;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The kernel's counters for this machine. All are zero where the operating system lacks them.
 *
 * @param sentCount TCP segments
 * @param idleTicks the part of {@code totalTicks} in which a processor of this process had nothing
 *     to run
 * @param stolenTicks the part in which it had something to run, and its host ran something else
 * @param processorCount the processors of this process
 */
record MachineCounters(
    long sentCount,
    long retransmittedCount,
    long idleTicks,
    long stolenTicks,
    long totalTicks,
    int processorCount) {
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STOLEN_COLUMN = 8;

  static MachineCounters readCounters() {
    try {
      List<List<String>> tcp = readRows("/proc/net/snmp", "Tcp: ");
      ToLongFunction<String> column =
          name -> Long.parseLong(tcp.getLast().get(tcp.getFirst().indexOf(name)));
      long idleTicks = 0;
      long stolenTicks = 0;
      long totalTicks = 0;
      int processorCount = 0;
      String mask = readRows("/proc/self/status", "Cpus_allowed:").getFirst().getFirst();
      BigInteger processors = new BigInteger(mask.replace(",", ""), 16);
      for (List<String> row : readRows("/proc/stat", "cpu").stream().skip(1).toList()) {
        long[] fields = row.stream().mapToLong(Long::parseLong).toArray();
        if (processors.testBit((int) fields[0])) {
          idleTicks += fields[IDLE_COLUMN] + fields[IO_WAIT_COLUMN];
          stolenTicks += fields[STOLEN_COLUMN];
          processorCount++;
          totalTicks += LongStream.of(fields).skip(1).sum();
        }
      }
      return new MachineCounters(
          column.applyAsLong("OutSegs"),
          column.applyAsLong("RetransSegs"),
          idleTicks,
          stolenTicks,
          totalTicks,
          processorCount);
    } catch (IOException | RuntimeException _) {
      return new MachineCounters(0, 0, 0, 0, 0, 0);
    }
  }

  private static List<List<String>> readRows(String fileName, String prefix) throws IOException {
    return Files.readAllLines(Path.of(fileName)).stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> List.of(line.substring(prefix.length()).strip().split(" +", -1)))
        .toList();
  }

  /** Returns how much the counters have grown since they had these values. */
  MachineCounters readIncrease() {
    return readCounters().subtract(this);
  }

  MachineCounters subtract(MachineCounters earlier) {
    return new MachineCounters(
        sentCount - earlier.sentCount,
        retransmittedCount - earlier.retransmittedCount,
        idleTicks - earlier.idleTicks,
        stolenTicks - earlier.stolenTicks,
        totalTicks - earlier.totalTicks,
        processorCount);
  }

  /** Returns whether the processors were idle for less than a third of the time. */
  boolean isProcessorBusy() {
    return 3 * idleTicks < totalTicks;
  }
}
