package io.deltaspan.cli.launcher;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.DeltaspanException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Node processes on loopback, with simulated machine labels. Settings, credentials, pids and logs
 * are in the cluster's directory but outside the node directories, so that a node's directory may
 * be emptied, rolled back or damaged while the node is stopped.
 *
 * <p>The processes outlive this JVM unless {@link #stop} or {@link #kill} is called.
 */
public final class LocalCluster {

  /** Addresses given to clients and to joining nodes; both learn the others from the cluster. */
  static final int MAX_SEED_COUNT = 32;

  private static final Duration BASE_START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration FORMATION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private final ClusterSettings settings;
  private final ClassArchive classArchive;
  private final NodeCommandLine commandLine;
  private final List<LocalNode> nodes = new ArrayList<>();
  private volatile List<String> extraJavaOptions = List.of();

  private LocalCluster(ClusterDirectory directory, ClusterSettings settings) {
    this.directory = directory;
    this.settings = settings;
    classArchive = new ClassArchive(directory.path());
    for (String machine : settings.machines()) {
      int index = nodes.size();
      nodes.add(new LocalNode(directory.path(), index, machine, settings.basePort() + 2 * index));
    }
    commandLine = new NodeCommandLine(directory, settings, listSeeds());
  }

  /** Creates the cluster in {@code path} or updates its settings; starts no process. */
  public static LocalCluster configure(Path path, ClusterOptions options) {
    ClusterDirectory directory = ClusterDirectory.create(path);
    return directory.runLocked(
        () -> {
          boolean isNew = !directory.hasSettings();
          ClusterSettings settings =
              isNew ? ClusterSettings.create(options) : open(path).updateSettings(options);
          LocalCluster cluster = new LocalCluster(directory, settings);
          if (isNew) {
            directory.format(cluster.nodes);
          }
          directory.writeSettings(settings);
          cluster.commandLine.writeCompilerDirectives();
          List<String> httpAddresses =
              cluster.listSeeds().stream().map(LocalNode::getHttpAddress).toList();
          ClusterBootstrap.createClientConfig(
                  directory.getCredentialsFile(), httpAddresses, settings.tls())
              .write(directory.getClientConfigFile());
          return cluster;
        });
  }

  private ClusterSettings updateSettings(ClusterOptions options) {
    if (options.nodeCount != null) {
      stopDrainedNodes();
    }
    return settings.update(options, nodes.size() - listUndrainedNodes().size());
  }

  /** Opens an existing cluster. */
  public static LocalCluster open(Path path) {
    ClusterDirectory directory = ClusterDirectory.open(path);
    return new LocalCluster(directory, directory.readSettings());
  }

  private List<LocalNode> listSeeds() {
    return nodes.stream().limit(MAX_SEED_COUNT).toList();
  }

  /** Adds JVM options to the nodes that this object starts from now on. */
  public LocalCluster setExtraJavaOptions(List<String> options) {
    extraJavaOptions = List.copyOf(options);
    return this;
  }

  /** Starts the undrained nodes that are not running, and waits until the cluster accepts work. */
  public LocalCluster start() {
    directory.runLocked(
        () -> {
          if (nodes.size() <= MAX_SEED_COUNT) {
            listUndrainedNodes().forEach(this::startNode);
          } else {
            startInStages();
          }
          directory.restrictModes();
          return this;
        });
    new ClusterReadiness(getClientConfigFile(), listUndrainedNodes())
        .requireReady(BASE_START_TIMEOUT.plusSeconds(nodes.size()));
    stopDrainedNodes();
    return this;
  }

  private List<LocalNode> listUndrainedNodes() {
    return nodes.stream().filter(node -> !node.isDrained()).toList();
  }

  /** Keeps the nodes whose drain has ended from starting again. Does nothing without a leader. */
  private void stopDrainedNodes() {
    if (nodes.stream().noneMatch(LocalNode::isRunning)) {
      return;
    }
    List<ClusterStatus.Node> entries;
    try {
      entries =
          new DeltaspanClient(ClientConfig.read(getClientConfigFile()), STATUS_TIMEOUT)
              .getClusterStatus()
              .nodes();
    } catch (DeltaspanException _) {
      return;
    }
    for (ClusterStatus.Node entry : entries) {
      if (entry.state().equals("drained") && !entry.voter()) {
        // Another process may have an emptied directory, and be about to register.
        nodes.stream()
            .filter(node -> node.getAddress().equals(entry.address()))
            .filter(node -> node.findPid().equals(OptionalLong.of(entry.pid())))
            .forEach(
                node -> {
                  node.kill();
                  node.markDrained();
                });
      }
    }
  }

  /**
   * Forms the cluster, builds the class archive, and then starts as many nodes at once as can run.
   */
  private void startInStages() {
    List<LocalNode> firstNodes = listUndrainedNodes().subList(0, 2 * settings.faultTolerance() + 1);
    if (classArchive.needsBuild() && !firstNodes.getLast().isRunning()) {
      List<String> options = new ArrayList<>(listJavaOptions());
      options.add(classArchive.getRecordingOption());
      firstNodes
          .getLast()
          .start(options, commandLine.listArguments(firstNodes.getLast(), List.of()));
      firstNodes.forEach(this::startNode);
      // The voters of an existing cluster may be other nodes, so this wait may time out.
      new ClusterReadiness(getClientConfigFile(), firstNodes).waitUntilReady(FORMATION_TIMEOUT);
      classArchive.buildArchive(settings.resources().listJavaOptions());
    }
    int maxStartingCount = 2 * Runtime.getRuntime().availableProcessors();
    Deque<LocalNode> startedNodes = new ArrayDeque<>();
    for (LocalNode node : listUndrainedNodes()) {
      if (startedNodes.size() == maxStartingCount) {
        LocalNode oldest = startedNodes.remove();
        Polling.waitUntil(BASE_START_TIMEOUT, () -> !oldest.isStarting());
      }
      startNode(node);
      startedNodes.add(node);
    }
  }

  /** Starts the process of {@code node} unless it is running, without waiting for it to join. */
  public void startNode(LocalNode node) {
    startNode(node, List.of());
  }

  /** Appends {@code extraArguments}, such as {@code --advertise}, to the {@code node} command. */
  public void startNode(LocalNode node, List<String> extraArguments) {
    node.start(listJavaOptions(), commandLine.listArguments(node, extraArguments));
  }

  private List<String> listJavaOptions() {
    return Stream.of(
            commandLine.listJavaOptions(), classArchive.listJavaOptions(), extraJavaOptions)
        .flatMap(List::stream)
        .toList();
  }

  /** Sends SIGTERM to every node, and kills those that are still running after a timeout. */
  public void stop() {
    nodes.forEach(node -> node.signalTermination(false));
    Polling.waitUntil(STOP_TIMEOUT, () -> nodes.stream().noneMatch(LocalNode::isRunning));
    kill();
  }

  /** Kills every node at once. */
  public void kill() {
    nodes.forEach(node -> node.signalTermination(true));
    nodes.forEach(LocalNode::kill);
  }

  public List<LocalNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  /**
   * Returns whether {@code configFile} is the one that a local cluster wrote into its directory.
   */
  public static boolean ownsConfig(Path configFile) {
    Path path = configFile.toAbsolutePath();
    return path.endsWith(ClientConfig.FILE_NAME)
        && new ClusterDirectory(Objects.requireNonNull(path.getParent())).hasSettings();
  }

  /** Returns the launcher's node for an entry of the cluster's status. */
  public LocalNode findNode(ClusterStatus.Node status) {
    return nodes.stream()
        .filter(node -> node.getDataDirectory().equals(Path.of(status.dataDirectory())))
        .findFirst()
        .orElseThrow();
  }

  public int countWorkers() {
    return settings.countWorkers();
  }

  public String describeNodes() {
    List<LocalNode> undrainedNodes = listUndrainedNodes();
    return "%d nodes (%d MiB and %d threads each) on %d simulated machines: all share this host and its disk"
        .formatted(
            undrainedNodes.size(),
            settings.resources().heapBytes() >> 20,
            settings.resources().threadCount(),
            undrainedNodes.stream().map(LocalNode::getMachine).distinct().count());
  }

  public Path getDirectory() {
    return directory.path();
  }

  public Path getClientConfigFile() {
    return directory.getClientConfigFile();
  }

  public Path getCredentialsFile() {
    return directory.getCredentialsFile();
  }

  public DeltaspanClient createClient() {
    return new DeltaspanClient(ClientConfig.read(getClientConfigFile()));
  }
}
