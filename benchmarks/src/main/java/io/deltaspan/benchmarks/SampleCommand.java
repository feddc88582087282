package io.deltaspan.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a line of this machine's {@link Counter}s per interval, for {@link TimelineCommand}. */
@Command(
    name = "sample",
    description = "Print this machine's CPU and network counters until a node's process ends.")
final class SampleCommand extends ReportCommand {
  /** The columns of a line. CPU times are in ticks of Linux's {@code /proc}. */
  enum Counter {
    EPOCH_MILLIS,
    NODE_USER,
    BUSY,
    STOLEN,
    DISK_WAIT,
    IDLE,
    SENT_BYTES
  }

  private static final Duration INTERVAL = Duration.ofMillis(100);

  @Parameters(paramLabel = "PID", description = "The node's process id.")
  long pid;

  @Option(names = "--interface", description = "The network interface (default: eth0).")
  String interfaceName = "eth0";

  @Override
  public Integer call() throws IOException, InterruptedException {
    ProcessHandle node = ProcessHandle.of(pid).orElseThrow();
    while (node.isAlive()) {
      printOutput("%s%n", readSample().mapToObj(Long::toString).collect(Collectors.joining(" ")));
      Thread.sleep(INTERVAL);
    }
    return CommandLine.ExitCode.OK;
  }

  LongStream readSample() throws IOException {
    // User, nice, system, idle, iowait, irq, softirq and steal.
    long[] ticks =
        Arrays.stream(Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +"))
            .skip(1)
            .mapToLong(Long::parseLong)
            .toArray();
    // The fields after the command's name start with the state; utime is the twelfth.
    String status = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
    Path sentBytes = Path.of("/sys/class/net", interfaceName, "statistics/tx_bytes");
    return LongStream.of(
        System.currentTimeMillis(),
        Long.parseLong(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[11]),
        ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6],
        ticks[7],
        ticks[4],
        ticks[3],
        Long.parseLong(Files.readString(sentBytes).strip()));
  }
}
