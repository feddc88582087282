package io.deltaspan.query.legacy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.WeightLength;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Has the replica nodes measure what a snapshot has not recorded: its {@link WideCells}, decoded
 * edges and {@link WeightLength}.
 */
public final class WideCellSurvey {
  private record Task(BlobId cell, boolean directed, WeightFormat format, int edgeCount) {}

  private record Measurement(WideCells wideCells, int decodedEdgeCount, int weightLength) {}

  private record Totals(WideCells wideCells, int[] decodedEdgeCounts, int weightLength) {}

  private static final int WINDOW_CELL_COUNT = 256;

  /** The cell's bytes and its decoded columns. */
  private static final long BYTES_PER_EDGE = 64;

  private final ScatterGather replicaNodes;
  private final ScatterGather.Service<Task, Measurement> measuring;
  private final Cache<Long, Totals> results = Caffeine.newBuilder().maximumSize(256).build();
  private final SingleFlight<Long, Totals> surveys = new SingleFlight<>();

  /** Every node that serves a split of an export asks for every cell. */
  private final Cache<BlobId, Measurement> measurements =
      Caffeine.newBuilder().maximumSize(4096).build();

  private final SingleFlight<BlobId, Measurement> cellReads = new SingleFlight<>();

  public WideCellSurvey(
      ScatterGather replicaNodes, ArtifactReader artifacts, ReadResources resources) {
    this.replicaNodes = replicaNodes;
    measuring =
        replicaNodes.registerService(
            RpcMethod.forJson("cells.measure-wide", Task.class, Measurement.class),
            task -> submitMeasurement(artifacts, resources, task));
  }

  private CompletableFuture<Measurement> submitMeasurement(
      ArtifactReader artifacts, ReadResources resources, Task task) {
    Measurement cached = measurements.getIfPresent(task.cell());
    return cached != null
        ? CompletableFuture.completedFuture(cached)
        : resources
            .tables()
            .submitTask(
                BYTES_PER_EDGE * task.edgeCount(),
                () ->
                    cellReads.getOrLoad(
                        measurements.asMap(), task.cell(), () -> measureCell(artifacts, task)));
  }

  private static Measurement measureCell(ArtifactReader artifacts, Task task) {
    CellRows rows =
        SnapshotReader.open(artifacts.openArtifact(task.cell().artifactId()))
            .readRows(task.cell().partIndex());
    return new Measurement(
        WideCells.measureCell(rows, task.directed(), task.format()),
        rows.weights().listOpenArcs().length,
        rows.weights().boundWeightLength(task.format()));
  }

  public WideCells measureSnapshot(long artifactId, SnapshotLayout layout) {
    return measureCells(artifactId, layout).wideCells();
  }

  /** Returns the number of open arcs of each cell. */
  public int[] countDecodedEdges(long artifactId, SnapshotLayout layout) {
    return measureCells(artifactId, layout).decodedEdgeCounts();
  }

  /** Reads no cell until the returned value is used for CSV. */
  public WeightLength createWeightLength(long artifactId, LoadDetail load) {
    SnapshotLayout layout = load.layout();
    boolean mayHaveReleasedCells = load.schema() == null || load.derivation() != null;
    return new WeightLength(
        layout.maxWeightLength(),
        mayHaveReleasedCells && layout.weightFormat().float64()
            ? () -> measureCells(artifactId, layout).weightLength()
            : layout::maxWeightLength);
  }

  private static Totals combineMeasurements(List<Measurement> cells) {
    return new Totals(
        cells.stream().map(Measurement::wideCells).reduce(WideCells.NONE, WideCells::add),
        cells.stream().mapToInt(Measurement::decodedEdgeCount).toArray(),
        cells.stream().mapToInt(Measurement::weightLength).max().orElse(0));
  }

  /** Reads every cell of the snapshot, once per node that asks. */
  private Totals measureCells(long artifactId, SnapshotLayout layout) {
    return surveys.getOrLoad(
        results.asMap(),
        artifactId,
        () ->
            combineMeasurements(
                IntStream.range(0, layout.countCells())
                    .mapToObj(
                        cell ->
                            new Task(
                                new BlobId(artifactId, cell),
                                layout.directed(),
                                layout.weightFormat(),
                                layout.cellEdgeCounts()[cell]))
                    .map(task -> new ScatterGather.Request<>(task.cell(), task))
                    .gather(Gatherers.windowFixed(WINDOW_CELL_COUNT))
                    .flatMap(
                        requests ->
                            replicaNodes
                                .gatherResponses(ScatterGather.Workload.TABLE, measuring, requests)
                                .stream())
                    .toList()));
  }
}
