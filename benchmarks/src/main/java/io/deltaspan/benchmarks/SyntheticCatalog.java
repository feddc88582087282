package io.deltaspan.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.catalog.ArtifactCommit;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import java.util.ArrayList;
import java.util.List;

/** A real catalog of nodes and jobs that do not exist, filled through its log commands. */
final class SyntheticCatalog {
  static final int REPLICA_COUNT = 3;
  static final long DISK_BYTES = 1L << 40;
  private static final int PART_BYTES = 570_000;

  private final Catalog catalog = new Catalog(() -> {});
  private final List<StorageNode> nodes;
  private long jobCount;

  SyntheticCatalog(int nodeCount) {
    for (int index = 0; index < nodeCount; index++) {
      String name = "node-" + index;
      NodeEntry.Registration registration =
          new NodeEntry.Registration(
              name, name, name, null, name, name, 2, 2, 0, DISK_BYTES, 0, "");
      applyCommand(new Command.RegisterNode(registration, null, REPLICA_COUNT - 1));
    }
    nodes = catalog.listNodes().stream().map(NodeEntry::toStorageNode).toList();
  }

  List<StorageNode> getNodes() {
    return nodes;
  }

  Placements getPlacements() {
    return catalog.getPlacements();
  }

  JsonNode applyCommand(Command command) {
    return Catalog.decodeResponse(catalog.applyCommand(Catalog.encodeCommand(1, 0, command)));
  }

  /** Adds a snapshot, placed as a load places it, and results beside it. */
  void addSnapshot(String name, int partCount, int resultCount, long seed) {
    List<PartPlacement> parts = new ArrayList<>();
    for (int part = 0; part < partCount; part++) {
      int writerId = nodes.get((int) ((long) part * nodes.size() / partCount)).id();
      int[] preferredIds = ReplicaSelector.listPreferredIds(nodes, writerId, part);
      int[] nodeIds =
          ReplicaSelector.selectNodes(nodes, preferredIds, seed << 32 | part, REPLICA_COUNT)
              .stream()
              .mapToInt(StorageNode::id)
              .toArray();
      parts.add(new PartPlacement(part, PART_BYTES, 0, nodeIds));
    }
    long snapshotId = addJob(JobKind.LOAD, name, 0, parts);
    for (int index = 0; index < resultCount; index++) {
      addJob(JobKind.SSSP, name, snapshotId, parts);
    }
  }

  private long addJob(JobKind kind, String name, long snapshotId, List<PartPlacement> parts) {
    JobRequest request =
        new JobRequest(
            kind,
            "",
            "key-" + ++jobCount,
            0,
            name,
            snapshotId,
            null,
            null,
            false,
            false,
            0,
            0,
            PackedJson.EMPTY_OBJECT);
    String jobId =
        Json.fromTree(applyCommand(new Command.SubmitJob(request)), JobStatus.class).jobId();
    StagePlan plan = StagePlan.createStep(snapshotId == 0 ? List.of() : List.of(snapshotId));
    long artifactId = applyCommand(new Command.OpenStage(jobId, plan)).asLong();
    PlacementTable table = catalog.getTable(snapshotId == 0 ? artifactId : snapshotId);
    applyCommand(
        new Command.CommitStage(
            jobId,
            new CommittedStage(artifactId, 0, PackedJson.EMPTY_OBJECT),
            true,
            ArtifactCommit.describeBlobs(table, parts, false)));
    return artifactId;
  }
}
