package io.deltaspan.consensus;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;

/** Nodes with real Ratis servers in one JVM. Their state is the list of applied command ids. */
final class RaftCluster implements AutoCloseable {
  static final String CATALOG_ID = "catalog";

  private static final LogSettings FAST_SETTINGS =
      new LogSettings(Duration.ofMillis(200), Duration.ofMillis(400), 64, 8192);

  static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** Responds to a command with its index in the list. */
  static final class CommandList implements ReplicatedState {
    /** Makes every snapshot span several messages. */
    private static final int PADDING_BYTES = 20_000;

    private final Duration restoreDelay;
    private long[] commandIds = new long[0];
    private boolean rebuilt;
    volatile boolean failsRestores;
    volatile int paddingBytes = PADDING_BYTES;

    CommandList(Duration restoreDelay) {
      this.restoreDelay = restoreDelay;
    }

    synchronized boolean isRebuilt() {
      return rebuilt;
    }

    @Override
    public synchronized void recordRebuild(String clusterId) {
      rebuilt = true;
    }

    synchronized List<Long> getCommandIds() {
      return Arrays.stream(commandIds).boxed().toList();
    }

    @Override
    public synchronized byte[] applyCommand(byte[] command) {
      int index = commandIds.length;
      commandIds = Arrays.copyOf(commandIds, index + 1);
      commandIds[index] = ByteBuffer.wrap(command).getLong();
      return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    }

    @Override
    public synchronized void saveSnapshot(OutputStream output) throws IOException {
      ByteBuffer buffer = ByteBuffer.allocate(commandIds.length * Long.BYTES);
      buffer.asLongBuffer().put(commandIds);
      output.write(rebuilt ? 1 : 0);
      output.write(ByteBuffer.allocate(paddingBytes).putInt(paddingBytes).array());
      output.write(buffer.array());
    }

    @Override
    public synchronized void restoreSnapshot(InputStream input) throws IOException {
      if (failsRestores) {
        throw new IllegalStateException("the restore fails");
      }
      LockSupport.parkNanos(restoreDelay.toNanos());
      rebuilt = input.read() == 1;
      if (input.available() > 0) {
        input.skipNBytes(ByteBuffer.wrap(input.readNBytes(Integer.BYTES)).getInt() - Integer.BYTES);
      }
      byte[] snapshot = input.readAllBytes();
      commandIds = new long[snapshot.length / Long.BYTES];
      ByteBuffer.wrap(snapshot).asLongBuffer().get(commandIds);
    }
  }

  record Node(int index, RpcEndpoint endpoint, ReplicatedLog log, CommandList state) {}

  final MemoryNetwork network = new MemoryNetwork();
  final List<Long> leaderTerms = new CopyOnWriteArrayList<>();
  final Set<Integer> leadingNodes = ConcurrentHashMap.newKeySet();
  final Set<Integer> unregisteredNodes = ConcurrentHashMap.newKeySet();
  final Map<Integer, List<String>> knownVoters = new ConcurrentHashMap<>();
  final Map<Integer, KnownClusterState.KnownLeader> knownLeaders = new ConcurrentHashMap<>();
  volatile Duration restoreDelay = Duration.ZERO;
  volatile int faultTolerance = 2;

  private final Path root;

  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  private final Map<Long, Integer> acknowledgedIndexes = new ConcurrentHashMap<>();
  private final AtomicLong nextCommandId = new AtomicLong();
  private final RpcEndpoint observer = network.openEndpoint("observer:1");
  private LogSettings settings = FAST_SETTINGS;
  private volatile List<String> seedAddresses = List.of();

  RaftCluster(Path root) {
    this.root = root;
  }

  static String getAddress(int index) {
    return "host" + index + ":7000";
  }

  static List<String> getAddresses(int... indexes) {
    return Arrays.stream(indexes).mapToObj(RaftCluster::getAddress).toList();
  }

