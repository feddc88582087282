package io.deltaspan.control.scheduler;

import io.deltaspan.control.membership.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that have failed attempts at one stage although they pass every check: they keep going
 * down and returning, or one of their workers is stuck or cannot spill. Further attempts leave them
 * out.
 *
 * @param failedLiveTimes by node id, each {@link Member#liveSinceNanos} that it had in a failed
 *     attempt
 */
record UnreliableNodes(
    Map<Integer, Set<Long>> failedLiveTimes, Set<String> stuckMachines, int stuckAttemptCount) {
  static final UnreliableNodes NONE = new UnreliableNodes(Map.of(), Set.of(), 0);

  private static final int MAX_RETURN_COUNT = 1;

  /** If the workers of further machines get stuck too, the cause is not in the machines. */
  private static final int MAX_STUCK_ATTEMPT_COUNT = 2;

  UnreliableNodes addFailedAttempt(List<Member> participants) {
    Map<Integer, Set<Long>> times = new HashMap<>(failedLiveTimes);
    for (Member member : participants) {
      Set<Long> nodeTimes = new HashSet<>(times.getOrDefault(member.getId(), Set.of()));
      nodeTimes.add(member.liveSinceNanos());
      times.put(member.getId(), nodeTimes);
    }
    return new UnreliableNodes(times, stuckMachines, stuckAttemptCount);
  }

  UnreliableNodes addStuckNodes(List<Member> stuckNodes) {
    Set<String> machines = new HashSet<>(stuckMachines);
    stuckNodes.forEach(member -> machines.add(member.entry().getMachine()));
    return stuckNodes.isEmpty()
        ? this
        : new UnreliableNodes(failedLiveTimes, machines, stuckAttemptCount + 1);
  }

  /** Returns whether another attempt may end before the stall timeout because of stuck workers. */
  boolean allowsStuckAttempt() {
    return stuckAttemptCount < MAX_STUCK_ATTEMPT_COUNT;
  }

  boolean containsNode(Member member) {
    long returnCount =
        failedLiveTimes.getOrDefault(member.getId(), Set.of()).stream()
            .filter(nanos -> nanos != member.liveSinceNanos())
            .count();
    return returnCount > MAX_RETURN_COUNT || stuckMachines.contains(member.entry().getMachine());
  }
}
