package io.deltaspan.query.rows;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.ScatterGather.Workload;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.artifact.CatalogLocator;
import io.deltaspan.query.legacy.WideCellSurvey;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.result.WeightLength;
import io.deltaspan.storage.BlobId;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.RowWriter;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.parquet.ParquetColumn;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Exports the edges of a snapshot as a table that a load reads. A split is a range of one cell's
 * rows, without the second copies of cut edges, so rows are ordered by cell, weight and edge id.
 * After its edges, a cell has a row without an arc for each isolated vertex.
 */
public final class SnapshotExporter {
  /**
   * Everything that a replica node needs to encode the splits of one snapshot.
   *
   * @param idsPerCell the edge ids that each cell has for the rows of isolated vertices
   * @param maxCellRowCount the most stored rows of a cell; the plan counts closed ones too
   */
  private record Source(
      long artifactId,
      WeightFormat weightFormat,
      @Nullable TextIds textIds,
      boolean directed,
      boolean hasReverseWeights,
      long idsPerCell,
      long maxCellRowCount,
      int maxWeightBytes) {}

  private record Task(Source source, ExportPiece split) {}

  /** The splits of a cell have {@code rowsPerSplit} stored rows each. */
  private record CellSize(
      int rowsPerSplit, Map<CsvIdNote, String> idNotes, CellStatistics survey) {}

  private record Description(Source source, SnapshotLayout layout) {}

  private record DescriptionKey(long artifactId, TableFormat format) {}

  private static final int MAX_MEASURED_CELL_COUNT = 256;

  private final ControlPlane control;
  private final CatalogLocator locator;
  private final ArtifactReader artifacts;
  private final ScatterGather replicaNodes;
  private final WideCellSurvey weightSurvey;
  private final ScatterGather.Service<Task, byte[]> encoding;
  private final ScatterGather.Service<Task, CellSize> measuring;
  private final Cache<DescriptionKey, Description> descriptions =
      Caffeine.newBuilder().maximumSize(4).expireAfterWrite(Duration.ofSeconds(10)).build();
  private final SingleFlight<DescriptionKey, Description> descriptionLoads = new SingleFlight<>();

  public SnapshotExporter(
      ControlPlane control,
      CatalogLocator locator,
      ArtifactReader artifacts,
      ScatterGather replicaNodes,
      ReadResources resources,
      WideCellSurvey weightSurvey) {
    this.weightSurvey = weightSurvey;
    this.control = control;
    this.locator = locator;
    this.artifacts = artifacts;
    this.replicaNodes = replicaNodes;
    RpcMethod.Codec<Task> codec = RpcMethod.Codec.forJson(Task.class);
    encoding =
        replicaNodes.registerService(
            new RpcMethod<>("edges.encode", codec, RpcMethod.Codec.BYTES),
            task ->
                resources.submitRead(
                    resources.exports(),
                    3L * SplitPlanner.MAX_SPLIT_BYTES,
                    () -> encodeSplit(task.source(), task.split())));
    measuring =
        replicaNodes.registerService(
            new RpcMethod<>("edges.measure", codec, RpcMethod.Codec.forJson(CellSize.class)),
            task ->
                resources.tables().submitTask(0, () -> measureCell(task.source(), task.split())));
  }

  public RowSource openRows(String name) {
    return new RowSource() {
      @Override
      public ExportPlan planExport(ExportRequest request) {
        return planEdges(name, request);
      }

      @Override
      public long estimateSplitBytes(ExportPiece split) {
        ExportSelection.requireValid(split.export() != null, "a piece needs the plan's export");
        return SplitPlanner.MAX_SPLIT_BYTES;
      }

      @Override
      public byte[] fetchSplit(ExportPiece split) {
        Description description = findPlanned(name, split.export());
        ExportSelection.requireValid(
            split.cell() >= 0 && split.cell() < description.layout().countCells(),
            "the snapshot has no cell " + split.cell());
        return replicaNodes
            .gatherResponses(
                Workload.BULK, encoding, List.of(createRequest(description.source(), split)))
            .getFirst();
      }

      @Override
      public Function<ExportPiece, Future<List<byte[]>>> openReader(ExportRequest export) {
        Source source = findPlanned(name, export).source();
        ScatterGather.Read read = replicaNodes.startRead(Workload.BULK);
        return split -> read.scatterRequests(encoding, List.of(createRequest(source, split)));
      }
    };
  }

