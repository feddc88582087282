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
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Has the holders measure the {@link WideCells} of a snapshot that has not recorded them. */
public final class WideCellSurvey {
  private record Task(BlobId cell, boolean directed, int edgeCount) {}

  private static final int WINDOW_CELL_COUNT = 256;

  /** The cell's bytes and its decoded columns. */
  private static final long BYTES_PER_EDGE = 64;

  private final ScatterGather holders;
  private final ScatterGather.Service<Task, WideCells> measuring;
  private final Cache<Long, WideCells> results = Caffeine.newBuilder().maximumSize(256).build();
  private final SingleFlight<Long, WideCells> surveys = new SingleFlight<>();

  public WideCellSurvey(ScatterGather holders, ArtifactReader artifacts, ReadResources resources) {
    this.holders = holders;
    measuring =
        holders.registerService(
            RpcMethod.forJson("cells.measure-wide", Task.class, WideCells.class),
            task ->
                resources
                    .tables()
                    .submitTask(
                        BYTES_PER_EDGE * task.edgeCount(), () -> measureCell(artifacts, task)));
  }

  private static WideCells measureCell(ArtifactReader artifacts, Task task) {
    Cell rows =
        Cell.decodeRows(
            artifacts.openArtifact(task.cell().artifactId()).readPart(task.cell().partIndex()));
    return WideCells.measureCell(rows, task.directed(), WeightFormat.INTEGER);
  }

  /** Reads every cell of a snapshot with integer weights, once per node that asks. */
  public WideCells measureSnapshot(long artifactId, SnapshotLayout layout) {
    return surveys.getOrLoad(
        results.asMap(),
        artifactId,
        () ->
            IntStream.range(0, layout.countCells())
                .mapToObj(
                    cell ->
                        new Task(
                            new BlobId(artifactId, cell),
                            layout.directed(),
                            layout.cellEdgeCounts()[cell]))
                .map(task -> new ScatterGather.Request<>(task.cell(), task))
                .gather(Gatherers.windowFixed(WINDOW_CELL_COUNT))
                .flatMap(
                    requests ->
                        holders
                            .gatherResponses(ScatterGather.Workload.TABLE, measuring, requests)
                            .stream())
                .reduce(WideCells.NONE, WideCells::add));
  }
}
