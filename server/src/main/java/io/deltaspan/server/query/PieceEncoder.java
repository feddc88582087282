package io.deltaspan.server.query;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.mst.ForestOutput;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.SsspSpec;
import io.deltaspan.server.record.StepOutput;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.CsvRowWriter;
import io.deltaspan.tables.RowWriter;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.parquet.ParquetColumn;
import io.deltaspan.tables.parquet.ParquetRowWriter;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Encodes one piece of an export as a whole file. Distances are ordered by source, in the job's
 * order, and then by the vertex's index in its cell; nearest sources by that index; and forest
 * edges by weight and edge id.
 */
final class PieceEncoder {
  private static final PartSource.Decoder<long[]> OWNED_IDS =
      new PartSource.Decoder<>(Cell::decodeOwnedIds, ids -> 8L * ids.length);

  /** Writes the id of a vertex or a source. */
  private interface IdWriter {
    void addId(RowWriter rows, int index);
  }

  private final ExportSelection selection;
  private final ResultCatalog.Result result;
  private final ArtifactReader artifacts;
  private final ExportPiece piece;

  /** Whether the request has targets, which get their rows even where they are unreachable. */
  private final boolean hasTargets;

  PieceEncoder(ResultCatalog.Result result, ArtifactReader artifacts, ExportPiece piece) {
    this.result = result;
    this.artifacts = artifacts;
    this.piece = piece;
    hasTargets = piece.vertexIndexes() != null;
    requireValid(piece.export() != null, "a piece needs the plan's export");
    requireValid(piece.export().targets() == null, "a piece takes vertex_indexes, not targets");
    requireValid(
        piece.cell() >= 0 && piece.cell() < result.layout().countCells(),
        "the snapshot has no cell " + piece.cell());
    selection = ExportSelection.parse(result, piece.export());
  }

  /** Bounds the encoded piece without reading the cell. */
  long estimateBytes() {
    return selection.estimatePieceBytes(selection.computeCellBound(piece));
  }

  /** Cuts all selected rows of the piece's cell. */
  PieceCuts cutRows() {
    if (result.distances() == null) {
      return cutForest();
    }
    int[] sources =
        hasTargets ? selection.sourceIndexes() : selection.selectSourcesInRange(piece.cell());
    int[] vertices = sources.length == 0 ? new int[0] : listVertices();
    IntUnaryOperator idBytes = vertices.length == 0 ? _ -> 0 : measureVertexIds();
    int distanceBytes = selection.getDistanceBytes();
    return new PieceCuts(
        new PieceCuts.Rows(sources, vertices),
        selection::getSourceBytes,
        vertex -> idBytes.applyAsInt(vertex) + distanceBytes,
        selection.nearest());
  }

  /** Returns an example of each kind of id, among the cell's selected ones, that CSV changes. */
  Map<CsvIdNote, String> findIdNotes() {
    Map<CsvIdNote, String> examples = new EnumMap<>(CsvIdNote.class);
    if (result.names() == null || selection.format() != TableFormat.CSV) {
      return examples;
    }
    VertexNames names = result.names().getNames(piece.cell());
    for (int vertex : listVertices()) {
      String name =
          new String(
              names.bytes(),
              names.offsets()[vertex],
              names.getLength(vertex),
              StandardCharsets.UTF_8);
      CsvIdNote.recordExample(examples, name, selection.verbatimIds());
    }
    for (int source : selection.sourceIndexes()) {
      String name = result.requireDistances().getSpec().sourceNames().get(source);
      CsvIdNote.recordExample(examples, name, selection.verbatimIds());
    }
    return examples;
  }

  private IntUnaryOperator measureVertexIds() {
    VertexResolver.NameSource names = result.names();
    if (names != null) {
      return names.getNames(piece.cell())::getLength;
    }
    long[] ids = result.cells().getDecoded(piece.cell(), OWNED_IDS);
    // A bit is 77/256 of a decimal digit, rounded down.
    return vertex -> 1 + (Long.SIZE - Long.numberOfLeadingZeros(ids[vertex])) * 77 / 256;
  }

  /** Takes the cell's longest id for every endpoint, which saves decoding its edges. */
  private PieceCuts cutForest() {
    requireValid(!hasTargets, "a forest has no targets");
    PartSource forest = artifacts.openArtifact(result.getBlobId(piece.cell()).artifactId());
    int[] edges = ForestPart.decode(forest.readPart(piece.cell())).stream().toArray();
    VertexResolver.NameSource names = result.names();
    int idBytes =
        names == null
            ? ExportSelection.MAX_NUMBER_BYTES
            : names.getNames(piece.cell()).findMaxLength();
    int rowBytes = 2 * (idBytes + ExportSelection.MAX_NUMBER_BYTES);
    return new PieceCuts(new PieceCuts.Rows(new int[0], edges), _ -> 0, _ -> rowBytes, true);
  }

  byte[] encodePiece() {
    List<ParquetColumn> columns = listColumns();
    if (selection.format() == TableFormat.PARQUET) {
      ParquetRowWriter rows = new ParquetRowWriter(columns);
      writeRows(rows);
      return rows.finishFile();
    }
    FastByteArrayOutputStream output = new FastByteArrayOutputStream();
    CsvRowWriter rows =
        new CsvRowWriter(output, result.layout().weightFormat(), ',', selection.verbatimIds());
    rows.writeHeader(columns.stream().map(ParquetColumn::name).collect(Collectors.joining(",")));
    writeRows(rows);
    rows.flush();
    return Arrays.copyOf(output.array, output.length);
  }

