package io.deltaspan.consensus;

import static io.deltaspan.consensus.ModelState.CLUSTER_SIZE;
import static io.deltaspan.consensus.ModelState.formatMask;
import static io.deltaspan.consensus.ModelState.listIndexes;

import io.deltaspan.consensus.ModelState.Damage;
import io.deltaspan.consensus.ModelState.Disk;
import io.deltaspan.consensus.ModelState.Log;
import io.deltaspan.consensus.ModelState.Node;
import io.deltaspan.consensus.ModelState.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The steps of Raft, as Ratis takes them. A node outside a step's quorum is slow, cut off or dead.
 */
final class RaftModel {
  private RaftModel() {}

  /** Elects any electable leader, whose first entry then reaches only itself or a quorum. */
  static void electLeader(ModelState state, Consumer<ModelState> successors) {
    for (int leader = 0; leader < CLUSTER_SIZE; leader++) {
      if (state.nodes[leader].role() == Role.STOPPED) {
        continue;
      }
      LogSummary log = state.nodes[leader].getLog().summary();
      for (int electorate : listQuorums(state, leader, log.configuration(), Long.MAX_VALUE)) {
        List<Log> logs =
            Arrays.stream(listIndexes(electorate))
                .mapToObj(index -> state.nodes[index].getLog())
                .toList();
        if (logs.stream().anyMatch(other -> other.summary().last().isAfter(log.last()))) {
          continue;
        }
        long term = 1 + logs.stream().mapToLong(Log::currentTerm).max().orElseThrow();
        ModelState next = state.copyState(formatMask(electorate) + " elect " + leader);
        for (int index : listIndexes(electorate)) {
          Log voterLog = next.nodes[index].getLog();
          next.updateLog(
              index, new Log(voterLog.summary(), term, voterLog.entries()), Role.FOLLOWER);
        }
        // Ratis drops the old half of a joint configuration in a new leader's first entry.
        appendEntry(next, leader, Configuration.of(log.configuration().members()), successors);
      }
    }
  }

