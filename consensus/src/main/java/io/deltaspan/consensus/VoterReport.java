package io.deltaspan.consensus;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's response to a survey.
 *
 * @param logs the node's usable logs; there are several while it changes its member id
 * @param movedLogs the logs that only a rebuild may use: from another address, or damaged
 * @param detachedLogs those of a cluster that the node has left, which only a rebuild may use too
 * @param currentMembers the members of the {@code logs} that this process wrote, which therefore
 *     cannot have been rolled back
 * @param promisedGeneration the highest generation for which the node was ever sealed
 * @param sealedGeneration the generation for which it is still sealed in this process, or 0
 * @param replaying whether it is replaying its log for a new generation
 * @param server the node's running Raft server
 * @param contactAddresses nodes that recently treated this node as a voter
 * @param searchingNodes some of the nodes that recently asked this one for the leader
 * @param knownVoters the voters that a leader last named to it
 * @param coordinating whether it is carrying out a recovery
 * @param knownLeader the leader that named {@code knownVoters}
 * @param followedVersion the latest that a leader has announced to it
 * @param logUnreadable whether an I/O error hides a log that may be later than {@code logs}
 */
record VoterReport(
    String address,
    List<LogSummary> logs,
    List<LogSummary> movedLogs,
    List<LogSummary> detachedLogs,
    List<Member> currentMembers,
    long promisedGeneration,
    long sealedGeneration,
    boolean replaying,
    @Nullable ServerStatus server,
    List<String> contactAddresses,
    List<ReplicatedLog.Contact> searchingNodes,
    List<String> knownVoters,
    boolean coordinating,
    KnownClusterState.@Nullable KnownLeader knownLeader,
    @Nullable CatalogVersion followedVersion,
    boolean logUnreadable) {
  Stream<CatalogVersion> streamLoggedVersions() {
    return Stream.concat(logs.stream(), movedLogs.stream()).map(LogSummary::toVersion);
  }

  List<CatalogVersion> listVersions() {
    return Stream.concat(streamLoggedVersions(), Stream.ofNullable(followedVersion)).toList();
  }

  /** The node may start a member of {@code history} only if this is true. */
  boolean isContinuedBy(GenerationHistory history) {
    return listVersions().stream().allMatch(history::contains);
  }

  /** Returns whether a leader has announced a commit after the end of {@code log}. */
  boolean hasFollowedBeyond(LogSummary log) {
    return followedVersion != null
        && followedVersion.history().clusterId().equals(log.history().clusterId())
        && followedVersion.committed().isAfter(log.last());
  }

  Stream<LogSummary> streamAllLogs() {
    return Stream.of(logs, movedLogs, detachedLogs).flatMap(List::stream);
  }

  boolean hasLog() {
    return streamAllLogs().findAny().isPresent();
  }

  Optional<String> findCatalogId() {
    return Optional.ofNullable(knownLeader).map(KnownClusterState.KnownLeader::catalogId);
  }

  boolean knowsLeaderAfter(long term) {
    return knownLeader != null && knownLeader.term() > term;
  }

  /** Returns whether {@code addresses} includes a majority of the known voters. */
  boolean hasVoterMajorityIn(Collection<String> addresses) {
    return 2 * knownVoters.stream().filter(addresses::contains).count() > knownVoters.size();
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