  private static TableFormat parseFormat(ExportRequest request) {
    TableFormat format = TableFormat.parse(request.format());
    ExportSelection.requireValid(
        format != TableFormat.GEOJSON, "a snapshot is exported as csv or parquet");
    return format;
  }

  private ExportPlan planEdges(String name, ExportRequest request) {
    ExportSelection.requireValid(
        !request.needsDistances() && !Boolean.TRUE.equals(request.geometry()),
        "the export of a snapshot takes only format, verbatim_ids and edges_only");
    var _ = parseFormat(request);
    Description description = findPlanned(name, request);
    Source source = description.source();
    SnapshotLayout layout = description.layout();
    boolean isEdgesOnly = Boolean.TRUE.equals(request.edgesOnly());
    int[] edgeCounts = layout.cellEdgeCounts();
    List<CellSize> sizes =
        IntStream.range(0, edgeCounts.length)
            .mapToObj(cell -> createRequest(source, new ExportPiece(request, cell, 0, null)))
            .gather(Gatherers.windowFixed(MAX_MEASURED_CELL_COUNT))
            .flatMap(
                requests ->
                    source.textIds() == null && !needsSurvey(source, request)
                        ? requests.stream().map(each -> measureCell(source, each.content().split()))
                        : replicaNodes
                            .gatherResponses(Workload.TABLE, measuring, requests)
                            .stream())
            .toList();
    List<ExportPlan.CellPieces> cells = new ArrayList<>();
    Map<CsvIdNote, String> idNotes = new EnumMap<>(CsvIdNote.class);
    CellStatistics survey =
        sizes.stream()
            .map(CellSize::survey)
            .reduce(CellStatistics.EMPTY, CellStatistics::mergeStatistics);
    long maxSplitBytes = 0;
    long isolatedCount = 0;
    for (int cell = 0; cell < edgeCounts.length; cell++) {
      int[] isolatedHubs = isEdgesOnly ? new int[0] : survey.listIsolatedHubs(layout, cell);
      int rowCount =
          edgeCounts[cell]
              + (isEdgesOnly ? 0 : sizes.get(cell).survey().isolatedCount())
              + isolatedHubs.length;
      isolatedCount += rowCount - edgeCounts[cell];
      int rowsPerSplit = sizes.get(cell).rowsPerSplit();
      sizes.get(cell).idNotes().forEach(idNotes::putIfAbsent);
      maxSplitBytes =
          Math.max(
              maxSplitBytes,
              (long) SplitPlanner.MAX_SPLIT_BYTES
                  / rowsPerSplit
                  * Math.min(rowsPerSplit, rowCount));
      if (rowCount > 0) {
        List<String> addresses =
            locator.findLiveReplicaNodes(new BlobId(source.artifactId(), cell)).stream()
                .map(NodeRecord::httpAddress)
                .toList();
        cells.add(
            new ExportPlan.CellPieces(
                cell,
                Math.ceilDiv(rowCount, rowsPerSplit),
                isolatedHubs.length == 0 ? null : isolatedHubs,
                addresses,
                null));
      }
    }
    ExportRequest export =
        request.withSnapshot(
            source.artifactId(),
            isolatedCount == 0
                ? null
                : survey.findUnusedIds(source.idsPerCell() * layout.countCells()),
            survey.needsFormatMarker(source.weightFormat(), layout.edgeCount() + isolatedCount)
                ? Boolean.valueOf(!source.weightFormat().float64())
                : null);
    return new ExportPlan(export, cells, 1024 + maxSplitBytes, CsvIdNote.describeExamples(idNotes));
  }