  private List<ParquetColumn> listColumns() {
    WeightFormat format = result.layout().weightFormat();
    boolean text = result.names() != null;
    DistanceResult distances = result.distances();
    if (distances != null) {
      return List.of(
          ParquetColumn.forIds("source", text, hasTargets && selection.nearest()),
          ParquetColumn.forIds("vertex", text, false),
          ParquetColumn.forWeights("distance", format, distances.getMaxDistance(), hasTargets));
    }
    long weightBound =
        StepOutput.decodeDetail(result.job().steps().getFirst(), ForestOutput.class)
            .totalWeight()
            .movePointRight(format.decimalCount())
            .min(BigDecimal.valueOf(Long.MAX_VALUE))
            .longValue();
    return List.of(
        ParquetColumn.forIds("edge_id", false, false),
        ParquetColumn.forIds("source", text, false),
        ParquetColumn.forIds("target", text, false),
        ParquetColumn.forWeights("weight", format, weightBound, false));
  }

  private void writeRows(RowWriter rows) {
    PieceCuts.Rows selected = cutRows().selectPiece(piece.index());
    DistanceResult distances = result.distances();
    if (distances == null) {
      writeForest(rows, selected.items());
      return;
    }
    int[] vertices = selected.items();
    int[] sources = selected.sources();
    if (sources.length == 0 || vertices.length == 0) {
      return;
    }
    IdWriter vertexIds =
        createVertexWriter(() -> result.cells().getDecoded(piece.cell(), OWNED_IDS));
    IdWriter sourceIds = createSourceWriter(distances.getSpec(), sources);
    if (selection.nearest()) {
      NearestSources nearest =
          NearestSources.compute(
              distances, piece.cell(), sources, vertices, selection.maxDistance());
      writeNearest(rows, nearest, vertices, sourceIds, vertexIds);
    } else {
      distances.readTable(
          piece.cell(),
          sources,
          vertices,
          selection.maxDistance(),
          (values, source) -> writeSource(rows, source, values, vertices, sourceIds, vertexIds));
    }
  }

  private void writeSource(
      RowWriter rows,
      int source,
      long[] distances,
      int[] vertices,
      IdWriter sourceIds,
      IdWriter vertexIds) {
    long limit = selection.maxDistance();
    for (int index = 0; index < vertices.length; index++) {
      if (distances[index] <= limit || hasTargets) {
        sourceIds.addId(rows, source);
        vertexIds.addId(rows, vertices[index]);
        if (distances[index] <= limit) {
          rows.addWeight(distances[index]);
        } else {
          rows.addEmpty();
        }
        rows.endRow();
      }
    }
  }

  private void writeNearest(
      RowWriter rows,
      NearestSources nearest,
      int[] vertices,
      IdWriter sourceIds,
      IdWriter vertexIds) {
    for (int index = 0; index < vertices.length; index++) {
      if (nearest.sourceIndexes()[index] != NearestSources.NO_SOURCE) {
        sourceIds.addId(rows, nearest.sourceIndexes()[index]);
        vertexIds.addId(rows, vertices[index]);
        rows.addWeight(nearest.distances()[index]);
        rows.endRow();
      } else if (hasTargets) {
        rows.addEmpty();
        vertexIds.addId(rows, vertices[index]);
        rows.addEmpty();
        rows.endRow();
      }
    }
  }

  private void writeForest(RowWriter rows, int[] edges) {
    Cell cell = result.cells().getDecoded(piece.cell(), PartSource.CELL_ROWS);
    IdWriter vertexIds = createVertexWriter(cell::vertexIds);
    for (int edge : edges) {
      rows.addId(cell.edgeIds()[edge]);
      vertexIds.addId(rows, cell.edgeSources()[edge]);
      vertexIds.addId(rows, cell.edgeTargets()[edge]);
      rows.addWeight(cell.weights()[edge]);
      rows.endRow();
    }
  }

  private IdWriter createVertexWriter(Supplier<long[]> integerIds) {
    VertexResolver.NameSource source = result.names();
    if (source == null) {
      return createIntegerWriter(integerIds.get());
    }
    VertexNames names = source.getNames(piece.cell());
    return (rows, index) ->
        rows.addVertexName(index, names.bytes(), names.offsets()[index], names.getLength(index));
  }

  private IdWriter createSourceWriter(SsspSpec spec, int[] sources) {
    if (result.names() == null) {
      return createIntegerWriter(spec.sourceIds());
    }
    byte[][] names = new byte[spec.sourceNames().size()][];
    for (int source : sources) {
      names[source] = spec.sourceNames().get(source).getBytes(StandardCharsets.UTF_8);
    }
    return (rows, index) -> rows.addVertexName(index, names[index], 0, names[index].length);
  }

  private static IdWriter createIntegerWriter(long[] ids) {
    return (rows, index) -> rows.addVertexId(index, ids[index]);
  }

  private int[] listVertices() {
    int[] indexes = piece.vertexIndexes();
    if (indexes == null) {
      return IntStream.range(0, getOwnedCount()).toArray();
    }
    requireValid(
        indexes.length <= getOwnedCount()
            && Arrays.stream(indexes).allMatch(index -> index >= 0 && index < getOwnedCount()),
        "vertex_indexes must be those of the plan's cell " + piece.cell());
    return indexes;
  }

  private int getOwnedCount() {
    return result.layout().cellVertexCounts()[piece.cell()];
  }

  private static void requireValid(boolean condition, String message) {
    if (!condition) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, message);
    }
  }
}
