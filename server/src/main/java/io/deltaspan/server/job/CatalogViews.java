package io.deltaspan.server.job;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Snapshot;
import io.deltaspan.common.Release;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.sssp.SearchPlans;
import io.deltaspan.query.result.IndexState;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.storage.StorageNode;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Presents snapshots and nodes in the API's terms. */
public final class CatalogViews {
  private static final int TYPICAL_SOURCE_COUNT = 500;

  private CatalogViews() {}

  /** Returns a function that describes any number of snapshots with one view of the cluster. */
  public static Function<SnapshotRecord, Snapshot> createDescriber(ControlPlane control) {
    int workerCount = SearchPlans.countWorkers(control.listNodes());
    return snapshot -> describeSnapshot(snapshot, control, workerCount);
  }

  private static Snapshot describeSnapshot(
      SnapshotRecord snapshot, ControlPlane control, int workerCount) {
    IndexState state = IndexState.readState(snapshot, control);
    LoadDetail detail = LoadDetail.decode(snapshot);
    SnapshotLayout layout = detail.layout();
    WeightFormat format = layout.weightFormat();
    return new Snapshot(
        snapshot.name(),
        snapshot.load().artifactId(),
        layout.vertexCount(),
        layout.edgeCount(),
        layout.directed(),
        detail.textIds() == null ? "integer" : "text",
        format.float64() ? "float64" : format.decimalCount() > 0 ? "decimal" : "integer",
        format.exactSums() == null ? null : true,
        detail.columns().listAttributeNames(),
        detail.columns().hasCoordinates(),
        layout.countCells(),
        layout.hubCount(),
        layout.boundaryVertexCount(),
        layout.cutEdgeCount(),
        StageOutput.decode(snapshot.load()).sizeBytes(),
        state.name().toLowerCase(Locale.ROOT),
        snapshot.indexJobId(),
        snapshot.index() == null ? 0 : StageOutput.decode(snapshot.index()).sizeBytes(),
        SearchPlans.describePlan(
            SearchPlans.predictPlan(
                snapshot, false, state == IndexState.BUILDING, TYPICAL_SOURCE_COUNT, workerCount)),
        detail.derivation() == null ? null : detail.derivation().base(),
        snapshot.user(),
        Instant.ofEpochMilli(snapshot.createdAtMillis()).toString(),
        detail.notes());
  }

  public static ClusterStatus describeCluster(ClusterView view) {
    List<ClusterStatus.Node> nodes =
        view.nodes().stream().map(record -> describeNode(record, view)).toList();
    return new ClusterStatus(
        Release.VERSION,
        nodes,
        view.replicaCount(),
        view.health().underReplicatedCount(),
        view.health().lostCount(),
        view.health().misplacedCount(),
        view.health().uncountedNodeCount(),
        view.pendingAuditCount(),
        view.disk().capacityBytes(),
        view.disk().headroomBytes(),
        view.writeRefusal(),
        view.collectionSuspension(),
        view.suspensionId(),
        view.forkNotice());
  }

  private static ClusterStatus.Node describeNode(NodeRecord record, ClusterView view) {
    StorageNode node = record.node();
    NodeFault fault = view.faults().get(node.id());
    return new ClusterStatus.Node(
        node.id(),
        node.machine(),
        node.resolveZone(),
        record.state() == NodeRecord.State.UP && view.excludedNodeIds().contains(node.id())
            ? "excluded"
            : record.state().name().toLowerCase(Locale.ROOT),
        view.drainingNodeIds().contains(node.id()),
        view.voterAddresses().contains(node.address()),
        view.leaderAddress().equals(node.address()),
        record.pid(),
        record.dataDirectory(),
        node.address(),
        record.httpAddress(),
        record.threadCount(),
        record.memoryBytes(),
        node.diskBytes(),
        fault == null ? null : fault.kind().getLabel(),
        fault == null ? null : fault.detail(),
        record.isSlow() ? record.speedPercent() : null);
  }
}