  /** Fails if the name has been given to another snapshot, so that no export mixes two. */
  private Description findPlanned(String name, ExportRequest export) {
    SnapshotRecord snapshot = control.getSnapshot(name).requireId(export.snapshotId());
    return descriptionLoads.getOrLoad(
        descriptions.asMap(),
        new DescriptionKey(snapshot.load().artifactId(), TableFormat.parse(export.format())),
        () -> describeSnapshot(snapshot, export));
  }

  private Description describeSnapshot(SnapshotRecord snapshot, ExportRequest export) {
    LoadDetail detail = LoadDetail.decode(snapshot);
    WeightLength length = weightSurvey.createWeightLength(snapshot.load().artifactId(), detail);
    Map<ColumnRole, String> columns = Objects.requireNonNullElse(detail.columnNames(), Map.of());
    boolean hasReverseWeights =
        detail.layout().directed()
            && (columns.containsKey(ColumnRole.REVERSE_WEIGHT)
                || columns.containsKey(ColumnRole.DIRECTION));
    return new Description(
        new Source(
            snapshot.load().artifactId(),
            detail.layout().weightFormat(),
            detail.textIds(),
            detail.layout().directed(),
            hasReverseWeights,
            Arrays.stream(detail.layout().cellVertexCounts()).max().orElseThrow(),
            Arrays.stream(detail.layout().cellEdgeCounts()).max().orElseThrow(),
            length.boundBytes(TableFormat.parse(export.format()))),
        detail.layout());
  }

  private static Request<Task> createRequest(Source source, ExportPiece split) {
    return new Request<>(new BlobId(source.artifactId(), split.cell()), new Task(source, split));
  }

  private @Nullable VertexNames findNames(Source source, int cell) {
    return source.textIds() == null
        ? null
        : new VertexResolver.NameSource(
                artifacts.openArtifact(source.artifactId()), source.textIds())
            .getNames(cell);
  }

  private static int countRowsPerSplit(Source source, @Nullable VertexNames names) {
    int idBytes = names == null ? ExportSelection.MAX_NUMBER_BYTES : names.findMaxLength();
    return SplitPlanner.MAX_SPLIT_BYTES
        / (2 * (idBytes + source.maxWeightBytes()) + ExportSelection.MAX_NUMBER_BYTES);
  }

  private CellSize measureCell(Source source, ExportPiece split) {
    VertexNames names = findNames(source, split.cell());
    Map<CsvIdNote, String> idNotes = new EnumMap<>(CsvIdNote.class);
    if (names != null && TableFormat.parse(split.export().format()) == TableFormat.CSV) {
      for (int vertex = 0; vertex < names.offsets().length - 1; vertex++) {
        CsvIdNote.recordExample(
            idNotes, names.getName(vertex), Boolean.TRUE.equals(split.export().verbatimIds()));
      }
    }
    return new CellSize(
        countRowsPerSplit(source, names),
        idNotes,
        needsSurvey(source, split.export())
            ? CellStatistics.surveyCell(readCell(source, split), source.weightFormat())
            : CellStatistics.EMPTY);
  }

  /** Returns whether the export may have the rows of isolated vertices, or a format marker. */
  private static boolean needsSurvey(Source source, ExportRequest request) {
    return !Boolean.TRUE.equals(request.edgesOnly())
        || source.weightFormat().decimalCount() > 0
        || source.weightFormat().exactSums() != null;
  }

  private EdgesByWeight readCell(Source source, ExportPiece split) {
    return EdgesByWeight.load(
        SnapshotReader.open(artifacts.openArtifact(source.artifactId())), split.cell());
  }

