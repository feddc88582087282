package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.transport.ScalingRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the nodes of a new blob's replicas, by machine, zone and disk size. */
public final class ReplicaSelector {
  private static final int PARTNERS_PER_COPY = 8;

  private ReplicaSelector() {}

  /**
   * Returns the preferred nodes of a new part: its writer and, in a large cluster, the writer's 16
   * partners. That bounds the connections of every step that writes beside these parts. Partners
   * lie at fixed strides in {@code candidates}, so every node has equally many writers. A node with
   * a small disk is left out for a corresponding share of the parts.
   */
  public static int[] listPreferredIds(List<StorageNode> candidates, int writerId, int partIndex) {
    int nodeCount = candidates.size();
    int writerIndex = candidates.stream().map(StorageNode::id).toList().indexOf(writerId);
    int stride = (int) Math.ceil(Math.sqrt(nodeCount));
    int choice = Hashing.selectBucket(partIndex, PARTNERS_PER_COPY * PARTNERS_PER_COPY);
    IntStream partnerOffsets =
        IntStream.range(0, ScalingRules.allowsFullMesh(nodeCount) ? 0 : PARTNERS_PER_COPY)
            .flatMap(
                shift ->
                    IntStream.of(
                        1 + (choice + shift) % PARTNERS_PER_COPY,
                        1
                            + PARTNERS_PER_COPY
                            + (choice / PARTNERS_PER_COPY + shift) % PARTNERS_PER_COPY));
    DiskWeights weights = weighDisks(candidates);
    return IntStream.concat(IntStream.of(0), partnerOffsets)
        .mapToObj(offset -> candidates.get((writerIndex + offset * stride) % nodeCount))
        .filter(node -> drawUniform(~partIndex, node) <= weights.getWeight(node.diskBytes()))
        .mapToInt(StorageNode::id)
        .toArray();
  }

  /**
   * Returns {@code replicaCount} of {@code candidates} on distinct machines, and in distinct zones
   * if they have that many: first those in {@code preferredIds}, in that order, then others by
   * weighted rendezvous hashing of {@code key}, which spreads a lost machine's share over all
   * survivors.
   */
  public static List<StorageNode> selectNodes(
      List<StorageNode> candidates, int[] preferredIds, long key, int replicaCount) {
    boolean separatesZones = hasEnoughZones(candidates.stream(), replicaCount);
    List<StorageNode> selected = new ArrayList<>();
    Predicate<StorageNode> isOnNewMachine =
        node -> selected.stream().noneMatch(other -> other.machine().equals(node.machine()));
    Predicate<StorageNode> sharesZone =
        node ->
            separatesZones
                && selected.stream()
                    .anyMatch(other -> other.resolveZone().equals(node.resolveZone()));
    for (int nodeId : preferredIds) {
      if (selected.size() < replicaCount) {
        candidates.stream()
            .filter(node -> node.id() == nodeId)
            .findFirst()
            .filter(isOnNewMachine.and(sharesZone.negate()))
            .ifPresent(selected::add);
      }
    }
    while (selected.size() < replicaCount) {
      DiskWeights weights = weighDisks(candidates);
      selected.add(
          candidates.stream()
              .filter(isOnNewMachine)
              .min(
                  Comparator.<StorageNode, Boolean>comparing(sharesZone::test)
                      .thenComparingDouble(
                          node ->
                              -Math.log(drawUniform(key, node))
                                  / weights.getWeight(node.diskBytes())))
              .orElseThrow(
                  () ->
                      new DeltaspanException(
                          ErrorCode.UNAVAILABLE,
                          "%d replicas need as many machines, but %d are live"
                              .formatted(replicaCount, selected.size()))));
    }
    return selected;
  }

  /**
   * Returns whether {@code nodes} can hold each of {@code replicaCount} copies in its own zone.
   * Only given zones count, or one machine without a zone beside two zones would get a copy of
   * every part.
   */
  public static boolean hasEnoughZones(Stream<StorageNode> nodes, int replicaCount) {
    return nodes
            .map(StorageNode::zone)
            .filter(Objects::nonNull)
            .distinct()
            .limit(replicaCount)
            .count()
        == replicaCount;
  }

  private static DiskWeights weighDisks(List<StorageNode> nodes) {
    return DiskWeights.fromSizes(nodes.stream().mapToLong(StorageNode::diskBytes));
  }

  /** Returns a pseudorandom number in (0, 1] that depends only on its arguments. */
  private static double drawUniform(long key, StorageNode node) {
    return ((Hashing.mixBits(Hashing.mixBits(key) + node.id()) >>> 11) + 1) * 0x1p-53;
  }
}
