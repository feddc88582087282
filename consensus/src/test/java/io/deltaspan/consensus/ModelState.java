package io.deltaspan.consensus;

import io.deltaspan.consensus.VoterMethods.Generation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A state of the model of five voters and a spare node. Nodes are numbered; a set of nodes is a bit
 * mask. A state is copied before each step, and never changes afterwards.
 */
final class ModelState {
  static final int CLUSTER_SIZE = 6;

  /** {@code entries} includes those that earlier generations passed on. */
  record Log(LogSummary summary, long currentTerm, List<LogPosition> entries) {
    /** Returns whether this can never have an entry that {@code other} records as committed. */
    boolean lacksCommitOf(Log other) {
      LogPosition committed = other.summary.committed();
      return !summary.history().equals(other.summary.history())
          && summary.last().generation() >= other.summary.last().generation()
          && !entries.containsAll(other.entries.subList(0, other.entries.indexOf(committed) + 1));
    }
  }

  /** {@code movedLogs} were written at another address, or are damaged. */
  record Disk(List<Log> logs, long promisedGeneration, List<LogSummary> movedLogs) {
    static final Disk EMPTY = new Disk(List.of(), 0, List.of());

    Disk withLogs(List<Log> newLogs, long newPromise) {
      return new Disk(newLogs, newPromise, movedLogs);
    }
  }

  /** The server runs the last log of the disk. Only a {@code LEADER} may change the members. */
  enum Role {
    STOPPED,
    FOLLOWER,
    LEADER
  }

  enum Damage {
    NONE,
    WIPED,
    MOVED,
    ROLLED_BACK
  }

  /**
   * {@code backups} holds every earlier content of the disk, and {@code writtenLogCount} counts the
   * logs at its end that the running process has created.
   */
  record Node(
      Disk disk,
      Role role,
      long sealedGeneration,
      Damage damage,
      Set<Disk> backups,
      int writtenLogCount) {
    /** A node deletes its earlier logs once the one that its process wrote counts. */
    boolean hasRestartedSinceCommit() {
      return writtenLogCount == 0 || writtenLogCount < disk.logs().size() || damage != Damage.NONE;
    }

    Log getLog() {
      return disk.logs().getLast();
    }
  }

  /** A seal that one node has accepted while the others have yet to receive it. */
  record PendingSeal(long generation, int index, VoterReport report) {}

  /** Install requests that may still be delivered; {@code sealedMask} has their seal id. */
  record PendingInstall(Generation generation, List<LogPosition> entries, int sealedMask) {
    PendingInstall removeNode(int index) {
      return new PendingInstall(generation, entries, sealedMask & ~(1 << index));
    }
  }

  final Node[] nodes;
  List<LogPosition> committedEntries = List.of();
  int nextMemberId;

  /** The members of the last committed configuration and of every later one. */
  int voterMask = 0b11111;

  /** Once an operator has confirmed beyond the fault assumption, commits may be lost. */
  boolean mayBeForked;

  PendingSeal pendingSeal;
  PendingInstall pendingInstall;

  /** The steps that led here, for error messages. */
  String trace = "";

  /** Creates five voters with equal logs, of which node 0 is the leader. */
  ModelState() {
    List<Member> members =
        IntStream.range(0, 5)
            .mapToObj(index -> new Member("first" + index, getAddress(index)))
            .toList();
    LogPosition position = new LogPosition(1, 2, 2);
    nodes = new Node[CLUSTER_SIZE];
    Arrays.fill(nodes, new Node(Disk.EMPTY, Role.STOPPED, 0, Damage.NONE, Set.of(), 0));
    for (int index = 0; index < members.size(); index++) {
      LogSummary summary =
          new LogSummary(
              members.get(index),
              GenerationHistory.createCluster("model"),
              position,
              position,
              Configuration.of(members),
              null);
      Disk disk = Disk.EMPTY.withLogs(List.of(new Log(summary, 2, List.of())), 1);
      nodes[index] =
          new Node(disk, index == 0 ? Role.LEADER : Role.FOLLOWER, 0, Damage.NONE, Set.of(), 1);
    }
  }