  /** Starts {@code nodeCount} nodes, of which the first five become the voters. */
  void formCluster(int nodeCount) {
    RatisLog.formatCluster(getDirectory(0));
    startNodes(IntStream.range(0, nodeCount).toArray());
    changeVoters(0, 1, 2, 3, 4);
  }

  Path getDirectory(int index) {
    return root.resolve("node" + index);
  }

  Node getNode(int index) {
    return nodes.get(index);
  }

  RaftMember getMember(int index) {
    return ((RatisLog) getNode(index).log()).findMember().orElseThrow();
  }

  RaftServer.Division getDivision(int index) throws ReflectiveOperationException {
    Field division = RaftMember.class.getDeclaredField("division");
    division.setAccessible(true);
    return (RaftServer.Division) division.get(getMember(index));
  }

  int getAcknowledgedCount() {
    return acknowledgedIndexes.size();
  }

  void setSeeds(int... indexes) {
    seedAddresses = getAddresses(indexes);
  }

  /** Makes the node remember the current leader and its voters, as a probe does. */
  void rememberLeader(int index) {
    Node leader = awaitLeader();
    VoterReport.ServerStatus server = surveyNode(leader.index()).server();
    knownVoters.put(index, leader.log().getVoterAddresses());
    knownLeaders.put(index, new KnownClusterState.KnownLeader(CATALOG_ID, server.applied().term()));
  }

  /** Makes the nodes that start from now on wait for every voter, however slow the host is. */
  void disallowAbsentVoters() {
    settings =
        new LogSettings(
            settings.electionTimeout(),
            TIMEOUT,
            settings.snapshotEntryCount(),
            settings.segmentBytes());
  }

  /** Makes the nodes that start from now on keep one segment and their first snapshot. */
  void disableCompaction() {
    settings =
        new LogSettings(settings.electionTimeout(), settings.absentVoterDelay(), 1 << 20, 1 << 20);
  }

  void startNodes(int... indexes) {
    for (int index : indexes) {
      RpcEndpoint endpoint = network.openEndpoint(getAddress(index));
      CommandList state = new CommandList(restoreDelay);
      ReplicatedLog.LeadershipListener listener =
          new ReplicatedLog.LeadershipListener() {
            @Override
            public void startLeading(long term) {
              leaderTerms.add(term);
              leadingNodes.add(index);
            }

            @Override
            public void stopLeading() {
              leadingNodes.remove(index);
            }
          };
      ReplicatedLog log =
          RatisLog.start(
              getDirectory(index),
              endpoint,
              new KnownClusterState(
                  () -> seedAddresses,
                  () -> knownVoters.getOrDefault(index, List.of()),
                  () -> Optional.ofNullable(knownLeaders.get(index)),
                  Optional::empty,
                  () -> Optional.of(faultTolerance),
                  faultTolerance,
                  () -> !unregisteredNodes.contains(index),
                  _ -> {
                    knownVoters.remove(index);
                    knownLeaders.remove(index);
                  }),
              state,
              listener,
              settings.scaleTimeouts(endpoint::getTimeoutScale));
      nodes.put(index, new Node(index, endpoint, log, state));
    }
  }

  /** Disconnects all of the nodes at once, then stops them. */
  void killNodes(int... indexes) {
    List<Node> killed =
        Arrays.stream(indexes).mapToObj(nodes::remove).filter(Objects::nonNull).toList();
    killed.forEach(node -> node.endpoint().close());
    killed.forEach(node -> node.log().close());
  }

  /** Cuts every link between {@code indexes} and the other nodes. */
  void isolateNodes(int... indexes) {
    List<String> isolated = getAddresses(indexes);
    for (int other : nodes.keySet()) {
      if (!isolated.contains(getAddress(other))) {
        for (String address : isolated) {
          network.cutLink(address, getAddress(other));
          network.cutLink(getAddress(other), address);
        }
      }
    }
  }

