package io.deltaspan.query.rows;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.engine.mst.ForestOutput;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.format.snapshot.CellCoordinates;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.routes.CellService;
import io.deltaspan.query.routes.KeyGroups;
import io.deltaspan.query.routes.NearestSources;
import io.deltaspan.query.routes.VertexLabels;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.RowWriter;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.parquet.ParquetColumn;
import it.unimi.dsi.fastutil.ints.IntList;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Encodes one split of an export as a whole file. Distances are ordered by source, in the job's
 * order, and then by the vertex's index in its cell; nearest sources by that index; and forest
 * edges by weight and edge id.
 */
final class SplitEncoder {
  private record TargetIdsKey(IntList vertices) implements PartSource.DerivedKey<long[]> {}

  /** Writes the id of a vertex or a source. */
  private interface IdWriter {
    void addId(RowWriter rows, int index);
  }

  /** Passes each source of {@code selected}, with its distances to the items, to the consumer. */
  private interface TableReader {
    void readTable(SplitPlanner.Rows selected, ObjIntConsumer<long[]> consumer);
  }

  private final ExportSelection selection;
  private final ResultCatalog.Result result;
  private final ArtifactReader artifacts;
  private final ExportPiece split;

  private final boolean hasTargets;

  /** Whether a vertex gets its rows even where it is unreachable. */
  private final boolean keepsUnreached;

  /** {@code split} is not a batch, and {@code selection} has checked it. */
  SplitEncoder(ExportSelection selection, ArtifactReader artifacts, ExportPiece split) {
    this.selection = selection;
    this.artifacts = artifacts;
    this.split = split;
    result = selection.result();
    hasTargets = split.vertexIndexes() != null;
    keepsUnreached = hasTargets && !selection.omitsUnreached();
  }

  /** Returns all splits of the cells of {@code batch} as one file, and sweeps their group once. */
  static byte[] encodeBatch(
      ExportSelection selection, ArtifactReader artifacts, ExportPiece batch, long maxRowBytes) {
    List<SplitEncoder> encoders =
        Objects.requireNonNull(batch.batch()).stream()
            .map(cell -> new ExportPiece(batch.export(), cell.cell(), 0, cell.vertexIndexes()))
            .map(split -> new SplitEncoder(selection, artifacts, split))
            .toList();
    long maxIdBytes = maxRowBytes - selection.findMaxSourceBytes() - selection.getDistanceBytes();
    for (SplitEncoder encoder : encoders) {
      ExportSelection.requireValid(
          Arrays.stream(encoder.measureVertexIds(encoder.listVertices()))
              .allMatch(idBytes -> idBytes <= maxIdBytes),
          "the batch is larger than those of the plan");
    }
    int[] sources = selection.nearest() ? new int[0] : selection.sourceIndexes();
    long[][][] tables =
        selection
            .result()
            .requireDistances()
            .readTables(
                encoders.stream().mapToInt(encoder -> encoder.split.cell()).toArray(),
                encoders.stream().map(SplitEncoder::listVertices).toList(),
                sources,
                selection.maxDistance());
    List<byte[]> files = new ArrayList<>();
    for (int member = 0; member < tables.length; member++) {
      long[][] table = tables[member];
      TableReader reader =
          (selected, consumer) -> {
            for (int source : selected.sources()) {
              consumer.accept(table[Arrays.binarySearch(sources, source)], source);
            }
          };
      SplitEncoder encoder = encoders.get(member);
      SplitPlanner cuts = encoder.cutRows();
      for (int index = 0; index < Math.max(1, cuts.countSplits()); index++) {
        files.add(encoder.encodeRows(cuts.selectSplit(index), reader));
      }
    }
    return selection.format().joinTables(files);
  }

  byte[] encodeSplit() {
    return encodeRows(cutRows().selectSplit(split.index()), this::readTable);
  }

  private void readTable(SplitPlanner.Rows selected, ObjIntConsumer<long[]> consumer) {
    result
        .requireDistances()
        .readTable(
            split.cell(), selected.sources(), selected.items(), selection.maxDistance(), consumer);
  }

  SplitService.CellSize measureCell() {
    SplitPlanner cuts = cutRows();
    return new SplitService.CellSize(
        cuts.countSplits(),
        cuts.getMaxSplitBytes(),
        cuts.countSplits() == 0 ? Map.of() : findIdNotes(cuts.getRows()));
  }

  /** Cuts all selected rows of the split's cell. */
  private SplitPlanner cutRows() {
    if (result.distances() == null) {
      return cutForest();
    }
    int[] sources =
        hasTargets ? selection.sourceIndexes() : selection.selectSourcesInRange(split.cell());
    int[] vertices = sources.length == 0 ? new int[0] : listVertices();
    int[] idBytes = vertices.length == 0 ? vertices : measureVertexIds(vertices);
    int distanceBytes = selection.getDistanceBytes();
    return new SplitPlanner(
        new SplitPlanner.Rows(sources, vertices),
        selection::getSourceBytes,
        index -> idBytes[index] + distanceBytes,
        selection.nearest());
  }

