package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.storage.PartOrigins;
import io.deltaspan.storage.PlacementTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Artifact ids, references, placements and tombstones.
 *
 * <p>A node trusts its own copy of a blob, so an id must never name two contents, even in another
 * history: that of an earlier cluster whose blobs were left in the directory, or that of a catalog
 * that lost its latest entries in a failure beyond the fault tolerance. Each leader's ids therefore
 * start at a random base ({@link IdRanges}). The entries of the first releases have no such base,
 * and use a range for each term.
 *
 * <p>Tombstones are explicit and stored as ranges, of which there are at most as many as live
 * artifacts and terms. A placement table exists while it has an artifact.
 *
 * <p>An artifact may share blobs of others in its table. That is no reference: a deleted artifact
 * releases what it refers to at once, and keeps only the blobs that live artifacts share. A chain
 * of derivations therefore stores no part that none of its snapshots has.
 *
 * <p>Each layer of a stage's output is an artifact, and all are in one table.
 */
final class ArtifactTable {
  /** The serialized table. */
  record Image(
      long lastId,
      long lastSequence,
      List<PlacementTable> tables,
      List<ArtifactEntry> artifacts,
      Map<Long, Long> tombstoneRanges) {}

  private static final long IDS_PER_TERM = 1_000_000_000L;

  /** A later term comes from the clock, after a restore or rebuild; its entries have a base. */
  private static final long MAX_TERM_WITH_RANGE = (1L << 53) / IDS_PER_TERM;

  private final Long2ObjectSortedMap<ArtifactEntry> artifacts = new Long2ObjectAVLTreeMap<>();
  private final Map<Long, PlacementTable> tables = new TreeMap<>();
  private final Map<Long, Integer> artifactCountsByTable = new HashMap<>();

  /** Maps the first id of each range of tombstones to its last id. */
  private final TreeMap<Long, Long> tombstoneRanges = new TreeMap<>();

  /** The artifacts that share blobs of others. */
  private final Set<Long> sharingIds = new HashSet<>();

  private long lastId;
  private long lastSequence;
  private long tombstoneCount;
  private long placementRevision;
  private long trimCount;
  private @Nullable Placements placements;

  /** Returns at least the start of the range of {@code term}, so that no clock enters its ids. */
  long getLastId(long term) {
    return term <= MAX_TERM_WITH_RANGE ? Math.max(lastId, term * IDS_PER_TERM) : lastId;
  }

  void skipIds(long idBase) {
    lastId = Math.max(lastId, idBase);
  }

  long allocateId(long term, long nowMillis) {
    if (term <= MAX_TERM_WITH_RANGE && lastId < term * IDS_PER_TERM) {
      lastId = term * IDS_PER_TERM + Math.floorMod(nowMillis, IDS_PER_TERM / 2);
    }
    return ++lastId;
  }

  Optional<ArtifactEntry> findArtifact(long id) {
    return Optional.ofNullable(artifacts.get(id));
  }

  /** Returns whether the artifact was committed and has not been deleted. */
  boolean isReadable(long id) {
    return findArtifact(id).filter(artifact -> !artifact.isDeleted()).isPresent();
  }

  ArtifactRecord getRecord(long id) {
    ArtifactEntry artifact = getEntry(id);
    List<ArtifactRecord.Layer> layers = new ArrayList<>(List.of(describeLayer(artifact)));
    for (long layerId : Objects.requireNonNullElse(artifact.layerIds(), new long[0])) {
      layers.add(layerId == 0 ? ArtifactRecord.Layer.ABSENT : describeLayer(getEntry(layerId)));
    }
    return new ArtifactRecord(getTable(artifact.tableId()), layers);
  }

  /** The layer also has the exceptions of the blobs that it shares. */
  private ArtifactRecord.Layer describeLayer(ArtifactEntry artifact) {
    Map<Integer, int[]> exceptions = new TreeMap<>(artifact.exceptions());
    for (long originId : artifact.streamOriginIds().toArray()) {
      artifacts
          .get(originId)
          .exceptions()
          .forEach(
              (part, nodeIds) -> {
                if (part < artifact.blobCount() && artifact.findOriginId(part) == originId) {
                  exceptions.put(part, nodeIds);
                }
              });
    }
    return new ArtifactRecord.Layer(
        artifact.id(),
        artifact.countParts(),
        artifact.hasManifest(),
        exceptions,
        artifact.origins());
  }

