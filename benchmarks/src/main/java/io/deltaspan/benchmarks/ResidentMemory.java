package io.deltaspan.benchmarks;

import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Each node's peak resident memory since the cluster was idle, also across its restarts. */
final class ResidentMemory {
  private static final double MEBIBYTE = 1 << 20;

  private final LocalCluster cluster;
  private final long[] peakBytes;
  private final long idleBytes;

  /** Takes the current memory of {@code cluster} as that of idle processes. */
  ResidentMemory(LocalCluster cluster) {
    this.cluster = cluster;
    peakBytes = new long[cluster.getNodes().size()];
    updatePeaks();
    idleBytes = Arrays.stream(peakBytes).sum();
  }

  void updatePeaks() {
    // Only Linux reports the peak.
    if (Files.exists(Path.of("/proc/self/status"))) {
      List<LocalNode> nodes = cluster.getNodes();
      Arrays.setAll(
          peakBytes,
          index ->
              Math.max(peakBytes[index], ProcessUsage.readPeakResidentBytes(nodes.get(index))));
    }
  }

  void addMeasurements(Measurements measurements, long edgeCount) {
    long totalBytes = Arrays.stream(peakBytes).sum();
    if (totalBytes == 0) {
      return;
    }
    double meanBytes = (double) totalBytes / peakBytes.length;
    long maxBytes = Arrays.stream(peakBytes).max().orElseThrow();
    measurements.addValue("idle resident MiB, mean node", idleBytes / MEBIBYTE / peakBytes.length);
    measurements.addValue("peak resident MiB, mean node", meanBytes / MEBIBYTE);
    measurements.addValue("peak resident, largest node / mean", maxBytes / meanBytes);
    measurements.addValue(
        "peak resident bytes/edge beyond idle", (double) (totalBytes - idleBytes) / edgeCount);
  }
}
