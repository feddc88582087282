package io.deltaspan.cli;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.cli.launcher.ClusterBootstrap;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.OutputFiles;
import io.deltaspan.common.Json;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Start, stop, initialize and inspect clusters.",
    footer = {"%nExample:", "  deltaspan cluster start", "  deltaspan cluster status"},
    synopsisSubcommandLabel = "COMMAND")
final class ClusterCommand extends RecoveryCommands {
  private static final int MAX_ADDED_ADDRESS_COUNT = 16;

  @Command(
      name = "start",
      description =
          "Start node processes on this host, or those of an existing DIR that are not running.",
      sortOptions = false,
      footer = {
        "%nExample:",
        "  deltaspan cluster start --data-dir /tmp/cluster --nodes 8 --memory-per-node 2g",
        "  export DELTASPAN_CONFIG=/tmp/cluster/client.json"
      })
  void startCluster(@Mixin ClusterDirectoryOption directory, @Mixin ClusterOptions options) {
    LocalCluster cluster = LocalCluster.configure(directory.resolveDirectory(getMain()), options);
    getConsole().printNote(cluster.describeNodes());
    printStatus(cluster.start().createClient());
    Path selectedFile =
        Objects.requireNonNullElseGet(
            Main.findSelectedConfig(null), ClusterDirectoryOption::getDefaultConfigFile);
    getConsole()
        .printNote(
            selectedFile.equals(cluster.getClientConfigFile())
                ? "ready"
                : "ready; to use it: export DELTASPAN_CONFIG=" + cluster.getClientConfigFile());
  }

  @Command(
      name = "stop",
      description = "Stop the nodes that 'cluster start' started. Their data stays.",
      footer = {"%nExample:", "  deltaspan cluster stop --data-dir /tmp/cluster"})
  void stopCluster(@Mixin ClusterDirectoryOption directory) {
    LocalCluster cluster = LocalCluster.open(directory.resolveDirectory(getMain()));
    long runningCount = cluster.getNodes().stream().filter(LocalNode::isRunning).count();
    cluster.stop();
    getConsole()
        .printResult(Map.of("stopped_count", runningCount), "stopped " + runningCount + " nodes");
  }

  @Command(
      name = "status",
      description = "Show the nodes and the health of the replicas.",
      footer = {"%nExample:", "  deltaspan cluster status --json"})
  void showStatus(@Mixin ClusterDirectoryOption directory) {
    Path file = Main.findConfigFile(directory.findConfigFile(getMain()));
    printStatus(getMain().createClient(ClientConfig.read(file)).failOnRecoveryWait());
  }

