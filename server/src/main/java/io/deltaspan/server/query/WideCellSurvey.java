package io.deltaspan.server.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Has the holders measure what a snapshot has not recorded: its {@link WideCells} and decoded
 * edges.
 */
public final class WideCellSurvey {
  private record Task(BlobId cell, boolean directed, WeightFormat format, int edgeCount) {}

  private record Measurement(WideCells wideCells, int decodedEdgeCount) {}

  private record Totals(WideCells wideCells, int[] decodedEdgeCounts) {}

  private static final int WINDOW_CELL_COUNT = 256;

  /** The cell's bytes and its decoded columns. */
  private static final long BYTES_PER_EDGE = 64;

  private final ScatterGather holders;
  private final ScatterGather.Service<Task, Measurement> measuring;
  private final Cache<Long, Totals> results = Caffeine.newBuilder().maximumSize(256).build();
  private final SingleFlight<Long, Totals> surveys = new SingleFlight<>();

  public WideCellSurvey(ScatterGather holders, ArtifactReader artifacts, ReadResources resources) {
    this.holders = holders;
    measuring =
        holders.registerService(
            RpcMethod.forJson("cells.measure-wide", Task.class, Measurement.class),
            task ->
                resources
                    .tables()
                    .submitTask(
                        BYTES_PER_EDGE * task.edgeCount(), () -> measureCell(artifacts, task)));
  }

  private static Measurement measureCell(ArtifactReader artifacts, Task task) {
    Cell rows =
        Cell.decodeRows(
            artifacts.openArtifact(task.cell().artifactId()).readPart(task.cell().partIndex()));
    return new Measurement(
        WideCells.measureCell(rows, task.directed(), task.format()), rows.countDecodedEdges());
  }

  public WideCells measureSnapshot(long artifactId, SnapshotLayout layout) {
    return measureCells(artifactId, layout).wideCells();
  }

  /** Returns the {@link Cell#countDecodedEdges} of each cell. */
  public int[] countDecodedEdges(long artifactId, SnapshotLayout layout) {
    return measureCells(artifactId, layout).decodedEdgeCounts();
  }

  private static Totals combineMeasurements(List<Measurement> cells) {
    return new Totals(
        cells.stream().map(Measurement::wideCells).reduce(WideCells.NONE, WideCells::add),
        cells.stream().mapToInt(Measurement::decodedEdgeCount).toArray());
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
                            holders
                                .gatherResponses(ScatterGather.Workload.TABLE, measuring, requests)
                                .stream())
                    .toList()));
  }
}
