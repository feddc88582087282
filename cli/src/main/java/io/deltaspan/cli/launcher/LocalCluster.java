package io.deltaspan.cli.launcher;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LocalFiles;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.transport.ScalingRules;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Node processes on loopback, with simulated machine labels. Settings, credentials, pids and logs
 * are in the cluster's directory but outside the node directories, so that a node's directory may
 * be emptied, rolled back or damaged while the node is stopped.
 *
 * <p>The processes outlive this JVM unless {@link #stop} or {@link #kill} is called.
 */
public final class LocalCluster {
  private static final String SETTINGS_FILE_NAME = "cluster.json";

  private static final String DIRECTIVES_FILE_NAME = "compiler-directives.json";

  /**
   * A tiny node has too little work to repay the optimizing compiler, except in the index, whose
   * vector code is ten times slower without it (journal/thousand-nodes.md).
   */
  private static final List<Map<String, Object>> TINY_NODE_DIRECTIVES =
      List.of(
          Map.of("match", "io/deltaspan/engine/index/*.*", "c2", Map.of("Exclude", false)),
          Map.of("match", "*.*", "c2", Map.of("Exclude", true)));

  /** Addresses given to clients and to joining nodes; both learn the others from the cluster. */
  private static final int MAX_SEED_COUNT = 32;

  private static final Duration BASE_START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration FORMATION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final ClusterSettings settings;
  private final ClassArchive classArchive;
  private final List<LocalNode> nodes = new ArrayList<>();
  private volatile List<String> extraJavaOptions = List.of();

  private LocalCluster(Path directory, ClusterSettings settings) {
    this.directory = directory;
    this.settings = settings;
    classArchive = new ClassArchive(directory);
    for (String machine : settings.machines()) {
      int index = nodes.size();
      nodes.add(new LocalNode(directory, index, machine, settings.basePort() + 2 * index));
    }
  }

  /** Creates the cluster in {@code directory} or updates its settings; starts no process. */
  public static LocalCluster configure(Path directory, ClusterOptions options) {
    Path settingsFile = directory.resolve(SETTINGS_FILE_NAME);
    return runLocked(
        directory,
        () -> {
          boolean isNew = !Files.exists(settingsFile);
          ClusterSettings settings =
              isNew ? ClusterSettings.create(options) : readSettings(directory).update(options);
          LocalCluster cluster = new LocalCluster(resolveRealPath(directory), settings);
          if (isNew) {
            cluster.format();
          }
          LocalFiles.writePrivateJson(settingsFile, settings);
          if (settings.resources().isTiny()) {
            LocalFiles.writePrivateJson(
                directory.resolve(DIRECTIVES_FILE_NAME), TINY_NODE_DIRECTIVES);
          }
          List<String> httpAddresses =
              cluster.nodes.stream().limit(MAX_SEED_COUNT).map(LocalNode::getHttpAddress).toList();
          ClusterBootstrap.createClientConfig(
                  cluster.getCredentialsFile(), httpAddresses, settings.tls())
              .write(cluster.getClientConfigFile());
          return cluster;
        });
  }

  /** Opens an existing cluster. */
  public static LocalCluster open(Path directory) {
    if (!Files.exists(directory.resolve(SETTINGS_FILE_NAME))) {
      throw new DeltaspanException(
          ErrorCode.NOT_FOUND,
          directory
              + " holds no local cluster; pass the --data-dir that 'cluster start' was given");
    }
    ClusterSettings settings = readSettings(directory);
    return new LocalCluster(resolveRealPath(directory), settings);
  }

  private void format() {
    for (LocalNode node : nodes) {
      if (Files.exists(node.getDataDirectory())) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT,
            "%s exists but %s is missing; restore that file or use a new --data-dir"
                .formatted(node.getDataDirectory(), SETTINGS_FILE_NAME));
      }
    }
    ClusterBootstrap.formatCluster(getCredentialsFile(), nodes.getFirst().getDataDirectory());
  }

  private static ClusterSettings readSettings(Path directory) {
    Path file = directory.resolve(SETTINGS_FILE_NAME);
    try {
      ClusterSettings settings = Json.decode(Files.readAllBytes(file), ClusterSettings.class);
      FormatVersion.check(
          file.toString(), settings.formatVersion(), ClusterSettings.FORMAT_VERSION);
      return settings;
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read the cluster settings " + file, failure);
    }
  }

  private static Path resolveRealPath(Path directory) {
    try {
      return directory.toRealPath();
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot open " + directory, failure);
    }
  }

  /** Excludes other launchers of the same directory, which could format or start a node twice. */
  private static synchronized <T> T runLocked(Path directory, Supplier<T> action) {
    try {
      DurableFiles.createDirectories(directory);
      try (FileChannel lockFile =
              FileChannel.open(
                  directory.resolve("launcher.lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE);
          FileLock _ = lockFile.lock()) {
        return action.get();
      }
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot use the directory " + directory, failure);
    }
  }

  /** Adds JVM options to the nodes that this object starts from now on. */
  public LocalCluster setExtraJavaOptions(List<String> options) {
    extraJavaOptions = List.copyOf(options);
    return this;
  }

  /** Starts the nodes that are not running, and waits until the cluster accepts work. */
  public LocalCluster start() {
    runLocked(
        directory,
        () -> {
          if (nodes.size() <= MAX_SEED_COUNT) {
            nodes.forEach(this::startNode);
          } else {
            startInStages();
          }
          return this;
        });
    awaitReady();
    return this;
  }

  /**
   * Forms the cluster, builds the class archive, and then starts as many nodes at once as can run.
   */
  private void startInStages() {
    List<LocalNode> firstNodes = nodes.subList(0, 2 * settings.faultTolerance() + 1);
    if (classArchive.needsBuild() && !firstNodes.getLast().isRunning()) {
      List<String> options = new ArrayList<>(listJavaOptions());
      options.add(classArchive.getRecordingOption());
      firstNodes.getLast().start(options, listNodeArguments(firstNodes.getLast(), List.of()));
      firstNodes.forEach(this::startNode);
      // The voters of an existing cluster may be other nodes, so this wait may time out.
      DeltaspanClient client = createPollingClient();
      Polling.waitUntil(FORMATION_TIMEOUT, () -> findBlocker(client, firstNodes).isEmpty());
      classArchive.buildArchive(settings.resources().listJavaOptions());
    }
    int maxStartingCount = 2 * Runtime.getRuntime().availableProcessors();
    Deque<LocalNode> startedNodes = new ArrayDeque<>();
    for (LocalNode node : nodes) {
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
    node.start(listJavaOptions(), listNodeArguments(node, extraArguments));
  }

  private List<String> listJavaOptions() {
    List<String> directiveOptions =
        settings.resources().isTiny()
            ? List.of(
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:CompilerDirectivesFile=" + directory.resolve(DIRECTIVES_FILE_NAME))
            : List.of();
    return Stream.of(
            directiveOptions,
            settings.resources().listJavaOptions(),
            classArchive.listJavaOptions(),
            extraJavaOptions)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the options of the {@code node} command, except {@code --data-dir}. */
  public List<String> listNodeArguments(LocalNode node, List<String> extraArguments) {
    List<String> arguments = new ArrayList<>();
    Collections.addAll(
        arguments,
        "--listen=" + node.getAddress(),
        "--machine=" + node.getMachine(),
        "--credentials=" + getCredentialsFile(),
        "--memory=" + settings.resources().heapBytes(),
        "--threads=" + settings.resources().threadCount(),
        "--fault-tolerance=" + settings.faultTolerance(),
        "--timeout-scale=" + computeTimeoutScale(),
        settings.tls() ? "--tls" : "--no-tls");
    settings.importDirectories().forEach(path -> arguments.add("--import-dir=" + path));
    arguments.add(
        "--export-dir="
            + directory.resolve(Objects.requireNonNullElse(settings.exportDirectory(), "exports")));
    if (!extraArguments.contains("--join")) {
      nodes.stream()
          .limit(MAX_SEED_COUNT)
          .filter(seed -> seed.getIndex() != node.getIndex())
          .forEach(seed -> arguments.add("--join=" + seed.getAddress()));
    }
    arguments.addAll(extraArguments);
    return arguments;
  }

  /**
   * Returns the timeout scale that nodes need before a leader sets one. Half of the rule's value
   * suffices there, and keeps the election timeout, which is fixed at the start, short.
   */
  private int computeTimeoutScale() {
    double workersPerProcessor =
        (double) countWorkers() / Runtime.getRuntime().availableProcessors();
    return nodes.size() <= MAX_SEED_COUNT
        ? 1
        : Math.min(100, Math.ceilDiv(ScalingRules.computeTimeoutScale(workersPerProcessor), 2));
  }

  /** Waits until every node's current process has joined and the cluster accepts work. */
  public void awaitReady() {
    DeltaspanClient client = createPollingClient();
    Duration timeout = BASE_START_TIMEOUT.plusSeconds(nodes.size());
    AtomicReference<Optional<String>> blocker = new AtomicReference<>(Optional.empty());
    if (!Polling.waitUntil(
        timeout, () -> blocker.updateAndGet(previous -> findBlocker(client, nodes)).isEmpty())) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "the cluster is not ready after %d s: %s; %s"
              .formatted(
                  timeout.toSeconds(),
                  Objects.requireNonNull(blocker.get()).orElseThrow(),
                  nodes.getFirst().describeLog()));
    }
  }

  private DeltaspanClient createPollingClient() {
    return new DeltaspanClient(ClientConfig.read(getClientConfigFile()), Duration.ofSeconds(1));
  }

  /**
   * Returns why the cluster is not ready with its first nodes; throws if one of them has exited.
   */
  private static Optional<String> findBlocker(DeltaspanClient client, List<LocalNode> firstNodes) {
    long[] pids = firstNodes.stream().mapToLong(LocalCluster::requirePid).toArray();
    ClusterStatus status;
    try {
      status = client.getClusterStatus();
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        throw failure;
      }
      return Optional.of(failure.getMessage());
    }
    Set<Long> joinedPids =
        status.nodes().stream()
            .filter(node -> !node.state().equals("down"))
            .map(ClusterStatus.Node::pid)
            .collect(Collectors.toSet());
    return firstNodes.stream()
        .filter(node -> !joinedPids.contains(pids[node.getIndex()]))
        .map(node -> "node-" + node.getIndex() + " has not joined")
        .findFirst()
        .or(() -> Optional.ofNullable(status.writeRefusal()));
  }

  private static long requirePid(LocalNode node) {
    return node.findPid()
        .orElseThrow(
            () ->
                new DeltaspanException(
                    ErrorCode.INTERNAL,
                    "node-" + node.getIndex() + " has exited; " + node.describeLog()));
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

  /** Returns the launcher's node for an entry of the cluster's status. */
  public LocalNode findNode(ClusterStatus.Node status) {
    return nodes.stream()
        .filter(node -> node.getDataDirectory().equals(Path.of(status.dataDirectory())))
        .findFirst()
        .orElseThrow();
  }

  public int countWorkers() {
    return nodes.size() * settings.resources().threadCount();
  }

  public String describeNodes() {
    return "%d nodes (%d MiB and %d threads each) on %d simulated machines: all share this host and its disk"
        .formatted(
            nodes.size(),
            settings.resources().heapBytes() >> 20,
            settings.resources().threadCount(),
            nodes.stream().map(LocalNode::getMachine).distinct().count());
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getClientConfigFile() {
    return directory.resolve(ClientConfig.FILE_NAME);
  }

  public Path getCredentialsFile() {
    return directory.resolve(ClusterBootstrap.CREDENTIALS_FILE_NAME);
  }

  public DeltaspanClient createClient() {
    return new DeltaspanClient(ClientConfig.read(getClientConfigFile()));
  }
}
