package io.deltaspan.cli.launcher;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * What the user asks of a local cluster. An option that is not set keeps the value stored in the
 * cluster's directory or, for a new cluster, gets a default that fits the host.
 */
public final class ClusterOptions {
  @Option(names = "--nodes", paramLabel = "N", description = "Node processes (default: 5).")
  @Nullable Integer nodeCount;

  @Option(names = "--machines", paramLabel = "M", description = "Simulated machines (default: N).")
  @Nullable Integer machineCount;

  @Option(
      names = "--zones",
      paramLabel = "Z",
      description = "Simulated zones, which the machines join in turn (default: M).")
  @Nullable Integer zoneCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "First of 2N consecutive ports (default: a free range).")
  @Nullable Integer basePort;

  @Option(
      names = "--memory-per-node",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "Heap of each node, such as 2g (default: 70%% of the host's memory / N).")
  @Nullable Long heapBytes;

  @Option(
      names = "--threads-per-node",
      paramLabel = "T",
      description = "Workers of each node (default: processors / N).")
  @Nullable Integer threadCount;

  @Option(
      names = "--fault-tolerance",
      paramLabel = "F",
      description = "Machines that may be lost, 0 to 2 (default: 2). Needs 2F + 1 machines.")
  @Nullable Integer faultTolerance;

  @Option(names = "--tls", description = "Use TLS although all links are on loopback.")
  @Nullable Boolean tls;

  @Option(
      names = "--import-dir",
      converter = LocationConverter.class,
      paramLabel = "DIR",
      description =
          "A directory or s3://BUCKET/PREFIX that 'load --server-side' may read. Repeatable.")
  @Nullable List<String> importDirectories;

  @Option(
      names = "--export-dir",
      converter = LocationConverter.class,
      paramLabel = "DIR",
      description =
          "The directory or s3://BUCKET/PREFIX of 'export --server-output' and backups (default: exports in the data directory).")
  @Nullable String exportDirectory;

  public ClusterOptions setNodeCount(int value) {
    nodeCount = value;
    return this;
  }

  public ClusterOptions setMachineCount(int value) {
    machineCount = value;
    return this;
  }

  public ClusterOptions setBasePort(@Nullable Integer value) {
    basePort = value;
    return this;
  }

  public ClusterOptions setHeapBytes(long value) {
    heapBytes = value;
    return this;
  }

  public ClusterOptions setThreadCount(int value) {
    threadCount = value;
    return this;
  }

  public ClusterOptions setFaultTolerance(int value) {
    faultTolerance = value;
    return this;
  }
}