  @Command(
      name = "wait",
      description =
          "Wait until the cluster has all its copies and voters, and no node is draining. Fails after the timeout.",
      footer = {
        "%nExamples:",
        "  deltaspan cluster drain 7 && deltaspan cluster wait --timeout 1h",
        "  ssh b systemctl restart deltaspan && deltaspan cluster wait --machine b"
      })
  void waitForRedundancy(
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "10m",
              converter = DurationConverter.class,
              description = "Such as 90s or 1h (default: 10m).")
          Duration timeout,
      @Option(
              names = "--machine",
              paramLabel = "NAME",
              description =
                  "Also wait until every node of this machine is up; use it after a restart. Repeatable.")
          @Nullable List<String> machines) {
    DeltaspanClient client = new DeltaspanClient(getMain().readConfig(), Duration.ofSeconds(1));
    ClusterStatus status =
        Redundancy.waitUntilFull(
            client::getClusterStatus,
            Objects.requireNonNullElse(machines, List.of()),
            timeout,
            getConsole()::printNote);
    List<String> downMachines =
        status.nodes().stream()
            .filter(node -> node.state().equals("down"))
            .map(ClusterStatus.Node::machine)
            .distinct()
            .toList();
    if (!downMachines.isEmpty()) {
      getConsole()
          .printNote(
              "warning: nodes are down on %s, and others have taken their copies; after a restart, wait with --machine"
                  .formatted(String.join(", ", downMachines)));
    }
    getConsole().printResult(status, "redundancy is full");
  }

  @Command(
      name = "drain",
      description =
          "Move a node's data and duties to the others. It may be stopped once 'cluster wait' returns.",
      footer = {"%nExample:", "  deltaspan cluster drain 7"})
  void drainNodes(
      @Parameters(paramLabel = "NODE", arity = "0..1", description = "The id in 'cluster status'.")
          @Nullable Integer nodeId,
      @Option(
              names = "--machine",
              paramLabel = "NAME",
              description = "Drain all nodes of this machine.")
          @Nullable String machine) {
    requireUsage((nodeId == null) != (machine == null), "pass either NODE or --machine");
    DeltaspanClient client = createClient();
    client.drainNodes(
        nodeId != null ? List.of(nodeId) : listNodeIds(client.getClusterStatus().nodes(), machine));
    printStatus(client);
  }

  /** Refuses a name that a dead machine shares with its replacement. */
  private List<Integer> listNodeIds(List<ClusterStatus.Node> allNodes, @Nullable String machine) {
    List<ClusterStatus.Node> nodes =
        allNodes.stream().filter(node -> node.machine().equals(machine)).toList();
    requireUsage(!nodes.isEmpty(), "the cluster has no machine '" + machine + "'");
    Function<ClusterStatus.Node, String> getHost =
        node -> node.address().replaceFirst(":\\d+$", "");
    Set<String> liveHosts =
        nodes.stream()
            .filter(node -> !node.state().equals("down") && !node.state().equals("drained"))
            .map(getHost)
            .collect(Collectors.toSet());
    List<Integer> replacedIds =
        nodes.stream()
            .filter(node -> node.state().equals("down") && !liveHosts.contains(getHost.apply(node)))
            .map(ClusterStatus.Node::id)
            .toList();
    requireUsage(
        liveHosts.isEmpty() || replacedIds.isEmpty(),
        "machine '%s' runs at %s, and its nodes %s at another host are down; pass each NODE to drain"
            .formatted(machine, liveHosts, replacedIds));
    return nodes.stream().map(ClusterStatus.Node::id).toList();
  }

  @Command(
      name = "init",
      description = "Format the first node of a cluster of separate machines. Run it exactly once.",
      footer = {
        "%nExample:",
        "  deltaspan cluster init --data-dir /var/lib/deltaspan --join a:7400,b:7400,c:7400",
        "Then copy credentials.json to the other machines, and run 'deltaspan node' on all."
      })
  void initializeCluster(
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIR",
              description = "The first node's data directory.")
          Path directory,
      @Option(
              names = "--join",
              split = ",",
              paramLabel = "HOST:PORT",
              description =
                  "Node addresses for client.json, as passed to 'node --join' (default: this host's name and port 7400).")
          @Nullable List<String> nodeAddresses,
      @Option(
              names = "--tls",
              negatable = true,
              description =
                  "As the nodes will be started (default: TLS unless --join is on loopback).")
          @Nullable Boolean tlsOption) {
    List<HostAndPort> addresses =
        nodeAddresses == null
            ? List.of(new HostAndPort(HostAndPort.getLocalHostName(), HostAndPort.DEFAULT_PORT))
            : nodeAddresses.stream().map(HostAndPort::parse).toList();
    boolean tls =
        tlsOption != null
            ? tlsOption
            : (nodeAddresses == null || !addresses.getFirst().isLoopback());
    Path credentialsFile = directory.resolve(ClusterBootstrap.CREDENTIALS_FILE_NAME);
    Path clientFile = directory.resolve(ClientConfig.FILE_NAME);
    ClusterBootstrap.formatCluster(credentialsFile, directory);
    List<String> httpAddresses = addresses.stream().map(HostAndPort::formatHttpAddress).toList();
    ClusterBootstrap.createClientConfig(credentialsFile, httpAddresses, tls).write(clientFile);
    getConsole()
        .printResult(
            Map.of(
                "credentials", credentialsFile.toString(), "client_config", clientFile.toString()),
            "wrote " + credentialsFile + " for the nodes and " + clientFile + " for the clients");
  }

  @Command(
      name = "refresh-config",
      description = "Write a client.json with the addresses of the machines that are up now.",
      footer = {
        "%nExample:",
        "  deltaspan cluster refresh-config --config client.json --output client.json"
      })
  void refreshConfig(
      @Option(
              names = "--output",
              required = true,
              paramLabel = "FILE",
              description = "The file to write or replace.")
          Path outputFile) {
    ClientConfig config = refreshAddresses(getMain().readConfig(), createClient());
    if (OutputFiles.isStandardOutput(outputFile)) {
      getConsole().printResult(config, new String(Json.encode(config), StandardCharsets.UTF_8));
      return;
    }
    config.write(outputFile);
    getConsole()
        .printResult(
            Map.of("addresses", config.addresses()),
            "wrote " + config.addresses().size() + " addresses to " + outputFile);
  }

  /**
   * Adds one node of some machines that are up. The given addresses stay, since they may be a
   * proxy's.
   */
  static ClientConfig refreshAddresses(ClientConfig config, DeltaspanClient client) {
    Map<String, String> addressesByMachine = new LinkedHashMap<>();
    client.getClusterStatus().nodes().stream()
        .filter(node -> node.state().equals("up"))
        .forEach(node -> addressesByMachine.putIfAbsent(node.machine(), node.httpAddress()));
    List<String> addresses =
        Stream.concat(
                config.addresses().stream(),
                addressesByMachine.values().stream().limit(MAX_ADDED_ADDRESS_COUNT))
            .distinct()
            .toList();
    return new ClientConfig(addresses, config.token(), config.certificate());
  }
}
