package io.deltaspan.control.placement;

import io.deltaspan.common.Hashing;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PlacementTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The copies that a move needs for the artifacts in {@code placements}. Later artifacts are not
 * included: the command that ends the move leaves their blobs where they were written.
 */
public final class Transfer {
  /** Copies one blob to a node. {@code sourceIds} is empty if no live node is known to have it. */
  public record Copy(BlobId blobId, long sizeBytes, int targetId, int[] sourceIds) {}

  private final Move move;
  private final Placements.Table table;
  private final long sequence;
  private final ReplicaView view;
  private final List<NodeStatus> surplusNodes;

  /** The group's table must be in {@code placements}. */
  public Transfer(Move move, Placements placements, ReplicaView view) {
    this.move = move;
    this.view = view;
    table = placements.getTable(move.group().tableId());
    sequence = placements.sequence();
    surplusNodes =
        view.getNodes().stream()
            .filter(node -> node.hasSurplusCopy(table.getGroups(), move.group().index()))
            .toList();
  }

  /** Returns the group's replica nodes before the move. */
  public int[] getOldReplicaNodeIds() {
    return table.getGroups().replicaNodeIds()[move.group().index()];
  }

  /** Streams the nodes that the group or its exceptions name before the move. */
  public IntStream streamOldReplicaNodeIds() {
    return Stream.concat(Stream.of(getOldReplicaNodeIds()), streamExceptions())
        .flatMapToInt(Arrays::stream)
        .distinct();
  }

  /**
   * Returns the change of the catalog that is true once all {@link #streamCopies} are made, or
   * nothing if the move cannot be completed now and only restores missing copies.
   */
  public Optional<Command.GroupMove> findResult() {
    int[] registeredIds = view.selectNodes(move.replicaNodeIds(), _ -> true);
    int[] unwritableIds =
        Arrays.stream(move.replicaNodeIds()).filter(nodeId -> !isWritable(nodeId)).toArray();
    boolean isBlocked =
        view.sharesMachine(registeredIds)
            || Arrays.stream(unwritableIds)
                .anyMatch(nodeId -> !PlacementTable.containsNode(getOldReplicaNodeIds(), nodeId))
            || (unwritableIds.length > 0 && hasExceptionWithout(unwritableIds));
    return isBlocked
        ? Optional.empty()
        : Optional.of(
            new Command.GroupMove(
                move.group().tableId(), move.group().index(), move.replicaNodeIds(), sequence));
  }

  /** Streams the copies lazily, by artifact. */
  public Stream<Copy> streamCopies() {
    boolean completes = findResult().isPresent();
    return table.getArtifacts().stream()
        .mapMulti(
            (artifact, copies) -> {
              for (int part : streamParts(artifact).toArray()) {
                int[] namedIds = artifact.findReplicaNodeIds(table.getGroups(), part);
                for (int nodeId : completes ? move.replicaNodeIds() : namedIds) {
                  if (isWritable(nodeId)
                      && (!PlacementTable.containsNode(namedIds, nodeId)
                          || view.isMissing(nodeId, artifact.id(), part))) {
                    copies.accept(createCopy(artifact, part, namedIds, nodeId));
                  }
                }
              }
            });
  }

  private Copy createCopy(ArtifactEntry artifact, int part, int[] namedIds, int targetId) {
    IntArrayList sourceIds = new IntArrayList(view.selectSources(namedIds, artifact.id(), part));
    // Spreads the reads over the replica nodes.
    Collections.rotate(sourceIds, Hashing.selectBucket(artifact.id() + part, namedIds.length));
    for (NodeStatus node : surplusNodes) {
      if (Objects.requireNonNull(node.inventory()).surplus().containsBlob(artifact.id(), part)) {
        sourceIds.add(node.getId());
      }
    }
    return new Copy(
        new BlobId(artifact.id(), part),
        artifact.sizeBytes() / artifact.countStoredBlobs(),
        targetId,
        sourceIds.toIntArray());
  }

  private boolean hasExceptionWithout(int[] nodeIds) {
    return streamExceptions()
        .anyMatch(
            exception ->
                Arrays.stream(nodeIds).anyMatch(id -> !PlacementTable.containsNode(exception, id)));
  }

  private Stream<int[]> streamExceptions() {
    return table.getArtifacts().stream()
        .filter(artifact -> !artifact.exceptions().isEmpty())
        .flatMap(artifact -> streamParts(artifact).mapToObj(artifact.exceptions()::get))
        .filter(Objects::nonNull);
  }

  private IntStream streamParts(ArtifactEntry artifact) {
    int group = move.group().index();
    return IntStream.range(
            table.getGroups().findFirstPart(group),
            Math.min(table.getGroups().partEnds()[group], artifact.blobCount()))
        .filter(artifact::storesPart);
  }

  private boolean isWritable(int nodeId) {
    NodeStatus node = view.findNode(nodeId);
    return node != null && node.isWritable();
  }
}