  /**
   * A stalled election thread makes a member the leader of the latest term, for which it has no
   * votes. Unless {@code checksVotes} is false, {@link ElectionVotes} decides whether it goes on.
   */
  static void usurpTerm(ModelState state, boolean checksVotes, Consumer<ModelState> successors) {
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      if (state.nodes[index].role() != Role.FOLLOWER) {
        continue;
      }
      Log log = state.nodes[index].getLog();
      Configuration configuration = log.summary().configuration();
      long term =
          Arrays.stream(state.nodes)
              .filter(node -> node.role() != Role.STOPPED)
              .mapToLong(node -> node.getLog().currentTerm())
              .max()
              .orElseThrow();
      ElectionVotes votes = new ElectionVotes();
      configuration.streamAllMembers().forEach(member -> votes.recordVote(term - 1, member.id()));
      votes.countVotes(term, log.summary().member().id(), configuration);
      if (!checksVotes || votes.getWonTerm() == term) {
        ModelState next = state.copyState(index + " usurps term " + term);
        next.updateLog(index, new Log(log.summary(), term, log.entries()), Role.FOLLOWER);
        appendEntry(next, index, configuration, successors);
      }
    }
  }

  /** A leader appends a command, which reaches only itself or a quorum. */
  static void appendCommand(ModelState state, Consumer<ModelState> successors) {
    for (int leader : listLeaders(state)) {
      Configuration configuration = state.nodes[leader].getLog().summary().configuration();
      appendEntry(state.copyState(leader + " appends"), leader, configuration, successors);
    }
  }

  /** A leader replaces the id of a restarted node, adds a node or removes one, up to any stage. */
  static void changeMembers(
      ModelState state, boolean checksHistory, Consumer<ModelState> successors) {
    for (int leader : listLeaders(state)) {
      Log log = state.nodes[leader].getLog();
      List<Member> members = log.summary().configuration().members();
      for (int index = 0; index < CLUSTER_SIZE; index++) {
        String address = ModelState.getAddress(index);
        List<Member> others = members.stream().filter(m -> !m.address().equals(address)).toList();
        if (index != leader && members.size() == CLUSTER_SIZE && isRemovable(log, address)) {
          ModelState next = state.copyState(leader + " removes " + index);
          appendEntry(next, leader, new Configuration(others, members), successors);
        }
        if (index != leader
            && log.summary()
                .configuration()
                .findMove()
                .filter(move -> move.includesAddress(address))
                .isEmpty()
            && !hasLaterGeneration(state.nodes[index], log)
            && (!checksHistory
                || state.createReport(index).isContinuedBy(log.summary().history()))) {
          addMember(
              state.copyState(leader + " gives a new id to " + index),
              leader,
              index,
              null,
              successors);
          if (others.size() == members.size()) {
            // The followers are interchangeable, so the first vote and the last one suffice.
            for (Member predecessor : List.of(members.getFirst(), members.getLast())) {
              String step =
                  "%d moves the vote of %s to %d".formatted(leader, predecessor.address(), index);
              addMember(state.copyState(step), leader, index, predecessor, successors);
            }
          }
        }
      }
    }
  }

  private static boolean isRemovable(Log log, String address) {
    return log.summary()
        .configuration()
        .findMove()
        .map(move -> move.includesAddress(address))
        .orElse(true);
  }

  private static void addMember(
      ModelState next, int leader, int index, Member predecessor, Consumer<ModelState> successors) {
    Log log = next.nodes[leader].getLog();
    List<Member> members = log.summary().configuration().members();
    Member member =
        new Member("id" + next.nextMemberId++, ModelState.getAddress(index))
            .withPredecessor(predecessor);
    next.startServer(index, copyLog(log, member), next.nodes[index].damage());
    successors.accept(next);
    // The leader confirms its term after the node has joined.
    if (listQuorums(next, leader, log.summary().configuration(), log.currentTerm()).isEmpty()) {
      return;
    }
    Stream<Member> others =
        members.stream().filter(other -> !other.address().equals(member.address()));
    List<Member> joined = Stream.concat(others, Stream.of(member)).toList();
    appendEntry(next.copyState("joint"), leader, new Configuration(joined, members), successors);
  }

  private static void appendEntry(
      ModelState state, int leader, Configuration configuration, Consumer<ModelState> successors) {
    Log previous = state.nodes[leader].getLog();
    LogSummary old = previous.summary();
    LogPosition position =
        new LogPosition(old.last().generation(), previous.currentTerm(), old.last().index() + 1);
    LogSummary summary =
        new LogSummary(old.member(), old.history(), position, old.committed(), configuration, null);
    List<LogPosition> entries =
        Stream.concat(previous.entries().stream(), Stream.of(position)).toList();
    Log log = new Log(summary, previous.currentTerm(), entries);
    state.updateLog(leader, log, Role.FOLLOWER);
    state.voterMask |= ModelState.computeMask(configuration.streamAllMembers());
    successors.accept(state);
    for (int quorum : listQuorums(state, leader, configuration, log.currentTerm())) {
      ModelState next = state.copyState("commit on " + formatMask(quorum));
      commitEntry(next, leader, quorum);
      if (configuration.previousMembers().isEmpty()) {
        successors.accept(next);
      } else {
        appendEntry(next, leader, Configuration.of(configuration.members()), successors);
      }
    }
  }

  private static void commitEntry(ModelState state, int leader, int quorum) {
    Log log = state.nodes[leader].getLog();
    if (!state.mayBeForked && !log.entries().containsAll(state.committedEntries)) {
      throw new AssertionError("a commit is lost: the leader lacks it" + state.trace);
    }
    state.committedEntries = log.entries();
    LogSummary old = log.summary();
    Configuration configuration = old.configuration();
    state.voterMask = ModelState.computeMask(configuration.streamAllMembers());
    for (int index : listIndexes(quorum)) {
      Node node = state.nodes[index];
      LogSummary summary =
          new LogSummary(
              node.getLog().summary().member(),
              old.history(),
              old.last(),
              index == leader ? old.last() : old.committed(),
              configuration,
              null);
      List<Log> logs = new ArrayList<>(node.disk().logs());
      logs.removeLast();
      if (configuration.previousMembers().isEmpty()) {
        logs.clear();
      }
      logs.add(new Log(summary, log.currentTerm(), log.entries()));
      Role role = index == leader ? Role.LEADER : Role.FOLLOWER;
      state.updateNode(
          index, new Disk(logs, node.disk().promisedGeneration(), List.of()), role, 0, Damage.NONE);
    }
  }

  /** Lists the minimal quorums with {@code leader}, and the largest, of members up to a term. */
  private static List<Integer> listQuorums(
      ModelState state, int leader, Configuration configuration, long maximumTerm) {
    GenerationHistory history = state.nodes[leader].getLog().summary().history();
    List<Member> available =
        Arrays.stream(state.nodes)
            .filter(node -> node.role() != Role.STOPPED)
            .map(Node::getLog)
            .filter(
                log -> log.currentTerm() <= maximumTerm && log.summary().history().equals(history))
            .map(log -> log.summary().member())
            .filter(member -> configuration.streamAllMembers().anyMatch(member::equals))
            .toList();
    int availableMask = ModelState.computeMask(available.stream());
    List<Integer> quorums = new ArrayList<>();
    for (int mask = 1; mask <= availableMask; mask++) {
      int candidate = mask;
      if ((mask & ~availableMask) == 0
          && (mask & (1 << leader)) != 0
          && (mask == availableMask
              || quorums.stream().noneMatch(quorum -> (quorum & ~candidate) == 0))
          && configuration.hasQuorum(
              available.stream()
                  .filter(member -> (ModelState.computeMask(Stream.of(member)) & candidate) != 0)
                  .toList())) {
        quorums.add(mask);
      }
    }
    return quorums;
  }

  private static boolean hasLaterGeneration(Node node, Log log) {
    return node.disk().logs().stream()
        .anyMatch(other -> other.summary().last().generation() > log.summary().last().generation());
  }

  private static Log copyLog(Log log, Member member) {
    LogSummary old = log.summary();
    return new Log(
        new LogSummary(
            member, old.history(), old.last(), old.committed(), old.configuration(), null),
        log.currentTerm(),
        log.entries());
  }

  private static int[] listLeaders(ModelState state) {
    return IntStream.range(0, CLUSTER_SIZE)
        .filter(index -> state.nodes[index].role() == Role.LEADER)
        .toArray();
  }
}