  /** Returns whether {@code layerId} is a layer of the readable artifact {@code id}. */
  boolean hasLayer(long id, long layerId) {
    return id == layerId || getEntry(id).streamLayerIds().anyMatch(each -> each == layerId);
  }

  int countArtifacts() {
    return artifacts.size();
  }

  /** Returns the table, which is empty if it has no artifact. */
  PlacementTable getTable(long tableId) {
    return Objects.requireNonNullElseGet(
        tables.get(tableId), () -> PlacementTable.createEmpty(tableId));
  }

  Placements getPlacements() {
    if (placements == null) {
      SortedMap<Long, Placements.Table> byId = new TreeMap<>();
      tables.forEach((id, table) -> byId.put(id, new Placements.Table(table, new ArrayList<>())));
      List<ArtifactEntry> stored =
          artifacts.values().stream().filter(artifact -> artifact.blobCount() > 0).toList();
      for (ArtifactEntry artifact : stored) {
        Objects.requireNonNull(byId.get(artifact.tableId())).getArtifacts().add(artifact);
      }
      placements = new Placements(lastSequence, stored, byId);
    }
    return placements;
  }

  /** Changes whenever a table changes or an exception is added. It is not replicated. */
  long getPlacementRevision() {
    return placementRevision;
  }

  /** Fails unless {@code commit} is current and names enough machines for each blob. */
  void checkCommit(ArtifactCommit commit, NodeTable nodes) {
    checkCommit(commit, getTable(commit.tableId()), nodes);
  }

