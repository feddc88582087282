package io.deltaspan.faults;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.cli.Redundancy;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.RecoveryWait;
import io.deltaspan.server.NodeServer;
import io.deltaspan.storage.DiskMonitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A local cluster whose processes and links can be impaired. One node is a stopped spare. */
final class FaultyCluster implements AutoCloseable {
  static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  private static final int POLL_INTERVAL_MILLIS = 20;
  private static final int CLUSTER_SIZE = 9;
  private static final int MACHINE_COUNT = 8;
  private static final int VOTER_COUNT = 5;
  private static final long HEAP_BYTES = 512L << 20;

  /** A line of the {@code LinkFaults} file of {@code source}. */
  record LinkRule(LocalNode source, String line) {
    /** Delays what {@code source} sends to {@code target}, or blocks it if the delay is 0. */
    LinkRule(LocalNode source, LocalNode target, int delayMillis) {
      this(source, target.getAddress() + (delayMillis > 0 ? " " + delayMillis : ""));
    }
  }

  private final LocalCluster cluster;
  private final DeltaspanClient statusClient;
  private final List<LinkRule> linkRules = new ArrayList<>();
  private final Thread shutdownHook;
  private final boolean optimizesCode;
  private volatile LocalNode spareNode;

  FaultyCluster(Path directory, int threadCount) {
    this(directory, new ClusterOptions().setThreadCount(threadCount), false);
  }

