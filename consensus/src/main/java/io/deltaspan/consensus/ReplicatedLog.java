package io.deltaspan.consensus;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A node's access to the Raft group. Every node has one; only voters run a Raft server. Calls that
 * need the leader fail with {@code UNAVAILABLE} on any other node.
 */
public interface ReplicatedLog extends AutoCloseable {
  /** Learns when this node starts and stops being a leader that has applied its whole log. */
  interface LeadershipListener {
    void startLeading(long term);

    void stopLeading();
  }

  /**
   * The voters as the leader has just found them.
   *
   * @param verifiedAddresses the voters whose files hold every entry committed before the check
   * @param changing whether a change of voters is in progress, so that two majorities may be needed
   */
  record VoterCheck(List<String> addresses, List<String> verifiedAddresses, boolean changing) {
    /**
     * Returns how many verified voters count towards {@code voterCount}: one fewer during a change,
     * when an election may need more than a majority of that number.
     */
    public int countRedundantVoters(int voterCount) {
      boolean isInTransition = changing || addresses.size() > voterCount;
      return Math.min(verifiedAddresses.size(), isInTransition ? voterCount - 1 : voterCount);
    }
  }

  /**
   * The outcome of {@link #rebuildLog}.
   *
   * @param sourceAddress the node with the best log, which becomes the first voter
   * @param logAddresses all nodes that were found with a log
   * @param complete whether a majority of the voters has intact original logs, so no commit is lost
   * @param generation that of the best log's last entry
   */
  record Rebuild(
      String sourceAddress, List<String> logAddresses, boolean complete, long generation) {}

  /** Commits and applies {@code command}. After a failure it may or may not have been committed. */
  CompletableFuture<byte[]> submitCommand(byte[] command);

  /** Completes once this node is proved leader and its state has every earlier commit. */
  CompletableFuture<Void> confirmLeadership();

  /** Returns the leader's address as this voter last saw it; empty on other nodes. */
  Optional<String> findLeaderAddress();

  /** Returns why this node's voter can neither find a leader nor recover, or an empty string. */
  String getRefusalReason();

  /** Makes a few seeds include this node in their surveys. Does not block. */
  void contactSeeds();

  /** Returns this node's seeds, which can be aliases, and the nodes that recently contacted it. */
  List<String> listPeerAddresses();

  /** Returns the voters' addresses as this voter last saw them; empty on other nodes. */
  List<String> getVoterAddresses();

  /**
   * Leader only: returns the voters that have restarted and cannot vote until they have caught up.
   */
  List<String> getRejoiningAddresses();

  /**
   * Leader only: makes the nodes at {@code addresses} the voters, once new ones have caught up. A
   * failure can leave the change partly done; the caller then repeats it. A leader that is not in
   * {@code addresses} passes leadership on and fails with {@code UNAVAILABLE}.
   */
  CompletableFuture<Void> changeVoters(List<String> addresses);

  /**
   * Leader only: makes the voter at {@code address} the leader. It needs no write to the own disk.
   */
  CompletableFuture<?> transferLeadership(String address);

  /** Leader only: has every voter that responds check its files. */
  CompletableFuture<VoterCheck> checkVoters();

  /**
   * The last resort, on any node: starts the log again from the best copy that remains, and keeps
   * all old copies. Fails with {@code CONFLICT} unless recovery is impossible. If the copy may lack
   * commits, the new state has seen {@link ReplicatedState#recordPossibleLoss}.
   */
  Rebuild rebuildLog(boolean dryRun);

  @Override
  void close();
}
