package io.deltaspan.consensus;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
   * @param generation that of the best log's last entry
   */
  record Rebuild(String sourceAddress, List<String> logAddresses, long generation) {}

  /**
   * A recovery that waits for an operator.
   *
   * @param recoveryId differs for each outage, and for other absent voters
   * @param absentVoters as {@link ReplicatedState#describeNode} names them
   */
  record RecoveryPlan(String recoveryId, List<String> absentVoters) {}

  /** A node that searches for the leader, with the latest term and commit that it has seen. */
  record Contact(String address, String incarnation, long leaderTerm, LogPosition committed) {}

  /** Commits and applies {@code command}. After a failure it may or may not have been committed. */
  CompletableFuture<byte[]> submitCommand(byte[] command);

  /** Completes once this node is proved leader and its state has every earlier commit. */
  CompletableFuture<Void> confirmLeadership();

  /** Returns the leader's address as this voter last saw it; empty on other nodes. */
  Optional<String> findLeaderAddress();

  /** Returns why this node's voter can neither find a leader nor recover, or an empty string. */
  String getRefusalReason();

  /** Returns whether {@link #getRefusalReason} is a wait for absent voters or for an operator. */
  boolean isWaitingForVoters();

  /**
   * Lets a bootstrap, a recovery or a rebuild find the node of {@code contact}. Returns how many
   * nodes have recently searched for the leader here. Does not block.
   */
  int recordContact(Contact contact);

  /** Returns whether the process {@code incarnation} has searched here after {@code timeNanos}. */
  boolean hasContactSince(String incarnation, long timeNanos);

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
   * On any node: carries out the recovery {@code recoveryId}, or only plans it if that is null.
   * Fails with {@code CONFLICT} unless the cluster waits for absent voters in that recovery.
   */
  RecoveryPlan recoverLog(@Nullable String recoveryId);

  /** Leader only: returns its history and its last commit. */
  CatalogVersion getLeaderVersion();

  /** Returns the versions of this node's logs, once they have been read. */
  List<CatalogVersion> listLoggedVersions();

  /**
   * Leader only: makes the node at {@code address} retain its logs and follow this leader. Fails
   * with {@code CONFLICT} if the node's history has a leader, or recovers by itself.
   */
  CompletableFuture<Boolean> adoptNode(String address, String clusterId);

  /**
   * The last resort, on any node: starts a new cluster on the responding nodes, from the best log
   * that remains, and keeps all old logs. Fails with {@code CONFLICT} unless recovery is
   * impossible.
   */
  Rebuild rebuildLog(boolean dryRun);

  @Override
  void close();
}