  /** Without {@code optimizesCode}, the nodes start sooner but never use their SIMD kernels. */
  FaultyCluster(Path directory, ClusterOptions options, boolean optimizesCode) {
    this.optimizesCode = optimizesCode;
    cluster =
        LocalCluster.configure(
            directory,
            options
                .setNodeCount(CLUSTER_SIZE)
                .setMachineCount(MACHINE_COUNT)
                .setHeapBytes(HEAP_BYTES));
    statusClient = createClient("harness", Duration.ofSeconds(2));
    spareNode = cluster.getNodes().get(MACHINE_COUNT - 1);
    shutdownHook = new Thread(cluster::kill);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  DeltaspanClient createClient(String userName, Duration retryTimeout) {
    return new DeltaspanClient(getClientConfig(), retryTimeout, userName);
  }

  ClientConfig getClientConfig() {
    return ClientConfig.read(cluster.getClientConfigFile());
  }

  /** Returns all nodes but the spare. */
  List<LocalNode> listNodes() {
    return cluster.getNodes().stream().filter(node -> !node.equals(spareNode)).toList();
  }

  List<LocalNode> listNodes(String machine) {
    return listNodes().stream().filter(node -> node.getMachine().equals(machine)).toList();
  }

  LocalNode getSpareNode() {
    return spareNode;
  }

  /** Returns the nodes, but the spare, whose entry in the leader's status passes {@code filter}. */
  List<LocalNode> selectNodes(Predicate<ClusterStatus.Node> filter) {
    Set<String> addresses =
        awaitValue("a leader", this::findStatus).nodes().stream()
            .filter(filter)
            .map(ClusterStatus.Node::address)
            .collect(Collectors.toSet());
    return listNodes().stream().filter(node -> addresses.contains(node.getAddress())).toList();
  }

  /** Adds the spare node, drains {@code node}, and makes it the spare, with an empty disk. */
  void replaceNode(LocalNode node, Runnable duringDrain) {
    startNode(spareNode);
    awaitJoin(spareNode);
    DeltaspanClient operator = createClient("operator", RECOVERY_TIMEOUT);
    int nodeId = awaitJoin(node).id();
    operator.drainNode(nodeId);
    duringDrain.run();
    int currentId = awaitJoin(node).id();
    if (currentId != nodeId) {
      operator.drainNode(currentId);
    }
    awaitValue(
        "the drain of node-" + node.getIndex(),
        () -> findEntry(node).filter(entry -> entry.state().equals("drained")));
    spareNode = node;
    node.kill();
    DiskFaults.wipeDisk(node);
    DiskFaults.deleteBackup(node);
  }

  void restartNodes(List<LocalNode> nodes, Consumer<LocalNode> changeDisk, Runnable sustainFault) {
    nodes.forEach(LocalNode::kill);
    nodes.forEach(changeDisk);
    sustainFault.run();
    nodes.forEach(this::startNode);
  }

  static void pauseNodes(List<LocalNode> nodes, Runnable action) {
    nodes.forEach(node -> node.setPaused(true));
    try {
      action.run();
    } finally {
      nodes.forEach(node -> node.setPaused(false));
    }
  }

  synchronized void startNode(LocalNode node) {
    cluster.setExtraJavaOptions(
        List.of(
            "-XX:TieredStopAtLevel=" + (optimizesCode ? 4 : 1),
            "-D" + NodeServer.LINK_FAULTS_PROPERTY + "=" + getLinkFile(node),
            "-D" + DiskMonitor.DELAY_PROPERTY + "=" + getDiskDelayFile(node)));
    cluster.startNode(node);
  }

  void killAllNodes() {
    cluster.kill();
  }

  private synchronized void addLinkRules(List<LinkRule> rules) {
    linkRules.addAll(rules);
    writeLinkFiles();
  }

  private synchronized void removeLinkRules(List<LinkRule> rules) {
    rules.forEach(linkRules::remove);
    writeLinkFiles();
  }

  /** Returns the rules that block both directions between two sets of nodes. */
  static List<LinkRule> createCut(List<LocalNode> firstSide, List<LocalNode> secondSide) {
    return Stream.concat(
            createRules(firstSide, secondSide, 0).stream(),
            createRules(secondSide, firstSide, 0).stream())
        .toList();
  }

  static List<LinkRule> createRules(
      List<LocalNode> sources, List<LocalNode> targets, int delayMillis) {
    return sources.stream()
        .flatMap(
            source -> targets.stream().map(target -> new LinkRule(source, target, delayMillis)))
        .toList();
  }

  private void writeLinkFiles() {
    for (LocalNode node : cluster.getNodes()) {
      List<String> lines =
          linkRules.stream()
              .filter(rule -> rule.source().equals(node))
              .map(LinkRule::line)
              .toList();
      try {
        Path temporaryFile = Files.write(cluster.getDirectory().resolve("links.tmp"), lines);
        Files.move(temporaryFile, getLinkFile(node), StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  /** Delays every write of a blob or of the log on {@code nodes} while {@code action} runs. */
  void delayDisks(List<LocalNode> nodes, long delayMillis, Runnable action) {
    try {
      for (LocalNode node : nodes) {
        Files.writeString(getDiskDelayFile(node), String.valueOf(delayMillis));
      }
      action.run();
      for (LocalNode node : nodes) {
        Files.delete(getDiskDelayFile(node));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Applies {@code rules} while {@code action} runs. */
  void impairLinks(List<LinkRule> rules, Runnable action) {
    addLinkRules(rules);
    action.run();
    removeLinkRules(rules);
  }

  /** Silences the established connections of all nodes permanently. */
  void dropConnections() {
    String line = "dropTimeMillis=" + System.currentTimeMillis();
    addLinkRules(cluster.getNodes().stream().map(node -> new LinkRule(node, line)).toList());
  }

  private Path getDiskDelayFile(LocalNode node) {
    return cluster.getDirectory().resolve("disk-delay-" + node.getIndex() + ".txt");
  }

  private Path getLinkFile(LocalNode node) {
    return cluster.getDirectory().resolve("links-" + node.getIndex() + ".txt");
  }

  /** Returns the leader's view, or nothing while there is no leader. */
  Optional<ClusterStatus> findStatus() {
    try {
      return Optional.of(statusClient.getClusterStatus());
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  /** Waits until the cluster asks for an operator's confirmation, and gives it. */
  void acceptAbsentVoters() {
    awaitValue("a wait for absent voters", () -> findRecoveryWait(statusClient));
    statusClient.acceptAbsentVoters(statusClient.planRecovery());
  }

  /** Returns the error of a status request, if it says that the cluster waits for absent voters. */
  static Optional<String> findRecoveryWait(DeltaspanClient client) {
    try {
      client.getClusterStatus();
      return Optional.empty();
    } catch (DeltaspanException failure) {
      return Optional.of(failure.getMessage()).filter(RecoveryWait::matchesMessage);
    }
  }

  /** Returns the voters' machines if {@code cluster status} would print "redundancy full". */
  Optional<List<String>> findVotersAtFullRedundancy() {
    return findStatus()
        .filter(status -> Redundancy.findDeficit(status).isEmpty())
        .map(
            status ->
                status.nodes().stream()
                    .filter(node -> node.voter() && node.state().equals("up"))
                    .map(ClusterStatus.Node::machine)
                    .distinct()
                    .toList());
  }

  ClusterStatus.Node awaitJoin(LocalNode node) {
    return awaitValue("the registration of node-" + node.getIndex(), () -> findEntry(node));
  }

  static <T> T awaitValue(String description, Supplier<Optional<T>> supplier) {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (System.nanoTime() < deadlineNanos) {
      Optional<T> value = supplier.get();
      if (value.isPresent()) {
        return value.get();
      }
      Threads.sleepMillis(POLL_INTERVAL_MILLIS);
    }
    throw new IllegalStateException(
        "timeout of " + RECOVERY_TIMEOUT + " while waiting for " + description);
  }

  private Optional<ClusterStatus.Node> findEntry(LocalNode node) {
    return findStatus().flatMap(status -> findEntry(status, node));
  }

  /** Returns the status entry of the current process of {@code node}. */
  private static Optional<ClusterStatus.Node> findEntry(ClusterStatus status, LocalNode node) {
    long pid = node.findPid().orElse(-1);
    return status.nodes().stream()
        .filter(entry -> entry.pid() == pid && !entry.state().equals("down"))
        .findFirst();
  }

  /** Returns why the cluster lacks its full redundancy, or nothing if it has it. */
  Optional<String> findDeficit() {
    ClusterStatus status = findStatus().orElse(null);
    if (status == null) {
      return Optional.of("no leader");
    }
    Set<String> voterMachines = new HashSet<>();
    for (LocalNode node : listNodes()) {
      Optional<ClusterStatus.Node> entry = findEntry(status, node);
      if (entry.isEmpty()) {
        return Optional.of(
            "node-" + node.getIndex() + (node.isRunning() ? " has not joined" : " has exited"));
      }
      if (entry.get().voter()) {
        voterMachines.add(node.getMachine());
      }
    }
    if (voterMachines.size() != VOTER_COUNT) {
      return Optional.of("the voters are on " + voterMachines);
    }
    if (status.uncountedNodeCount() > 0) {
      return Optional.of("uncounted_node_count is " + status.uncountedNodeCount());
    }
    return status.underReplicatedCount() > 0
        ? Optional.of("under_replicated_count is " + status.underReplicatedCount())
        : Optional.ofNullable(status.writeRefusal());
  }

  @Override
  public void close() {
    cluster.kill();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }
}
