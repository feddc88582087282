package io.deltaspan.cli;

import io.deltaspan.cli.launcher.ByteSizeConverter;
import io.deltaspan.cli.launcher.ClusterBootstrap;
import io.deltaspan.cli.launcher.LocationConverter;
import io.deltaspan.cli.launcher.NodeResources;
import io.deltaspan.server.EssentialThreads;
import io.deltaspan.server.NodeConfig;
import io.deltaspan.server.NodeServer;
import io.deltaspan.server.NonBlockingLog;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description =
        "Run one node in the foreground. One node of a new cluster needs 'cluster init' first.",
    sortOptions = false,
    footer = {
      "%nExample:",
      "  deltaspan node --data-dir /var/lib/deltaspan --listen b:7400 --join a:7400,c:7400"
    })
final class NodeCommand extends BaseCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "This node's storage.")
  Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Address for other nodes; HTTP uses PORT + 1 (default: 127.0.0.1:7400).")
  String listenAddress = "127.0.0.1:" + HostAndPort.DEFAULT_PORT;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description =
          "Address at which others reach this node (default: --listen, with the host name for 0.0.0.0).")
  @Nullable String advertisedAddress;

  @Option(
      names = "--moved-from",
      paramLabel = "HOST:PORT",
      description =
          "The address that this node had before it moved. Without it, DIR is refused at a new address as a copy.")
  @Nullable String previousAddress;

  @Option(
      names = "--machine",
      paramLabel = "LABEL",
      description = "The failure domain (default: the host name).")
  @Nullable String machine;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "The rack or availability zone (default: a zone for each machine).")
  @Nullable String zone;

  @Option(
      names = "--join",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Addresses of other nodes.")
  List<String> joinAddresses = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      description = "A copy of the file that 'cluster init' wrote (default: DIR/credentials.json).")
  @Nullable Path credentialsFile;

  @Option(names = "--threads", paramLabel = "T", description = "Workers (default: all processors).")
  @Nullable Integer threadCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "The heap, such as 24g (default: 70%% of the host's memory).")
  @Nullable Long heapBytes;

  @Option(
      names = "--import-dir",
      converter = LocationConverter.class,
      paramLabel = "DIR",
      description =
          "A directory or s3://BUCKET/PREFIX that 'load --server-side' may read. Repeatable.")
  List<String> importDirectories = new ArrayList<>();

  @Option(
      names = "--export-dir",
      converter = LocationConverter.class,
      paramLabel = "DIR",
      description =
          "Where 'export --server-output' and 'backup create' write: a directory that all nodes share, or s3://BUCKET/PREFIX.")
  @Nullable String exportDirectory;

  @Option(
      names = "--fault-tolerance",
      paramLabel = "F",
      description =
          "Machines that may be lost, 0 to 2 (default: 2). Fixed when the cluster forms, by the option of its first node.")
  int faultTolerance = ClusterBootstrap.MAX_FAULT_TOLERANCE;

  /**
   * For the local launcher, whose machine labels hide from the leader that all nodes share a host.
   */
  @Option(names = "--timeout-scale", hidden = true)
  int timeoutScale = 1;

  @Option(
      names = "--tls",
      negatable = true,
      description = "Use TLS (default: unless listening on loopback).")
  @Nullable Boolean tls;

  /** bin/deltaspan asks for the options with which to start the node's JVM. */
  @Option(names = "--print-java-options", hidden = true)
  boolean printJavaOptions;

  /** deploy/install-node validates the options and the credentials without starting the node. */
  @Option(names = "--check-credentials", hidden = true)
  boolean checkCredentials;

  @Override
  public Integer call() throws Exception {
    NodeResources resources = NodeResources.divideHost(1).override(heapBytes, threadCount);
    NodeConfig config = createConfig(resources);
    if (printJavaOptions) {
      boolean isDedicated = heapBytes == null && !HostAndPort.parse(listenAddress).isLoopback();
      List<String> options =
          isDedicated ? resources.listDedicatedJavaOptions() : resources.listJavaOptions();
      commandSpec.commandLine().getOut().println(String.join(" ", options));
    } else if (checkCredentials) {
      var _ = ClusterCredentials.read(config.credentialsFile());
    } else {
      NonBlockingLog.install();
      EssentialThreads.installHandler();
      NodeServer.start(config).awaitTermination();
    }
    return CommandLine.ExitCode.OK;
  }

  private NodeConfig createConfig(NodeResources resources) {
    HostAndPort listen = HostAndPort.parse(listenAddress);
    HostAndPort advertised =
        advertisedAddress != null
            ? HostAndPort.parse(advertisedAddress)
            : listen.isWildcard()
                ? new HostAndPort(HostAndPort.getLocalHostName(), listen.port())
                : listen;
    Path credentials =
        Objects.requireNonNullElse(
            credentialsFile, dataDirectory.resolve(ClusterBootstrap.CREDENTIALS_FILE_NAME));
    requireUsage(
        !Files.notExists(credentials),
        credentials
            + " does not exist: copy it from the node on which 'deltaspan cluster init' ran, or pass --credentials");
    ClusterBootstrap.checkFaultTolerance(faultTolerance);
    requireUsage(zone == null || !zone.isBlank(), "--zone must not be empty");
    requireUsage(timeoutScale >= 1, "--timeout-scale must be at least 1, but is " + timeoutScale);
    return new NodeConfig(
        dataDirectory.toAbsolutePath(),
        listen.toString(),
        advertised.toString(),
        previousAddress == null ? null : HostAndPort.parse(previousAddress).toString(),
        machine != null ? machine : HostAndPort.getLocalHostName(),
        zone,
        joinAddresses.stream().map(address -> HostAndPort.parse(address).toString()).toList(),
        credentials,
        resources.threadCount(),
        NodeResources.countHostProcessors(),
        resources.getBudgetBytes(),
        faultTolerance,
        timeoutScale,
        tls != null ? tls : !listen.isLoopback(),
        importDirectories,
        exportDirectory);
  }
}