  /**
   * Returns an example of each kind of id that CSV changes, among those in the cell's rows. Every
   * source is also a vertex of an export without targets, and the planner classifies the ids of a
   * table, except for its nearest sources.
   */
  private Map<CsvIdNote, String> findIdNotes(SplitPlanner.Rows rows) {
    Map<CsvIdNote, String> examples = new EnumMap<>(CsvIdNote.class);
    VertexResolver.NameSource nameSource = result.names();
    if (nameSource == null || selection.format() != TableFormat.CSV) {
      return examples;
    }
    VertexNames names = nameSource.getNames(split.cell());
    IntPredicate hasNote =
        vertex ->
            CsvIdNote.classifyId(
                    names.bytes(),
                    names.offsets()[vertex],
                    names.getLength(vertex),
                    selection.verbatimIds())
                != null;
    IntConsumer recordVertex =
        vertex -> CsvIdNote.recordExample(examples, names.getName(vertex), selection.verbatimIds());
    if (result.distances() == null) {
      if (IntStream.range(0, names.offsets().length - 1).anyMatch(hasNote)) {
        EdgesByWeight cell = EdgesByWeight.load(SnapshotReader.open(result.cells()), split.cell());
        Arrays.stream(rows.items())
            .flatMap(
                edge ->
                    IntStream.of(
                        cell.getSource(edge, Direction.FORWARD),
                        cell.getSource(edge, Direction.REVERSE)))
            .filter(hasNote)
            .forEach(recordVertex);
      }
    } else if (!hasTargets) {
      int[] vertices = Arrays.stream(rows.items()).filter(hasNote).toArray();
      int[] nearest = findNearest(new SplitPlanner.Rows(rows.sources(), vertices)).sourceIndexes();
      IntStream.range(0, vertices.length)
          .filter(index -> nearest[index] != NearestSources.NO_SOURCE)
          .map(index -> vertices[index])
          .forEach(recordVertex);
    } else if (selection.nearest()) {
      List<String> sourceNames = result.requireDistances().getSpec().sourceNames();
      Arrays.stream(findNearest(rows).sourceIndexes())
          .filter(source -> source != NearestSources.NO_SOURCE)
          .distinct()
          .mapToObj(sourceNames::get)
          .forEach(name -> CsvIdNote.recordExample(examples, name, selection.verbatimIds()));
    }
    return examples;
  }

  private NearestSources findNearest(SplitPlanner.Rows rows) {
    return NearestSources.compute(
        result.requireDistances(),
        split.cell(),
        rows.sources(),
        rows.items(),
        selection.maxDistance(),
        1);
  }

  /** Returns the ids of {@code vertices}. Those of a few targets are cached without the others. */
  private long[] loadVertexIds(int[] vertices) {
    if (!hasTargets) {
      return KeyGroups.selectLongs(
          CellService.loadVertexIds(result.cells(), split.cell()), vertices);
    }
    SnapshotReader snapshot = SnapshotReader.open(result.cells());
    return snapshot.loadView(
        split.cell(),
        new TargetIdsKey(IntList.of(vertices)),
        () -> KeyGroups.selectLongs(snapshot.readVertexIds(split.cell()), vertices),
        ids -> 128 + 12L * ids.length);
  }

  /** Returns the length of the id of each of {@code vertices}. */
  private int[] measureVertexIds(int[] vertices) {
    VertexResolver.NameSource names = result.names();
    if (names != null) {
      return Arrays.stream(vertices).map(names.getNames(split.cell())::getLength).toArray();
    }
    // A bit is 77/256 of a decimal digit, rounded down.
    return Arrays.stream(loadVertexIds(vertices))
        .mapToInt(id -> 1 + (Long.SIZE - Long.numberOfLeadingZeros(id)) * 77 / 256)
        .toArray();
  }

  /** Takes the cell's longest id for every endpoint, which saves decoding its edges. */
  private SplitPlanner cutForest() {
    PartSource forest = artifacts.openArtifact(result.job().steps().getFirst().artifactId());
    int[] edges =
        ForestPart.decode(
                forest.readPart(split.cell()), SnapshotReader.open(result.cells()), split.cell())
            .stream()
            .toArray();
    VertexResolver.NameSource names = result.names();
    int idBytes =
        names == null
            ? ExportSelection.MAX_NUMBER_BYTES
            : names.getNames(split.cell()).findMaxLength();
    int rowBytes =
        2 * idBytes
            + ExportSelection.MAX_NUMBER_BYTES
            + selection.weightBytes()
            + (selection.hasGeometry() ? ExportSelection.GEOMETRY_BYTES : 0);
    return new SplitPlanner(new SplitPlanner.Rows(new int[0], edges), _ -> 0, _ -> rowBytes, true);
  }

