package io.deltaspan.consensus;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows about its cluster apart from its log.
 *
 * @param seedAddresses a few nodes to survey besides the stored voters, ideally current voters
 * @param knownVoters the voters that a leader last named to this node, if any
 * @param knownLeader the leader that named them
 * @param followedVersion the latest that a leader has announced to this node
 * @param knownFaultTolerance the machines that the cluster may lose, as that leader named them
 * @param faultToleranceOption applies if neither a leader nor the log gives that number
 * @param isRegistered whether a leader has accepted this process, which it does for no copy
 * @param detachHandler makes the node forget all of this, and follow another node
 */
public record KnownClusterState(
    Supplier<List<String>> seedAddresses,
    Supplier<List<String>> knownVoters,
    Supplier<Optional<KnownLeader>> knownLeader,
    Supplier<Optional<CatalogVersion>> followedVersion,
    Supplier<Optional<Integer>> knownFaultTolerance,
    int faultToleranceOption,
    BooleanSupplier isRegistered,
    Consumer<Adoption> detachHandler) {
  /**
   * A leader that has committed an entry in {@code term}, which is 0 if unknown.
   *
   * @param catalogId the cluster id of its catalog, which equals that of its log only after a
   *     rebuild
   */
  public record KnownLeader(String catalogId, long term) {}

  /**
   * The cluster that the node at {@code sourceAddress} leads, or is about to form by a rebuild.
   *
   * @param version absent in a rebuild
   */
  public record Adoption(
      String clusterId, String sourceAddress, @Nullable CatalogVersion version) {}

  public ReplicatedLog.Contact createContact(String localAddress, String incarnation) {
    return new ReplicatedLog.Contact(
        localAddress,
        incarnation,
        knownLeader.get().map(KnownLeader::term).orElse(0L),
        followedVersion.get().map(CatalogVersion::committed).orElse(LogPosition.ORIGIN));
  }

  Optional<String> findCatalogId() {
    return knownLeader.get().map(KnownLeader::catalogId);
  }
}