  private byte[] encodeSplit(Source source, ExportPiece split) {
    EdgesByWeight cell = readCell(source, split);
    VertexNames names = findNames(source, split.cell());
    int rowsPerSplit = countRowsPerSplit(source, names);
    long start = (long) split.index() * rowsPerSplit;
    Long firstVertexRowId = split.export().firstVertexRowId();
    int[] isolated =
        firstVertexRowId == null || start + rowsPerSplit <= cell.getEdgeCount()
            ? new int[0]
            : CellStatistics.listIsolatedVertices(cell, split.vertexIndexes());
    int rowCount = cell.getEdgeCount() + isolated.length;
    long firstOwnId =
        Objects.requireNonNullElse(firstVertexRowId, 0L) + split.cell() * source.idsPerCell();
    // A load accepts a row without a weight only beside a reverse_weight column.
    boolean hasReverseWeights = source.hasReverseWeights() || firstVertexRowId != null;
    Boolean fixedPoint = split.export().fixedPoint();
    // The plan counts the rows of isolated vertices even if a client drops firstVertexRowId.
    ExportSelection.requireValid(
        start >= 0
            && start < Math.max(1, source.maxCellRowCount() + cell.getLayout().getLocalCount()),
        "the cell has no piece with index " + split.index());

    return parseFormat(split.export())
        .encodeTable(
            listColumns(source, hasReverseWeights, fixedPoint),
            source.weightFormat(),
            Boolean.TRUE.equals(split.export().verbatimIds()),
            rows -> {
              rows.markAsEdgeList();
              for (int row = (int) start; row < Math.min(start + rowsPerSplit, rowCount); row++) {
                if (row >= cell.getEdgeCount()) {
                  int vertex = isolated[row - cell.getEdgeCount()];
                  rows.addId(firstOwnId + row - cell.getEdgeCount());
                  addVertex(rows, cell, names, vertex);
                  addVertex(rows, cell, names, vertex);
                  rows.addEmpty();
                  rows.addEmpty();
                } else if (cell.getSource(row, Direction.FORWARD)
                    < cell.getLayout().getFirstGhost()) {
                  rows.addId(cell.getEdgeId(row));
                  addVertex(rows, cell, names, cell.getSource(row, Direction.FORWARD));
                  addVertex(rows, cell, names, cell.getSource(row, Direction.REVERSE));
                  addArc(rows, cell, row, false);
                  if (hasReverseWeights) {
                    addArc(rows, cell, row, source.directed());
                  }
                } else {
                  continue;
                }
                if (fixedPoint != null) {
                  rows.addId(1);
                }
                rows.endRow();
              }
            });
  }

  private static List<ParquetColumn> listColumns(
      Source source, boolean hasReverseWeights, @Nullable Boolean fixedPoint) {
    List<ParquetColumn> columns = new ArrayList<>();
    for (String name : ExportHeader.listNames(hasReverseWeights, fixedPoint)) {
      columns.add(
          name.endsWith("weight")
              ? ParquetColumn.forWeights(
                  name, source.weightFormat(), WeightFormat.OVERFLOW, hasReverseWeights)
              : ParquetColumn.forIds(
                  name, source.textIds() != null && name.matches("source|target"), false));
    }
    return columns;
  }

  private static void addVertex(
      RowWriter rows, EdgesByWeight cell, @Nullable VertexNames names, int vertex) {
    if (names == null) {
      rows.addVertexId(vertex, cell.getVertexId(vertex));
    } else {
      rows.addVertexName(vertex, names.bytes(), names.offsets()[vertex], names.getLength(vertex));
    }
  }

  private static void addArc(RowWriter rows, EdgesByWeight cell, int edge, boolean reverse) {
    long weight = CellStatistics.getArcWeight(cell, edge, reverse);
    if (weight == EdgeBatch.NO_ARC) {
      rows.addEmpty();
    } else {
      rows.addWeight(weight);
    }
  }
}