  private byte[] encodeRows(SplitPlanner.Rows selected, TableReader reader) {
    return selection
        .format()
        .encodeTable(
            listColumns(),
            result.layout().weightFormat(),
            selection.verbatimIds(),
            rows -> writeRows(rows, selected, reader));
  }

  private List<ParquetColumn> listColumns() {
    WeightFormat format = result.layout().weightFormat();
    boolean text = result.names() != null;
    DistanceResult distances = result.distances();
    if (distances != null) {
      return List.of(
          ParquetColumn.forIds("source", text, keepsUnreached && selection.nearest()),
          ParquetColumn.forIds("vertex", text, false),
          ParquetColumn.forWeights("distance", format, distances.getMaxDistance(), keepsUnreached));
    }
    long weightBound =
        StageOutput.decodeDetail(result.job().steps().getFirst(), ForestOutput.class)
            .totalWeight()
            .movePointRight(format.decimalCount())
            .min(BigDecimal.valueOf(Long.MAX_VALUE))
            .longValue();
    return Stream.of(
            ParquetColumn.forIds("edge_id", false, false),
            ParquetColumn.forIds("source", text, false),
            ParquetColumn.forIds("target", text, false),
            ParquetColumn.forWeights("weight", format, weightBound, false),
            ParquetColumn.forGeometry(true))
        .limit(selection.hasGeometry() ? 5 : 4)
        .toList();
  }

  private void writeRows(RowWriter rows, SplitPlanner.Rows selected, TableReader reader) {
    rows.addMetadata(result.describeOrigin());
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
        createVertexWriter(() -> loadVertexIds(vertices), index -> vertices[index]);
    IdWriter sourceIds = createSourceWriter(distances.getSpec(), sources);
    if (selection.nearest()) {
      writeNearest(rows, findNearest(selected), vertices.length, sourceIds, vertexIds);
    } else {
      reader.readTable(
          selected,
          (values, source) ->
              writeSource(rows, source, values, vertices.length, sourceIds, vertexIds));
    }
  }

  private void writeSource(
      RowWriter rows,
      int source,
      long[] distances,
      int vertexCount,
      IdWriter sourceIds,
      IdWriter vertexIds) {
    long limit = selection.maxDistance();
    for (int index = 0; index < vertexCount; index++) {
      if (distances[index] <= limit || keepsUnreached) {
        sourceIds.addId(rows, source);
        vertexIds.addId(rows, index);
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
      int vertexCount,
      IdWriter sourceIds,
      IdWriter vertexIds) {
    for (int index = 0; index < vertexCount; index++) {
      if (nearest.sourceIndexes()[index] != NearestSources.NO_SOURCE) {
        sourceIds.addId(rows, nearest.sourceIndexes()[index]);
        vertexIds.addId(rows, index);
        rows.addWeight(nearest.distances()[index]);
        rows.endRow();
      } else if (keepsUnreached) {
        rows.addEmpty();
        vertexIds.addId(rows, index);
        rows.addEmpty();
        rows.endRow();
      }
    }
  }

  private void writeForest(RowWriter rows, int[] edges) {
    EdgesByWeight cell = EdgesByWeight.load(SnapshotReader.open(result.cells()), split.cell());
    IdWriter vertexIds =
        createVertexWriter(
            () -> CellService.loadVertexIds(result.cells(), split.cell()), index -> index);
    CellCoordinates coordinates =
        selection.hasGeometry() ? CellCoordinates.load(result.cells(), split.cell()) : null;
    for (int edge : edges) {
      int source = cell.getSource(edge, Direction.FORWARD);
      int target = cell.getSource(edge, Direction.REVERSE);
      rows.addId(cell.getEdgeId(edge));
      vertexIds.addId(rows, source);
      vertexIds.addId(rows, target);
      rows.addWeight(cell.getWeight(edge));
      if (coordinates != null) {
        VertexLabels.writeGeometry(rows, coordinates, source, target);
      }
      rows.endRow();
    }
  }

  /** The writer takes indexes into {@code integerIds}, which {@code localIndexes} maps. */
  private IdWriter createVertexWriter(Supplier<long[]> integerIds, IntUnaryOperator localIndexes) {
    VertexResolver.NameSource source = result.names();
    if (source == null) {
      return createIntegerWriter(integerIds.get());
    }
    VertexNames names = source.getNames(split.cell());
    return (rows, index) -> {
      int vertex = localIndexes.applyAsInt(index);
      rows.addVertexName(index, names.bytes(), names.offsets()[vertex], names.getLength(vertex));
    };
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
    int[] targets = split.vertexIndexes();
    return targets != null
        ? targets
        : IntStream.range(0, result.layout().cellVertexCounts()[split.cell()]).toArray();
  }
}
