package io.deltaspan.control.membership;

import io.deltaspan.consensus.ReplicatedLog.VoterCheck;
import io.deltaspan.control.catalog.ClusterSettings;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.LeaderContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps 2f + 1 voters on distinct machines: adds them at start-up, replaces dead, full and draining
 * ones, and moves them out of a zone that has a majority.
 */
public final class VoterManager {
  private static final Logger LOG = LoggerFactory.getLogger(VoterManager.class);

  /** A restarted voter gets this many replacement delays to catch up. */
  private static final int REJOIN_DELAY_FACTOR = 3;

  private final LeaderContext context;
  private final Membership membership;
  private final Map<String, Long> rejoiningSinceNanos = new HashMap<>();

  public VoterManager(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  public void start() {
    context
        .tasks()
        .startLoop("voters", new Signal(), context.timings().probeInterval(), this::maintainVoters);
  }

  /** Returns the voters for a status, after each has checked its files. */
  public static List<String> listReportedVoters(LeaderContext context, Collection<Member> members) {
    return listReportedVoters(
        context.awaitLog(context.log().checkVoters()),
        context.endpoint().getAddress(),
        members,
        context.catalog().getSettings().countVoters());
  }

  /**
   * Clients take {@code voterCount} live voters to mean that any f machines can be lost. So a live
   * voter is listed only if it is verified and on a machine of its own.
   */
  static List<String> listReportedVoters(
      VoterCheck check, String leaderAddress, Collection<Member> members, int voterCount) {

    Set<String> machines = new HashSet<>();
    Stream<String> live =
        members.stream()
            .filter(Member::live)
            .map(Member::entry)
            .filter(node -> check.verifiedAddresses().contains(node.getAddress()))
            .sorted(Comparator.comparing(node -> !node.getAddress().equals(leaderAddress)))
            .filter(node -> machines.add(node.getMachine()))
            .limit(check.countRedundantVoters(voterCount))
            .map(NodeEntry::getAddress);
    Stream<String> down =
        members.stream()
            .filter(member -> !member.live())
            .map(member -> member.entry().getAddress())
            .filter(check.addresses()::contains);
    return Stream.concat(live, down).toList();
  }

  private void maintainVoters() {
    ClusterSettings settings = context.catalog().getSettings();
    List<String> voters = context.log().getVoterAddresses();
    List<Member> members = new ArrayList<>(membership.getMembers().values());
    // The first voter of a new cluster leads before it has registered, and must not be replaced.
    String ownAddress = context.endpoint().getAddress();
    if (voters.isEmpty()
        || members.stream().noneMatch(member -> member.entry().getAddress().equals(ownAddress))) {
      return;
    }
    // A candidate that cannot catch up must not be chosen every time.
    Collections.shuffle(members);
    // Of the voters in a crowded zone, the leader stays.
    members.sort(Comparator.comparing(member -> !member.entry().getAddress().equals(ownAddress)));
    Set<String> unwritableAddresses = findUnwritableAddresses(members, voters);
    List<String> selected =
        selectVoters(voters, members, unwritableAddresses, settings.countVoters());
    // The log removes a voter that cannot vote first, which takes precedence over zones.
    if (Collections.disjoint(voters, unwritableAddresses) && rejoiningSinceNanos.isEmpty()) {
      selected = selectFirstMove(voters, selected, members, ownAddress);
    }
    if (!Set.copyOf(selected).equals(Set.copyOf(voters))) {
      LOG.info("changing the voters from {} to {}", voters, selected);
      context.awaitLog(context.log().changeVoters(selected));
    } else if (!settings.formed() && voters.size() >= settings.countVoters()) {
      context.commitCommand(new Command.MarkFormed());
    }
  }

  /**
   * Returns the live nodes that cannot keep a log: their disk is full, they fail to rejoin, or
   * their machine is faulty. A voter gets the replacement delay to recover from a fault.
   */
  private Set<String> findUnwritableAddresses(List<Member> members, List<String> voters) {
    long nowNanos = context.getNanos();
    long timeoutNanos = REJOIN_DELAY_FACTOR * context.timings().replacementDelay().toNanos();
    List<String> rejoiningAddresses = context.log().getRejoiningAddresses();
    rejoiningSinceNanos.keySet().retainAll(rejoiningAddresses);
    rejoiningAddresses.forEach(address -> rejoiningSinceNanos.putIfAbsent(address, nowNanos));
    Set<String> addresses = new HashSet<>();
    for (Member member : members) {
      String address = member.entry().getAddress();
      long rejoiningNanos = nowNanos - rejoiningSinceNanos.getOrDefault(address, nowNanos);
      boolean isFaulty =
          voters.contains(address)
              ? member.isFaultyFor(context.timings().replacementDelay(), nowNanos)
              : member.isFaulty();
      if (member.live()
          && (member.getUsableBytes() == 0 || rejoiningNanos > timeoutNanos || isFaulty)) {
        addresses.add(address);
      }
    }
    return addresses;
  }

  /** Returns at most {@code voterCount} voters. An unfit one stays until it has a replacement. */
  static List<String> selectVoters(
      List<String> voters,
      List<Member> allMembers,
      Set<String> unwritableAddresses,
      int voterCount) {
    List<Member> members =
        allMembers.stream()
            .filter(member -> !unwritableAddresses.contains(member.entry().getAddress()))
            .toList();
    List<Member> fitVoters =
        members.stream()
            .filter(member -> voters.contains(member.entry().getAddress()))
            .filter(member -> member.entry().isActive() && !member.overdue())
            .toList();
    List<Member> candidates = members.stream().filter(Member::isUp).toList();
    // A change adds before it removes, so the votes that leave still count for a machine or zone.
    List<NodeEntry> votingNodes =
        allMembers.stream()
            .map(Member::entry)
            .filter(node -> voters.contains(node.getAddress()))
            .toList();
    Set<String> votingMachines =
        votingNodes.stream().map(NodeEntry::getMachine).collect(Collectors.toSet());
    List<String> votingZones = votingNodes.stream().map(NodeEntry::getZone).toList();
    List<Member> preferred =
        candidates.stream()
            .filter(member -> !votingMachines.contains(member.entry().getMachine()))
            .sorted(
                Comparator.comparingInt(
                    member -> Collections.frequency(votingZones, member.entry().getZone())))
            .toList();
    int minority = Math.max(1, voterCount / 2);
    List<NodeEntry> nodes = new ArrayList<>();
    // A move enlarges the majority, so it waits while a voter is down.
    addVoters(
        nodes,
        fitVoters,
        fitVoters.stream().allMatch(Member::live) ? minority : voterCount,
        voterCount);
    for (int zoneLimit = 1; zoneLimit <= voterCount; zoneLimit++) {
      if (zoneLimit == minority + 1) {
        addVoters(nodes, fitVoters, voterCount, voterCount);
      }
      addVoters(nodes, preferred, zoneLimit, voterCount);
      if (zoneLimit >= minority) {
        addVoters(nodes, candidates, zoneLimit, voterCount);
      }
    }
    List<String> selected = new ArrayList<>(nodes.stream().map(NodeEntry::getAddress).toList());
    Set<String> liveAddresses =
        allMembers.stream()
            .filter(Member::live)
            .map(member -> member.entry().getAddress())
            .collect(Collectors.toSet());
    List<String> unfitVoters =
        voters.stream()
            .filter(address -> !selected.contains(address))
            .sorted(Comparator.comparing(address -> !liveAddresses.contains(address)))
            .limit(Math.max(0, Math.min(voters.size(), voterCount) - selected.size()))
            .toList();
    selected.addAll(unfitVoters);
    return selected;
  }

  /**
   * Returns the voters after the first of several moves toward {@code selected}. The log would make
   * them in any order, which can give a machine two votes or a zone half of them. Returns {@code
   * selected} if a voter is down or the number of voters changes.
   */
  static List<String> selectFirstMove(
      List<String> voters, List<String> selected, List<Member> members, String leaderAddress) {
    List<NodeEntry> liveNodes = members.stream().filter(Member::live).map(Member::entry).toList();
    List<NodeEntry> current =
        liveNodes.stream().filter(node -> voters.contains(node.getAddress())).toList();
    List<NodeEntry> additions =
        liveNodes.stream()
            .filter(node -> selected.contains(node.getAddress()) && !current.contains(node))
            .toList();
    if (additions.size() < 2
        || current.size() != voters.size()
        || selected.size() != voters.size()) {
      return selected;
    }
    NodeEntry addition = Collections.min(additions, compareByVotes(current));
    NodeEntry removal =
        current.stream()
            .filter(node -> !selected.contains(node.getAddress()))
            .filter(node -> !node.getAddress().equals(leaderAddress))
            .max(
                Comparator.<NodeEntry, Boolean>comparing(
                        node -> node.getMachine().equals(addition.getMachine()))
                    .thenComparing(
                        compareByVotes(
                            Stream.concat(current.stream(), additions.stream()).toList())))
            .orElseThrow();
    return Stream.concat(voters.stream(), Stream.of(addition.getAddress()))
        .filter(address -> !address.equals(removal.getAddress()))
        .toList();
  }

  /** Orders nodes by how many of {@code voters} are on their machine, and then in their zone. */
  private static Comparator<NodeEntry> compareByVotes(List<NodeEntry> voters) {
    List<String> machines = voters.stream().map(NodeEntry::getMachine).toList();
    List<String> zones = voters.stream().map(NodeEntry::getZone).toList();
    return Comparator.<NodeEntry>comparingInt(
            node -> Collections.frequency(machines, node.getMachine()))
        .thenComparingInt(node -> Collections.frequency(zones, node.getZone()));
  }

  /**
   * Adds members on unused machines, in zones with fewer than {@code zoneLimit} of {@code nodes}.
   */
  private static void addVoters(
      List<NodeEntry> nodes, List<Member> members, int zoneLimit, int voterCount) {
    for (Member member : members) {
      NodeEntry node = member.entry();
      if (nodes.size() < voterCount
          && nodes.stream().noneMatch(other -> other.getMachine().equals(node.getMachine()))
          && nodes.stream().filter(other -> other.getZone().equals(node.getZone())).count()
              < zoneLimit) {
        nodes.add(node);
      }
    }
  }
}