  private void checkCommit(ArtifactCommit commit, PlacementTable table, NodeTable nodes) {
    int[] checkedIds = null;
    for (int part = 0; part < commit.blobCount(); part++) {
      if (commit.findOriginId(part) != 0) {
        if (commit.findOriginId(part) != ArtifactCommit.ABSENT) {
          checkOrigin(commit, part);
        }
        continue;
      }
      int[] replicaNodeIds = commit.exceptions().get(part);
      if (replicaNodeIds == null && table.version() != commit.tableVersion()) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT, "placement table " + table.id() + " changed during the commit");
      }
      replicaNodeIds = replicaNodeIds != null ? replicaNodeIds : table.findReplicaNodeIds(part);
      if (!Arrays.equals(replicaNodeIds, checkedIds)) {
        nodes.checkPlacement("part " + part, replicaNodeIds, new int[0]);
        checkedIds = replicaNodeIds;
      }
    }
  }

  private void checkOrigin(ArtifactCommit commit, int part) {
    ArtifactEntry origin = artifacts.get(commit.findOriginId(part));
    if (origin == null
        || origin.tableId() != commit.tableId()
        || part >= origin.blobCount()
        || !origin.storesPart(part)) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "artifact %d of table %d does not store part %d"
              .formatted(commit.findOriginId(part), commit.tableId(), part));
    }
  }

  /** Adds an artifact that has one owner. {@link #checkCommit} must have accepted it. */
  void addArtifact(long id, ArtifactCommit commit) {
    ArtifactEntry artifact =
        ArtifactEntry.create(
            id,
            commit.tableId(),
            ++lastSequence,
            commit.blobCount(),
            commit.hasManifest(),
            commit.sizeBytes());
    if (commit.origins() != null) {
      artifact =
          artifact.replaceSources(
              PartOrigins.collectRuns(
                  commit.blobCount(),
                  part ->
                      commit.findOriginId(part) == 0
                          ? id
                          : Math.max(PartOrigins.DELETED, commit.findOriginId(part))),
              null);
    }
    if (commit.blobCount() > getTable(commit.tableId()).countParts()) {
      extendTable(commit.extendTable(getTable(commit.tableId())));
    }
    putArtifact(artifact.replaceExceptions(getTable(commit.tableId()), commit.exceptions()));
  }

  /**
   * Adds the layers of the stage {@code id}, or fails without a change. Layer 0 has one owner, and
   * owns the others.
   */
  void addLayers(
      long id, List<LayerPlan> plans, List<Command.NewLayer> newLayers, NodeTable nodes) {
    Map<Integer, ArtifactCommit> commits = new LinkedHashMap<>();
    PlacementTable table = getTable(newLayers.getFirst().artifact().tableId());
    for (Command.NewLayer layer : newLayers) {
      ArtifactCommit commit =
          findArtifact(plans.get(layer.layer()).baseArtifactId())
              .map(layer.artifact()::flattenOrigins)
              .orElse(layer.artifact());
      checkCommit(commit, table, nodes);
      table = commit.extendTable(table);
      commits.put(layer.layer(), commit);
    }
    commits.forEach((layer, commit) -> addArtifact(id + layer, commit));
    long[] layerIds = new long[plans.size() - 1];
    for (int layer = 1; layer < plans.size(); layer++) {
      long baseId = plans.get(layer).baseArtifactId();
      layerIds[layer - 1] = commits.containsKey(layer) ? id + layer : baseId;
      if (!commits.containsKey(layer)) {
        addTombstone(id + layer);
        if (baseId != 0) {
          retain(baseId);
        }
      }
    }
    if (layerIds.length > 0) {
      putArtifact(getEntry(id).replaceSources(getEntry(id).origins(), layerIds));
    }
  }

  /** Gives a group to each part that has none, on the nodes of the oldest artifact that has it. */
  void groupAllParts() {
    for (ArtifactEntry artifact : List.copyOf(artifacts.values())) {
      if (artifact.blobCount() > getTable(artifact.tableId()).countParts()) {
        extendTable(
            getTable(artifact.tableId())
                .appendGroups(
                    artifact.blobCount(),
                    part -> Objects.requireNonNull(artifact.exceptions().get(part)),
                    1));
      }
    }
  }

  /** Applies the moves of those groups that still exist, or fails without a change. */
  void moveGroups(List<Command.GroupMove> moves, NodeTable nodes) {
    Map<Long, Map<Integer, Command.GroupMove>> movesByTable = new TreeMap<>();
    for (Command.GroupMove move : moves) {
      PlacementTable table = getTable(move.tableId());
      if (move.group() < table.countGroups()) {
        nodes.checkPlacement(
            "group " + move.group(), move.replicaNodeIds(), table.replicaNodeIds()[move.group()]);
        movesByTable.computeIfAbsent(table.id(), _ -> new TreeMap<>()).put(move.group(), move);
      }
    }
    applyMoves(movesByTable);
  }

  /** Applies the moves of those blobs that have not moved since, or fails without a change. */
  void moveBlobs(List<Command.BlobMove> moves, NodeTable nodes) {
    Map<Long, Map<Integer, int[]>> exceptionsByArtifact = new TreeMap<>();
    for (Command.BlobMove move : moves) {
      int part = move.blobId().partIndex();
      ArtifactEntry artifact = artifacts.get(move.blobId().artifactId());
      if (artifact != null
          && PlacementTable.hasSameNodes(
              artifact.findReplicaNodeIds(getTable(artifact.tableId()), part), move.oldIds())) {
        nodes.checkPlacement("part " + part, move.newIds(), move.oldIds());
        exceptionsByArtifact
            .computeIfAbsent(artifact.id(), _ -> new TreeMap<>(artifact.exceptions()))
            .put(part, move.newIds());
      }
    }
    exceptionsByArtifact.forEach(
        (id, exceptions) -> {
          ArtifactEntry artifact = artifacts.get(id.longValue());
          putArtifact(artifact.replaceExceptions(getTable(artifact.tableId()), exceptions));
          placementRevision++;
        });
  }

  /**
   * Changes the replica nodes of groups. The artifacts up to a move's sequence follow their group,
   * with their exceptions; the blobs of later ones stay where they are.
   */
  void applyMoves(Map<Long, Map<Integer, Command.GroupMove>> movesByTable) {
    Map<Long, PlacementTable> oldTables = new HashMap<>();
    movesByTable.forEach(
        (tableId, moves) -> {
          PlacementTable table = getTable(tableId);
          oldTables.put(tableId, table);
          Map<Integer, int[]> replicaNodeIds = new HashMap<>();
          moves.forEach((group, move) -> replicaNodeIds.put(group, move.replicaNodeIds()));
          putTable(table.replaceReplicaNodes(replicaNodeIds));
        });
    Map<Long, Long> minSequences = new HashMap<>();
    movesByTable.values().stream()
        .flatMap(moves -> moves.values().stream())
        .forEach(move -> minSequences.merge(move.tableId(), move.throughSequence(), Math::min));
    for (ArtifactEntry artifact : List.copyOf(artifacts.values())) {
      PlacementTable oldTable = oldTables.get(artifact.tableId());
      if (oldTable != null
          && (artifact.sequence() > minSequences.getOrDefault(oldTable.id(), 0L)
              || !artifact.exceptions().isEmpty())) {
        putArtifact(
            followMoves(artifact, oldTable, movesByTable.getOrDefault(oldTable.id(), Map.of())));
      }
    }
  }

  private ArtifactEntry followMoves(
      ArtifactEntry artifact, PlacementTable oldTable, Map<Integer, Command.GroupMove> moves) {
    Map<Integer, int[]> replicaNodeIds = new TreeMap<>(artifact.exceptions());
    moves.forEach(
        (group, move) -> {
          int endPart = Math.min(artifact.blobCount(), oldTable.partEnds()[group]);
          for (int part = oldTable.findFirstPart(group); part < endPart; part++) {
            if (artifact.sequence() <= move.throughSequence()) {
              replicaNodeIds.remove(part);
            } else {
              replicaNodeIds.putIfAbsent(
                  part, PlacementTable.sortNodes(oldTable.replicaNodeIds()[group]));
            }
          }
        });
    return artifact.replaceExceptions(getTable(oldTable.id()), replicaNodeIds);
  }

  List<Long> getReferences(long id) {
    return findArtifact(id).stream()
        .flatMap(artifact -> Arrays.stream(artifact.references()).boxed())
        .toList();
  }

  /** Keeps artifact {@code toId} as long as artifact {@code fromId} exists. */
  void addReference(long fromId, long toId) {
    retain(toId);
    putArtifact(getEntry(fromId).addReference(toId));
  }

  /**
   * Gives the sparse artifact {@code restored.id()} the origins, layers and references of {@code
   * restored}.
   */
  void linkArtifact(ArtifactEntry restored) {
    long id = restored.id();
    ArtifactEntry stored = getEntry(id);
    PartOrigins origins =
        restored.origins() == null
            ? null
            : PartOrigins.collectRuns(
                stored.blobCount(),
                part -> part < stored.countParts() ? restored.findOriginId(part) : id);
    putArtifact(stored.replaceSources(origins, restored.layerIds()));
    if (restored.streamOriginIds().findAny().isPresent()) {
      sharingIds.add(id);
    }
    restored.streamLayerIds().forEach(this::retain);
    Arrays.stream(restored.references()).forEach(toId -> addReference(id, toId));
  }

  void retain(long id) {
    putArtifact(getEntry(id).addRetainCount(1));
  }

  /** Removes one reference; without any, the artifact is deleted and releases what it refers to. */
  void release(long id) {
    Deque<Long> releasedIds = new ArrayDeque<>(List.of(id));
    while (!releasedIds.isEmpty()) {
      long releasedId = releasedIds.pop();
      ArtifactEntry artifact = artifacts.get(releasedId);
      if (artifact != null && artifact.retainCount() > 0) {
        putArtifact(artifact.addRetainCount(-1));
      } else {
        releasedIds.addAll(getReferences(releasedId));
        sharingIds.remove(releasedId);
        deleteUnsharedParts(releasedId);
        if (artifact != null) {
          artifact.streamLayerIds().forEach(releasedIds::add);
          artifact
              .streamOriginIds()
              .filter(originId -> !isReadable(originId))
              .forEach(this::deleteUnsharedParts);
        }
      }
    }
  }

  private void deleteUnsharedParts(long id) {
    BitSet sharedParts = new BitSet();
    for (long sharingId : sharingIds) {
      sharedParts.or(Objects.requireNonNull(artifacts.get(sharingId).origins()).findParts(id));
    }
    if (sharedParts.isEmpty()) {
      addTombstone(id);
    } else {
      putArtifact(artifacts.get(id).keepOnly(sharedParts));
      trimCount++;
    }
  }

  /** Counts the deletions of some parts of an artifact. It is not replicated. */
  long countTrims() {
    return trimCount;
  }

  /** Deletes an artifact or aborts an intent. */
  void addTombstone(long id) {
    if (hasTombstone(id)) {
      return;
    }
    ArtifactEntry artifact = artifacts.remove(id);
    if (artifact != null) {
      countArtifact(artifact, -1);
    }
    Map.Entry<Long, Long> previous = tombstoneRanges.floorEntry(id);
    long firstId = previous != null && previous.getValue() == id - 1 ? previous.getKey() : id;
    tombstoneRanges.put(firstId, Objects.requireNonNullElse(tombstoneRanges.remove(id + 1), id));
    tombstoneCount++;
  }

  boolean hasTombstone(long id) {
    Map.Entry<Long, Long> range = tombstoneRanges.floorEntry(id);
    return range != null && id <= range.getValue();
  }

  long countTombstones() {
    return tombstoneCount;
  }

  /**
   * Returns the first and the last id of up to {@code limit} ranges that end at {@code fromId} or
   * later.
   */
  long[][] listTombstones(long fromId, int limit) {
    long firstId = hasTombstone(fromId) ? tombstoneRanges.floorKey(fromId) : fromId;
    return tombstoneRanges.tailMap(firstId).entrySet().stream()
        .limit(limit)
        .map(range -> new long[] {range.getKey(), range.getValue()})
        .toArray(long[][]::new);
  }

  Image saveImage() {
    return new Image(
        lastId,
        lastSequence,
        List.copyOf(tables.values()),
        List.copyOf(artifacts.values()),
        new TreeMap<>(tombstoneRanges));
  }

  void restoreImage(Image image) {
    lastId = image.lastId();
    lastSequence = image.lastSequence();
    tombstoneRanges.putAll(image.tombstoneRanges());
    tombstoneRanges.forEach((firstId, lastId) -> tombstoneCount += lastId - firstId + 1);
    image.tables().forEach(this::putTable);
    image.artifacts().forEach(this::putArtifact);
  }

  void putArtifact(ArtifactEntry artifact) {
    if (artifacts.put(artifact.id(), artifact) == null) {
      countArtifact(artifact, 1);
      if (artifact.streamOriginIds().findAny().isPresent()) {
        sharingIds.add(artifact.id());
      }
      placementRevision += artifact.exceptions().isEmpty() ? 0 : 1;
    }
    placements = null;
  }

  void putTable(PlacementTable table) {
    tables.put(table.id(), table);
    placementRevision++;
    placements = null;
  }

  private void extendTable(PlacementTable table) {
    long tableId = table.id();
    boolean hasArtifacts = tables.containsKey(tableId);
    putTable(table);
    for (ArtifactEntry artifact :
        hasArtifacts ? List.copyOf(artifacts.values()) : List.<ArtifactEntry>of()) {
      if (artifact.tableId() == tableId && !artifact.exceptions().isEmpty()) {
        putArtifact(artifact.replaceExceptions(table, artifact.exceptions()));
      }
    }
  }

  private void countArtifact(ArtifactEntry artifact, int change) {
    long tableId = artifact.tableId();
    if (artifact.blobCount() > 0) {
      tables.computeIfAbsent(tableId, PlacementTable::createEmpty);
      if (artifactCountsByTable.merge(tableId, change, Integer::sum) == 0) {
        artifactCountsByTable.remove(tableId);
        tables.remove(tableId);
      }
    }
    placements = null;
  }

  ArtifactEntry getEntry(long id) {
    return findArtifact(id)
        .filter(artifact -> !artifact.isDeleted())
        .orElseThrow(
            () ->
                new DeltaspanException(ErrorCode.NOT_FOUND, "artifact " + id + " does not exist"));
  }
}
