package io.deltaspan.control.leader;

import io.deltaspan.control.catalog.ClusterSettings;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.Signal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps 2f + 1 voters on distinct machines: adds them at start-up, replaces dead, full and draining
 * ones.
 */
final class VoterManager {
  private static final Logger LOG = LoggerFactory.getLogger(VoterManager.class);

  /** A restarted voter gets this many replacement delays to catch up. */
  private static final int REJOIN_DELAY_FACTOR = 3;

  private final LeaderContext context;
  private final Membership membership;
  private final Map<String, Long> rejoiningSinceNanos = new HashMap<>();

  VoterManager(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  void start() {
    context
        .tasks()
        .startLoop("voters", new Signal(), context.timings().probeInterval(), this::maintainVoters);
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
    List<String> selected =
        selectVoters(voters, members, findUnwritableAddresses(members), settings.countVoters());
    if (!Set.copyOf(selected).equals(Set.copyOf(voters))) {
      LOG.info("changing the voters from {} to {}", voters, selected);
      context.awaitLog(context.log().changeVoters(selected));
    } else if (!settings.formed() && voters.size() >= settings.countVoters()) {
      context.commitCommand(new Command.MarkFormed());
    }
  }

  /** Returns the live nodes that cannot keep a log: their disk is full, or they fail to rejoin. */
  private Set<String> findUnwritableAddresses(List<Member> members) {
    long nowNanos = System.nanoTime();
    long timeoutNanos = REJOIN_DELAY_FACTOR * context.timings().replacementDelay().toNanos();
    List<String> rejoiningAddresses = context.log().getRejoiningAddresses();
    rejoiningSinceNanos.keySet().retainAll(rejoiningAddresses);
    rejoiningAddresses.forEach(address -> rejoiningSinceNanos.putIfAbsent(address, nowNanos));
    Set<String> addresses = new HashSet<>();
    for (Member member : members) {
      String address = member.entry().getAddress();
      long rejoiningNanos = nowNanos - rejoiningSinceNanos.getOrDefault(address, nowNanos);
      if (member.live() && (member.getUsableBytes() == 0 || rejoiningNanos > timeoutNanos)) {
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
    Set<String> machines = new HashSet<>();
    List<String> selected = new ArrayList<>();
    for (Member member : members) {
      NodeEntry node = member.entry();
      if (selected.size() < voterCount
          && voters.contains(node.getAddress())
          && node.isActive()
          && !member.overdue()
          && machines.add(node.getMachine())) {
        selected.add(node.getAddress());
      }
    }
    for (Member member : members) {
      if (selected.size() < voterCount
          && member.isUp()
          && machines.add(member.entry().getMachine())) {
        selected.add(member.entry().getAddress());
      }
    }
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
}