  /** Copies the disk of a stopped or running node, and returns the copy. */
  Path backUpDisk(int index) throws IOException {
    Path backup = Files.createTempDirectory(root, "backup");
    try {
      copyTree(getDirectory(index), backup);
    } catch (NoSuchFileException | UncheckedIOException _) {
      return backUpDisk(index); // The node renamed or deleted a file during the copy.
    }
    return backup;
  }

  void restoreDisk(int index, Path backup) throws IOException {
    Path staged = Files.createTempDirectory(root, "staged");
    copyTree(backup, staged);
    while (true) {
      wipeDisk(index);
      try {
        Files.move(staged, getDirectory(index), StandardCopyOption.ATOMIC_MOVE);
        return;
      } catch (FileSystemException failure) {
        // A running node may have created its directory again.
        if (!Files.exists(getDirectory(index))) {
          throw failure;
        }
      }
    }
  }

  void swapDisks(int firstIndex, int secondIndex) throws IOException {
    Path firstDisk = backUpDisk(firstIndex);
    restoreDisk(firstIndex, backUpDisk(secondIndex));
    restoreDisk(secondIndex, firstDisk);
  }

  /** Replaces a stopped node's promise with a directory, so that every seal of it fails. */
  Path blockPromise(int index) throws IOException {
    Path promise = getDirectory(index).resolve("promise");
    Files.delete(promise);
    return Files.createDirectory(promise);
  }

  void wipeDisk(int index) throws IOException {
    if (Files.exists(getDirectory(index))) {
      // A running node writes its files again, possibly before a recursive deletion has ended.
      Files.move(getDirectory(index), Files.createTempDirectory(root, "wiped").resolve("disk"));
    }
  }

