package io.deltaspan.consensus;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A node's response to a survey.
 *
 * @param logs the node's readable logs; there are several while it changes its member id
 * @param movedLogs the logs that only a rebuild may use: from another address, or damaged
 * @param promisedGeneration the highest generation for which the node was ever sealed
 * @param sealedGeneration the generation for which it is still sealed in this process, or 0
 * @param replaying whether it is replaying its log for a new generation
 * @param server the node's running Raft server
 * @param contactAddresses nodes that recently treated this node as a voter
 * @param knownVoters the voters that a leader last named to it; null from an earlier release
 * @param sealFailed whether it could not write its latest promise, and has run no server since
 * @param rebuildGeneration the latest rebuild that sealed the node since it last set its logs
 *     aside, or 0
 * @param knownLeader the leader that named {@code knownVoters}
 * @param logUnreadable whether an I/O error hides a log that may be later than {@code logs}
 */
record VoterReport(
    String address,
    List<LogSummary> logs,
    List<LogSummary> movedLogs,
    long promisedGeneration,
    long sealedGeneration,
    boolean replaying,
    @Nullable ServerStatus server,
    List<String> contactAddresses,
    @Nullable List<String> knownVoters,
    boolean sealFailed,
    long rebuildGeneration,
    KnownClusterState.@Nullable KnownLeader knownLeader,
    boolean logUnreadable) {
  boolean hasLog() {
    return !logs.isEmpty() || !movedLogs.isEmpty();
  }

  Optional<String> findCatalogId() {
    return Optional.ofNullable(knownLeader).map(KnownClusterState.KnownLeader::catalogId);
  }

  List<String> listKnownVoters() {
    return knownVoters == null ? List.of() : knownVoters;
  }

  boolean knowsLeaderAfter(long term) {
    return knownLeader != null && knownLeader.term() > term;
  }

  /** Returns whether {@code addresses} includes a majority of the known voters. */
  boolean hasVoterMajorityIn(Collection<String> addresses) {
    List<String> voters = listKnownVoters();
    return 2 * voters.stream().filter(addresses::contains).count() > voters.size();
  }

  /**
   * The status of a running Raft server.
   *
   * @param leaderActive whether it is a leader or was recently contacted by one
   * @param applied the last committed entry that it applied, or {@link LogPosition#ORIGIN}
   * @param appliedConfiguration the configuration at {@code applied}
   */
  record ServerStatus(
      Member member,
      GenerationHistory history,
      boolean leaderActive,
      LogPosition applied,
      Configuration appliedConfiguration) {}
}
