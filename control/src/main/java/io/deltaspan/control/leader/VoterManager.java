package io.deltaspan.control.leader;

import io.deltaspan.control.catalog.ClusterSettings;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.Signal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps 2f + 1 voters on distinct machines: adds them at start-up, replaces dead and draining ones.
 */
final class VoterManager {
  private static final Logger LOG = LoggerFactory.getLogger(VoterManager.class);

  private final LeaderContext context;
  private final Membership membership;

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
    List<String> selected = selectVoters(voters, members, settings.countVoters());
    if (!Set.copyOf(selected).equals(Set.copyOf(voters))) {
      LOG.info("changing the voters from {} to {}", voters, selected);
      context.awaitLog(context.log().changeVoters(selected));
    } else if (!settings.formed() && voters.size() >= settings.countVoters()) {
      context.commitCommand(new Command.MarkFormed());
    }
  }

  /** Returns at most {@code voterCount} voters. An unfit one stays until it has a replacement. */
  static List<String> selectVoters(List<String> voters, List<Member> members, int voterCount) {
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
        members.stream()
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