  List<Path> listFiles(int index) throws IOException {
    try (Stream<Path> files = Files.walk(getDirectory(index))) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  List<LogSummary> listRetainedLogs(int index) throws IOException {
    List<LogSummary> logs = new ArrayList<>();
    for (Path directory : MemberDirectory.listFiles(getDirectory(index))) {
      if (directory.getFileName().toString().startsWith("retained-")) {
        Path path = MemberDirectory.listFiles(directory).getFirst();
        StoredLog.readLog(MemberDirectory.openDirectory(path), null).ifPresent(logs::add);
      }
    }
    return logs;
  }

  VoterReport surveyNode(int index) {
    String address = getAddress(index);
    return Futures.awaitResult(observer.call(address, VoterMethods.SURVEY, address, TIMEOUT));
  }

  Optional<Node> findLeader() {
    return nodes.values().stream()
        .filter(
            node -> node.log().findLeaderAddress().equals(Optional.of(getAddress(node.index()))))
        .filter(node -> hasSucceeded(node.log().confirmLeadership()))
        .findAny();
  }

  Node awaitLeader() {
    AtomicReference<Optional<Node>> leader = new AtomicReference<>();
    waitUntil("a leader exists", () -> leader.updateAndGet(_ -> findLeader()).isPresent());
    return leader.get().orElseThrow();
  }

  /** Returns whether a node leads within 60 s. */
  boolean electsLeader() {
    AtomicBoolean hasLeader = new AtomicBoolean();
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    waitUntil(
        "the nodes elect a leader",
        () -> {
          hasLeader.set(findLeader().isPresent());
          return hasLeader.get() || System.nanoTime() - deadlineNanos > 0;
        });
    return hasLeader.get();
  }

  void awaitRefusal(int index, String expectedText) {
    waitUntil(
        "the voter refuses with: " + expectedText,
        () -> getNode(index).log().getRefusalReason().contains(expectedText));
  }

  /** Waits until the node asks for an operator's confirmation, and gives it. */
  void acceptAbsentVoters(int index) {
    awaitRefusal(index, "cluster recover --accept-absent-voters");
    ReplicatedLog log = getNode(index).log();
    log.recoverLog(log.recoverLog(null).recoveryId());
  }

  /** Asserts that the node refuses to recover with {@code expectedText}, and that no node leads. */
  void assertRefusal(int index, String expectedText) {
    waitUntil(
        "the voter refuses with: " + expectedText,
        () ->
            findLeader().isPresent()
                || getNode(index).log().getRefusalReason().contains(expectedText));
    assertThat(findLeader()).as("the leader").isEmpty();
  }

  void changeVoters(int... indexes) {
    waitUntil(
        "the voters change",
        () -> hasSucceeded(awaitLeader().log().changeVoters(getAddresses(indexes))));
    awaitVoters(indexes);
  }

  /** Waits until each of the nodes has applied a stable configuration with its running member. */
  void awaitVoters(int... indexes) {
    for (int index : indexes) {
      waitUntil(getAddress(index) + " is a voter", () -> isVoter(index));
    }
  }

  boolean isVoter(int index) {
    VoterReport report = surveyNode(index);
    VoterReport.ServerStatus server = report.server();
    return server != null
        && server.leaderActive()
        && report.logs().size() == 1
        && report.detachedLogs().isEmpty()
        && server.applied().isAfter(LogPosition.ORIGIN)
        && server.appliedConfiguration().previousMembers().isEmpty()
        && server.appliedConfiguration().members().contains(server.member());
  }

  /**
   * Returns whether the leader finds five voters with complete files, and no change in progress.
   */
  boolean hasFullRedundancy() {
    return findLeader()
        .map(leader -> leader.log().checkVoters().exceptionally(_ -> null).join())
        .filter(check -> check.countRedundantVoters(5) == 5)
        .isPresent();
  }

  /** Submits a new command of {@code byteCount} bytes, and records its acknowledgement. */
  CompletableFuture<Void> submitCommand(Node node, int byteCount) {
    long commandId = nextCommandId.incrementAndGet();
    return node.log()
        .submitCommand(ByteBuffer.allocate(byteCount).putLong(commandId).array())
        .thenAccept(index -> acknowledgedIndexes.put(commandId, ByteBuffer.wrap(index).getInt()));
  }

  void commitCommands(int commandCount) {
    for (int count = 0; count < commandCount; count++) {
      waitUntil("a command commits", () -> hasSucceeded(submitCommand(awaitLeader(), 64)));
    }
  }

  /** Asserts that a leader has every acknowledged command, once and at its acknowledged index. */
  void assertNoCommandLost() {
    Map<Long, Integer> expected = Map.copyOf(acknowledgedIndexes);
    AtomicReference<List<Long>> applied = new AtomicReference<>();
    waitUntil(
        "a leader is read",
        () -> {
          Node leader = awaitLeader();
          applied.set(leader.state().getCommandIds());
          return hasSucceeded(leader.log().confirmLeadership());
        });
    List<Long> commandIds = applied.get();
    assertThat(new HashSet<>(commandIds)).hasSameSizeAs(commandIds);
    expected.forEach(
        (commandId, index) ->
            assertThat(index < commandIds.size() ? commandIds.get(index) : null)
                .as("the command at index %d", index)
                .isEqualTo(commandId));
  }

  /** Waits until the nodes have the same state as the leader. */
  void awaitEqualStates(int... indexes) {
    for (int index : indexes) {
      waitUntil(
          getAddress(index) + " has the leader's state",
          () ->
              getNode(index).state().getCommandIds().equals(awaitLeader().state().getCommandIds()));
    }
  }

  static boolean hasSucceeded(Future<?> future) {
    try {
      Futures.awaitResult(future);
      return true;
    } catch (DeltaspanException _) {
      return false;
    }
  }

  @Override
  public void close() {
    killNodes(nodes.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  private static void copyTree(Path source, Path target) throws IOException {
    if (!Files.exists(source)) {
      return;
    }
    try (Stream<Path> files = Files.walk(source)) {
      // As in a volume snapshot, no mark may be newer than the segments of its log.
      for (Path file : files.sorted(Comparator.comparingInt(Path::getNameCount)).toList()) {
        Files.copy(
            file, target.resolve(source.relativize(file)), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }
}
