package io.deltaspan.server.query;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.mst.ForestPart;
import io.deltaspan.formats.CsvRowWriter;
import io.deltaspan.graph.Cell;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.artifact.CatalogLocator;
import io.deltaspan.storage.BlobId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes a result as CSV. Rows are ordered by cell; then distances by source, in the job's order,
 * and by the vertex's index in its cell; and forest edges by weight and edge id.
 */
public final class Exporter {
  private static final PartSource.Decoder<long[]> OWNED_IDS =
      new PartSource.Decoder<>(Cell::decodeOwnedIds, ids -> 8L * ids.length);

  private final ResultCatalog results;
  private final VertexResolver resolver;
  private final ArtifactReader artifacts;
  private final CatalogLocator locator;

  public Exporter(
      ResultCatalog results,
      VertexResolver resolver,
      ArtifactReader artifacts,
      CatalogLocator locator) {
    this.results = results;
    this.resolver = resolver;
    this.artifacts = artifacts;
    this.locator = locator;
  }

  public ExportPlan planExport(String jobId, ExportRequest request) {
    ResultCatalog.Result result = results.openResult(jobId);
    var _ = createCellWriter(result, request);
    long artifactId = result.job().steps().getFirst().artifactId();
    List<ExportPlan.Piece> pieces = new ArrayList<>();
    for (int cell : selectCells(result, request)) {
      List<NodeRecord> holders = locator.findHolderRecords(new BlobId(artifactId, cell), false);
      pieces.add(
          new ExportPlan.Piece(cell, holders.stream().map(NodeRecord::httpAddress).toList()));
    }
    return new ExportPlan(pieces);
  }

  /** Writes nothing to {@code output} before the request is known to be valid. */
  public void writeExport(String jobId, ExportRequest request, OutputStream output)
      throws IOException {
    ResultCatalog.Result result = results.openResult(jobId);
    CellWriter cellWriter = createCellWriter(result, request);
    CsvRowWriter rows = new CsvRowWriter(output, result.layout().weightFormat());
    for (int cell : selectCells(result, request)) {
      if (cell == 0) {
        rows.writeHeader(
            result.distances() == null ? "edge_id,source,target,weight" : "source,vertex,distance");
      }
      cellWriter.writeCell(cell, rows);
    }
    rows.flush();
  }

  private int[] selectCells(ResultCatalog.Result result, ExportRequest request) {
    int cellCount = result.layout().countCells();
    Integer cell = request.cell();
    if (cell != null) {
      if (cell < 0 || cell >= cellCount) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT, "cell " + cell + " is not in 0 to " + (cellCount - 1));
      }
      return new int[] {cell};
    }
    if (request.targets() == null) {
      return IntStream.range(0, cellCount).toArray();
    }
    long[] addresses =
        resolver.resolveIds(
            result.snapshot(), "target", UserValues.parseIds("target", request.targets()));
    IntStream targetCells = Arrays.stream(addresses).mapToInt(VertexAddress::getCellIndex);
    return IntStream.concat(IntStream.of(0), targetCells).distinct().sorted().toArray();
  }

  private interface CellWriter {
    void writeCell(int cellIndex, CsvRowWriter rows) throws IOException;
  }

  private CellWriter createCellWriter(ResultCatalog.Result result, ExportRequest request) {
    PartSource cells = artifacts.openArtifact(result.snapshot().load().artifactId());
    boolean filtered =
        (request.sources() != null && !request.sources().isEmpty())
            || request.targets() != null
            || request.maxDistance() != null;
    if (result.distances() != null || filtered) {
      return createDistanceWriter(result.requireDistances(), request, cells);
    }
    PartSource forest = artifacts.openArtifact(result.job().steps().getFirst().artifactId());
    return (cellIndex, rows) -> {
      BitSet chosen = ForestPart.decode(forest.readPart(cellIndex));
      Cell cell = cells.getDecoded(cellIndex, PartSource.CELL);
      for (int edge = chosen.nextSetBit(0); edge >= 0; edge = chosen.nextSetBit(edge + 1)) {
        rows.addId(cell.edgeIds()[edge]);
        rows.addId(cell.vertexIds()[cell.edgeSources()[edge]]);
        rows.addId(cell.vertexIds()[cell.edgeTargets()[edge]]);
        rows.addWeight(cell.weights()[edge]);
        rows.endRow();
      }
    };
  }

  private static CellWriter createDistanceWriter(
      DistanceResult result, ExportRequest request, PartSource cells) {
    int[] sourceIndexes = result.findSourceIndexes(request.sources());
    LongOpenHashSet targets =
        request.targets() == null
            ? null
            : new LongOpenHashSet(UserValues.parseIds("target", request.targets()));
    long limit =
        request.maxDistance() == null
            ? WeightFormat.OVERFLOW
            : UserValues.parseDistance(
                "max_distance", request.maxDistance(), result.getSpec().weightFormat());
    return (cellIndex, rows) -> {
      long[] vertexIds = cells.getDecoded(cellIndex, OWNED_IDS);
      int[] vertices =
          IntStream.range(0, vertexIds.length)
              .filter(vertex -> targets == null || targets.contains(vertexIds[vertex]))
              .toArray();
      result.readTable(
          cellIndex,
          sourceIndexes,
          vertices,
          (distances, sourceIndex) -> {
            long sourceId = result.getSpec().sourceIds()[sourceIndex];
            for (int index = 0; index < vertices.length; index++) {
              if (distances[index] <= limit || targets != null) {
                rows.addId(sourceId);
                rows.addId(vertexIds[vertices[index]]);
                if (distances[index] <= limit) {
                  rows.addWeight(distances[index]);
                } else {
                  rows.addEmpty();
                }
                rows.endRow();
              }
            }
          });
    };
  }
}
