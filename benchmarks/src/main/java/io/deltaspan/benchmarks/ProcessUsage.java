package io.deltaspan.benchmarks;

import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * What a node's process uses, from Linux's {@code /proc}.
 *
 * @param socketCount inbound and outbound connections, and the listening sockets
 * @param memoryBytes the proportional set size, which divides shared pages among their processes
 */
record ProcessUsage(long socketCount, long threadCount, long memoryBytes, double cpuSeconds) {
  static ProcessUsage readUsage(LocalNode node) {
    long pid = node.findPid().orElseThrow();
    Path directory = Path.of("/proc", Long.toString(pid));
    try (Stream<Path> descriptors = Files.list(directory.resolve("fd"))) {
      return new ProcessUsage(
          descriptors.filter(ProcessUsage::isSocket).count(),
          readField(directory.resolve("status"), "Threads:"),
          readField(directory.resolve("smaps_rollup"), "Pss:") << 10,
          readCpuSeconds(node));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the largest resident set size that the process has had. */
  static long readPeakResidentBytes(LocalNode node) {
    try {
      return readField(
              Path.of("/proc", Long.toString(node.findPid().orElseThrow()), "status"), "VmHWM:")
          << 10;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static double readCpuSeconds(LocalNode node) {
    return ProcessHandle.of(node.findPid().orElseThrow())
            .orElseThrow()
            .info()
            .totalCpuDuration()
            .orElseThrow()
            .toMillis()
        / 1e3;
  }

  static double sumCpuSeconds(LocalCluster cluster) {
    return cluster.getNodes().stream().mapToDouble(ProcessUsage::readCpuSeconds).sum();
  }

  private static boolean isSocket(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
    } catch (IOException closed) {
      return false;
    }
  }

  private static long readField(Path file, String name) throws IOException {
    String line =
        Files.readAllLines(file).stream()
            .filter(each -> each.startsWith(name))
            .findFirst()
            .orElseThrow();
    return Long.parseLong(line.replaceAll("\\D", ""));
  }
}