  private ModelState(ModelState source, String step) {
    nodes = source.nodes.clone();
    committedEntries = source.committedEntries;
    nextMemberId = source.nextMemberId;
    voterMask = source.voterMask;
    mayBeForked = source.mayBeForked;
    pendingSeal = source.pendingSeal;
    pendingInstall = source.pendingInstall;
    trace = source.trace + "\n" + step;
  }

  static String getAddress(int index) {
    return String.valueOf(index).intern();
  }

  static int[] listIndexes(int mask) {
    return BitSet.valueOf(new long[] {mask}).stream().toArray();
  }

  static String formatMask(int mask) {
    return Arrays.toString(listIndexes(mask));
  }

  static int computeMask(Stream<Member> members) {
    return members
        .mapToInt(member -> 1 << Integer.parseInt(member.address()))
        .reduce(0, (left, right) -> left | right);
  }

  ModelState copyState(String step) {
    return new ModelState(this, step);
  }

  int findDamaged(Damage damage) {
    return IntStream.range(0, CLUSTER_SIZE)
        .map(index -> nodes[index].damage() == damage ? 1 << index : 0)
        .sum();
  }

  /** Counts the voters that are damaged or outside {@code respondingMask}. */
  int countFailures(int respondingMask) {
    return Integer.bitCount(voterMask & ~(respondingMask & findDamaged(Damage.NONE)));
  }

  /** Reports no server, which is the case for every node after a seal or a power loss. */
  VoterReport createReport(int index) {
    Node node = nodes[index];
    List<LogSummary> logs = node.disk().logs().stream().map(Log::summary).toList();
    return new VoterReport(
        getAddress(index),
        logs,
        node.disk().movedLogs(),
        List.of(),
        logs.subList(logs.size() - node.writtenLogCount(), logs.size()).stream()
            .map(LogSummary::member)
            .toList(),
        node.disk().promisedGeneration(),
        node.sealedGeneration(),
        false,
        null,
        List.of(),
        List.of(),
        List.of(),
        false,
        null,
        null,
        false);
  }

  List<VoterReport> createReports(int mask) {
    return Arrays.stream(listIndexes(mask)).mapToObj(this::createReport).toList();
  }

  void updateNode(int index, Disk disk, Role role, long sealedGeneration, Damage damage) {
    Set<Disk> backups = new LinkedHashSet<>(nodes[index].backups());
    backups.add(nodes[index].disk());
    backups.remove(disk);
    int writtenLogCount = Math.min(nodes[index].writtenLogCount(), disk.logs().size());
    nodes[index] = new Node(disk, role, sealedGeneration, damage, backups, writtenLogCount);
  }

  void setWrittenLogCount(int index, int count) {
    Node node = nodes[index];
    nodes[index] =
        new Node(
            node.disk(),
            node.role(),
            node.sealedGeneration(),
            node.damage(),
            node.backups(),
            count);
  }

  /** Replaces the log of a running server. */
  void updateLog(int index, Log log, Role role) {
    Node node = nodes[index];
    List<Log> logs = new ArrayList<>(node.disk().logs());
    logs.set(logs.size() - 1, log);
    updateNode(
        index,
        node.disk().withLogs(logs, node.disk().promisedGeneration()),
        role,
        0,
        node.damage());
  }

  /** Starts a server with a new log, beside the node's other logs. */
  void startServer(int index, Log log, Damage damage) {
    Disk disk = nodes[index].disk();
    if (disk.logs().stream().anyMatch(log::lacksCommitOf)) {
      throw new AssertionError(
          "a commit is lost: node " + index + " switches to a log without it" + trace);
    }
    List<Log> logs = Stream.concat(disk.logs().stream(), Stream.of(log)).toList();
    long promise = Math.max(disk.promisedGeneration(), log.summary().last().generation());
    updateNode(index, disk.withLogs(logs, promise), Role.FOLLOWER, 0, damage);
    setWrittenLogCount(index, nodes[index].writtenLogCount() + 1);
  }

  /** Returns a value that is equal for equal states, whatever their traces. */
  List<Object> createKey() {
    return Arrays.asList(
        List.of(nodes),
        committedEntries,
        nextMemberId,
        voterMask,
        mayBeForked,
        pendingSeal,
        pendingInstall);
  }
}
