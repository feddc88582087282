package io.deltaspan.control.catalog;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.storage.PlacementTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Applies the placements of format version 1, which named the replica nodes of every part of every
 * artifact. A snapshot becomes a table with one group per part, and the other artifacts keep what
 * differs from it as exceptions, so no data moves.
 *
 * <p>Voters take their images at different positions of the log. The state here therefore depends
 * only on the replica nodes that version 1 had, and not on the entries that led to them.
 */
record PlacementsV1(ArtifactTable artifacts) {
  /** Version 1 of {@link ArtifactTable.Image}. */
  record Image(long lastId, List<StoredArtifact> artifacts, Map<Long, Long> tombstoneRanges) {
    ArtifactTable.Image convert() {
      ArtifactTable table = new ArtifactTable();
      table.restoreImage(new ArtifactTable.Image(lastId, 0, List.of(), List.of(), tombstoneRanges));
      PlacementsV1 released = new PlacementsV1(table);
      // A base has a lower id than its dependents, so it is restored before them.
      for (StoredArtifact stored : artifacts) {
        List<Command.ReleasedPart> parts =
            released.decodeParts(stored.placement(), stored.baseId());
        released.addArtifact(stored.id(), stored.baseId(), stored.version(), parts);
      }
      return table.saveImage();
    }
  }

  /** An artifact whose placement is encoded against that of its base, the snapshot. */
  record StoredArtifact(long id, long baseId, int version, byte[] placement) {}

  /** Checks and adds the artifact of a step whose job reads the snapshot {@code baseId}. */
  void commitStep(Command.CommitStep command, long baseId, NodeTable nodes) {
    if (artifacts.findArtifact(baseId).map(ArtifactEntry::moveCount).orElse(0)
        != command.baseVersion()) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT, "the placement of artifact " + baseId + " changed during the commit");
    }
    List<Command.ReleasedPart> parts = decodeParts(command.placement(), baseId);
    parts.forEach(part -> nodes.checkReplication("part " + part.partIndex(), part.nodeIds()));
    addArtifact(command.step().artifactId(), baseId, 0, parts);
  }

  void moveParts(Command.Move move) {
    ArtifactEntry artifact = artifacts.findArtifact(move.artifactId()).orElse(null);
    if (artifact == null || artifact.moveCount() != move.expectedVersion()) {
      return;
    }
    Map<Integer, int[]> replicaNodeIds = new TreeMap<>(artifact.exceptions());
    Map<Integer, Command.GroupMove> groupMoves = new TreeMap<>();
    for (Command.ReleasedPart part : move.parts()) {
      int index = Objects.checkIndex(part.partIndex(), artifact.blobCount());
      replicaNodeIds.put(index, PlacementTable.sortNodes(part.nodeIds()));
      groupMoves.put(index, new Command.GroupMove(artifact.id(), index, part.nodeIds(), -1));
    }
    if (artifact.id() == artifact.tableId()) {
      artifacts.applyMoves(Map.of(artifact.id(), groupMoves));
    }
    artifacts.putArtifact(
        artifact
            .replaceExceptions(artifacts.getTable(artifact.tableId()), replicaNodeIds)
            .replaceMoveCount(artifact.moveCount() + 1));
  }

  private void addArtifact(long id, long baseId, int moveCount, List<Command.ReleasedPart> parts) {
    long tableId = parts.isEmpty() ? PlacementTable.NO_ID : baseId == 0 ? id : baseId;
    if (tableId == id) {
      PlacementTable table =
          PlacementTable.createEmpty(id)
              .appendGroups(parts.size(), index -> parts.get(index).nodeIds(), 1);
      artifacts.putTable(
          new PlacementTable(id, moveCount, table.partEnds(), table.replicaNodeIds()));
    }
    Map<Integer, int[]> replicaNodeIds = new TreeMap<>();
    PlacementTable table = artifacts.getTable(tableId);
    for (Command.ReleasedPart part : parts) {
      if (!Arrays.equals(part.nodeIds(), table.findReplicaNodeIds(part.partIndex()))) {
        replicaNodeIds.put(part.partIndex(), PlacementTable.sortNodes(part.nodeIds()));
      }
    }
    long sizeBytes = parts.stream().mapToLong(Command.ReleasedPart::sizeBytes).sum();
    artifacts.putArtifact(
        ArtifactEntry.create(id, tableId, 0, parts.size(), false, sizeBytes)
            .replaceExceptions(table, replicaNodeIds)
            .replaceMoveCount(moveCount));
  }

  /** Reads the parts' sizes, and then the replica nodes of those that differ from the base's. */
  private List<Command.ReleasedPart> decodeParts(byte[] encoded, long baseId) {
    ByteReader input = new ByteReader(encoded);
    int[] sizes = input.getPackedInts();
    int[][] replicaNodes = new int[sizes.length][];
    while (input.hasRemaining()) {
      int index = input.getVarInt();
      replicaNodes[index] = new int[input.getVarInt()];
      Arrays.setAll(replicaNodes[index], _ -> input.getVarInt());
    }
    PlacementTable base = artifacts.getTable(baseId);
    return IntStream.range(0, sizes.length)
        .mapToObj(
            index ->
                new Command.ReleasedPart(
                    index,
                    sizes[index],
                    replicaNodes[index] != null
                        ? replicaNodes[index]
                        : base.findReplicaNodeIds(index)))
        .toList();
  }
}
