package io.deltaspan.ingest.derive;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.Json;
import io.deltaspan.common.PartId;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.EdgeEntries;
import io.deltaspan.format.snapshot.SnapshotColumns;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.ingest.columns.ColumnWriter;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.ingest.input.LoadedEdges;
import io.deltaspan.ingest.input.NameDictionary;
import io.deltaspan.ingest.input.SpillDirectory;
import io.deltaspan.ingest.legacy.SnapshotConverter;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.ingest.partition.SnapshotBuilder;
import io.deltaspan.runtime.Worker;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.ReleasedCells;
import io.deltaspan.testing.TestWorkers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A loaded or derived snapshot in memory, whose input files are in {@code directory}. */
record StoredSnapshot(
    Path directory,
    SnapshotLayout layout,
    @Nullable TextIds textIds,
    InputSchema schema,
    SnapshotColumns columns,
    MemoryArtifact parts,
    Set<Integer> writtenParts) {
  private static final int WORKER_COUNT = 3;

  /**
   * An edge with the ids and weights that a user sees; an arc that does not exist has the weight
   * -1.
   */
  record Row(String source, String target, String weight, String reverseWeight) {}

  static StoredSnapshot loadText(
      Path directory, String text, int cellSize, int hubDegree, Map<String, Object> options) {
    StoredSnapshot loaded =
        loadFiles(
            directory,
            List.of(writeFile(directory, "edges.csv", text)),
            cellSize,
            hubDegree,
            options);
    // Half of the bases come from an earlier release, if that could store them.
    return text.length() % 2 == 0
            || loaded.readCells().stream()
                .anyMatch(cell -> !cell.weights().suspendedArcs().isEmpty())
        ? loaded
        : loaded.convertReleasedCopy();
  }

  static StoredSnapshot loadFiles(
      Path directory,
      List<LoadRequest.InputFile> files,
      int cellSize,
      int hubDegree,
      Map<String, Object> options) {
    return loadFiles(directory, files, new PartitionOptions(hubDegree, cellSize), options, 1 << 30);
  }

  static StoredSnapshot loadFiles(
      Path directory,
      List<LoadRequest.InputFile> files,
      PartitionOptions partitionOptions,
      Map<String, Object> options,
      long budgetBytes) {
    LoadRequest request = createRequest(files, options);
    LoadRequestValidator.validateRequest(request, new ImportDirectories(List.of(directory)));
    MemoryArtifact parts = new MemoryArtifact();
    return runWorkers(
        directory,
        parts,
        budgetBytes,
        (worker, memory) -> {
          LoadedEdges edges =
              InputReader.readEdges(
                  worker, request, createContext(directory, WORKER_COUNT), memory);
          NameDictionary names = edges.names();
          ColumnWriter columns =
              ColumnWriter.forLoad(
                  worker, memory, request, createContext(directory, WORKER_COUNT), edges);
          SnapshotLayout layout =
              new SnapshotBuilder(
                      worker,
                      memory.withPayload(edges.estimatePayloadBytesPerEdge()),
                      edges.chunks(),
                      edges.skippedRows(),
                      edges.declaredVertices(),
                      edges.directed(),
                      edges.weightFormat(),
                      names != null,
                      names == null
                          ? columns::addCell
                          : ((Consumer<CellTopology>) names::addCell).andThen(columns::addCell))
                  .partitionAndWrite(partitionOptions, _ -> {});
          TextIds textIds =
              names == null
                  ? null
                  : names.writeNames(
                      worker, layout.getDirectoryShardPart(layout.directoryShardCount()));
          return new StoredSnapshot(
              directory,
              layout,
              textIds,
              Objects.requireNonNull(edges.schema()),
              columns.writeLayers(layout, new ArrayList<>()),
              parts,
              Set.of());
        });
  }

  /** Stores this snapshot as release 0.2.0 did, and returns the conversion of that copy. */
  private StoredSnapshot convertReleasedCopy() {
    MemoryArtifact released = new MemoryArtifact();
    for (int index = 0; index < PartId.getIndex(layout.directoryOverlayPart()); index++) {
      released.writePart(
          index,
          index < layout.countCells()
              ? ReleasedCells.encodeCell(SnapshotReader.open(parts).readRows(index))
              : parts.readPart(SnapshotLayers.getTopologyPart(index)));
    }
    ObjectNode fields = (ObjectNode) Json.toTree(layout);
    SnapshotLayout releasedLayout =
        Json.fromTree(
            fields.put("directory_overlay_part", 0).without("layers"), SnapshotLayout.class);
    MemoryArtifact output = new MemoryArtifact();
    SnapshotLayout converted =
        runWorkers(
            directory,
            output,
            1 << 30,
            (worker, memory) ->
                SnapshotConverter.convertSnapshot(
                    worker,
                    memory.store(),
                    releasedLayout,
                    textIds != null,
                    released,
                    IntStream.range(0, layout.countCells())
                        .filter(cell -> cell % WORKER_COUNT == worker.getExchange().getRank())
                        .toArray()));
    assertThat(Json.toTree(converted)).isEqualTo(Json.toTree(layout));
    return new StoredSnapshot(directory, converted, textIds, schema, columns, output, Set.of());
  }

  StoredSnapshot withSchema(InputSchema newSchema) {
    return new StoredSnapshot(directory, layout, textIds, newSchema, columns, parts, writtenParts);
  }

  StoredSnapshot deriveText(
      Map<Change, String> texts, Map<String, Object> options, long budgetBytes) {
    return deriveFiles(
        texts.entrySet().stream()
            .map(
                entry ->
                    writeFile(directory, entry.getKey() + ".csv", entry.getValue())
                        .withChange(entry.getKey()))
            .toList(),
        options,
        budgetBytes);
  }

  StoredSnapshot deriveFiles(
      List<LoadRequest.InputFile> files, Map<String, Object> options, long budgetBytes) {
    LoadRequest request = createRequest(files, options).withField("base", "base");
    LoadRequestValidator.validateRequest(request, new ImportDirectories(List.of(directory)));
    BaseSnapshot base = openBase(WORKER_COUNT);
    MemoryArtifact output = new MemoryArtifact();
    SnapshotDeriver.Result result =
        runWorkers(
            directory,
            output,
            budgetBytes,
            (worker, memory) ->
                SnapshotDeriver.deriveSnapshot(
                    worker,
                    memory,
                    base,
                    request,
                    createContext(directory, WORKER_COUNT),
                    // As after rank 0 has parsed slowly: cells and shards move to other workers.
                    _ ->
                        new SnapshotDeriver.Assignment(
                            rotateRanks(base.rankOfCell()),
                            rotateRanks(base.rankOfEdgeShard()),
                            worker.getExchange().getRank() == 0)));
    Set<Integer> written = output.listPartIds();
    return new StoredSnapshot(
        directory,
        result.layout(),
        result.textIds(),
        result.schema(),
        result.columns(),
        output.inheritParts(parts),
        written);
  }

  Optional<ChangeSurvey> surveyText(Change change, String text) {
    LoadRequest request =
        createRequest(
                List.of(writeFile(directory, "survey.csv", text).withChange(change)), Map.of())
            .withField("base", "base");
    return TestWorkers.runWorkers(
            1,
            1,
            new MemoryArtifact(),
            worker -> {
              try (SpillStore store = new SpillStore(directory)) {
                return ChangeSurvey.surveyChange(
                    worker,
                    LoadMemory.collectBudgets(worker, store),
                    openBase(1),
                    request,
                    createContext(directory, 1));
              }
            })
        .getFirst();
  }

  private BaseSnapshot openBase(int workerCount) {
    IntFunction<int[]> assigner =
        count -> IntStream.range(0, count).map(index -> index % workerCount).toArray();
    return new BaseSnapshot(
        layout,
        textIds,
        Json.decode(Json.encode(schema), InputSchema.class),
        columns,
        parts,
        assigner.apply(layout.countCells()),
        assigner.apply(Objects.requireNonNull(layout.layers()).edgeShardCount()));
  }

  List<CellRows> readCells() {
    return IntStream.range(0, layout.countCells())
        .mapToObj(SnapshotReader.open(parts)::readRows)
        .toList();
  }

  /** Returns the rows by edge id, after it has checked the invariants of cells and directories. */
  NavigableMap<Long, Row> readRows() {
    List<CellRows> cells = readCells();
    List<CellTopology> topologies = cells.stream().map(CellRows::topology).toList();
    NavigableMap<Long, Row> rows = new TreeMap<>();
    Map<Long, Row> outgoingCopies = new HashMap<>();
    Map<Long, Row> incomingCopies = new HashMap<>();
    Map<Long, List<Integer>> cellsOfEdge = new HashMap<>();
    WeightSpan span = new WeightSpan();
    int suspendedRowCount = 0;
    for (CellRows cellRows : cells) {
      CellTopology cell = cellRows.topology();
      checkVertices(cell, topologies);
      List<String> names = listNames(cell);
      int firstGhost = cell.layout().getFirstGhost();
      for (int edge = 0; edge < cell.getRowCount(); edge++) {
        int source = cell.sources()[edge];
        int target = cell.targets()[edge];
        long edgeId = cell.edgeIds()[edge];
        long[] weights = {
          cellRows.weights().getArcWeight(2 * edge), cellRows.weights().getArcWeight(2 * edge + 1)
        };
        Row row =
            new Row(
                names.get(source),
                names.get(target),
                formatWeight(weights[0]),
                formatWeight(weights[1]));
        if (Math.max(source, target) >= firstGhost) {
          assertThat(Math.min(source, target)).isLessThan(cell.layout().boundaryCount());
          (source < target ? outgoingCopies : incomingCopies).put(edgeId, row);
        }
        if (source < firstGhost) {
          assertThat(rows.put(edgeId, row)).isNull();
          if (cellRows.weights().closed().get(edge) && !cellRows.weights().isRemoved(edge)) {
            suspendedRowCount++;
          }
          int secondCell =
              target < firstGhost
                  ? EdgeEntries.NO_CELL
                  : VertexAddress.getCellIndex(cell.layout().ghostAddresses()[target - firstGhost]);
          cellsOfEdge.put(edgeId, List.of(cell.layout().cellIndex(), secondCell));
          Arrays.stream(weights)
              .filter(weight -> weight != EdgeBatch.NO_ARC && layout.weightFormat().float64())
              .forEach(span::addWeight);
        }
      }
    }
    assertThat(outgoingCopies).isEqualTo(incomingCopies);
    checkEdgeDirectory(cellsOfEdge);
    SnapshotLayers layers = Objects.requireNonNull(layout.layers());
    assertThat(rows)
        .hasSize((int) (layout.edgeCount() + layers.closedEdgeCount() + suspendedRowCount));
    rows.values().removeIf(row -> row.weight().equals("-1") && row.reverseWeight().equals("-1"));
    assertThat(rows).hasSize((int) layout.edgeCount());
    assertThat(outgoingCopies.keySet().stream().filter(rows::containsKey).count())
        .isEqualTo(layout.cutEdgeCount());
    assertThat(layers.weightSpan())
        .isEqualTo(layout.weightFormat().exactSums() == null ? null : span.toSparseCounts());
    assertThat(listVertices()).hasSize((int) layout.vertexCount()).doesNotHaveDuplicates();
    assertThat(topologies.stream().mapToLong(cell -> cell.layout().boundaryCount()).sum())
        .isEqualTo(layout.boundaryVertexCount());
    assertThat(
            topologies.stream()
                .mapToInt(cell -> cell.layout().ownedCount() - cell.layout().firstHub())
                .sum())
        .isEqualTo(layout.hubCount());
    return rows;
  }

  /** Every stored row, open or closed, has an entry with exactly its cells. */
  private void checkEdgeDirectory(Map<Long, List<Integer>> cellsOfEdge) {
    SnapshotLayers layers = Objects.requireNonNull(layout.layers());
    EdgeDirectory edges = EdgeDirectory.open(parts, layers);
    assertThat(edges.shardFirstIds()).hasSize(layers.edgeShardCount());
    Map<Long, List<Integer>> listed = new HashMap<>();
    for (int shard = 0; shard <= edges.countShards(); shard++) {
      EdgeEntries entries =
          shard < edges.countShards() ? edges.readShard(shard) : edges.readOverlay();
      for (int entry = 0; entry < entries.getEntryCount(); entry++) {
        listed.put(
            entries.edgeIds()[entry],
            List.of(entries.firstCells()[entry], entries.secondCells()[entry]));
      }
    }
    listed.keySet().retainAll(cellsOfEdge.keySet());
    assertThat(listed).isEqualTo(cellsOfEdge);
  }

  List<String> listVertices() {
    return readCells().stream()
        .map(CellRows::topology)
        .flatMap(cell -> listNames(cell).subList(0, cell.layout().ownedCount()).stream())
        .toList();
  }

  int findMaxNonHubDegree() {
    int maxDegree = 0;
    for (CellRows rows : readCells()) {
      CellTopology cell = rows.topology();
      int[] degrees = new int[cell.vertexIds().length];
      IntStream.range(0, cell.getRowCount())
          .filter(row -> !rows.weights().closed().get(row))
          .flatMap(row -> IntStream.of(cell.sources()[row], cell.targets()[row]))
          .forEach(index -> degrees[index]++);
      maxDegree = Arrays.stream(degrees, 0, cell.layout().firstHub()).reduce(maxDegree, Math::max);
    }
    return maxDegree;
  }

  private void checkVertices(CellTopology cell, List<CellTopology> cells) {
    CellLayout own = cell.layout();
    assertThat(own.ownedCount()).isEqualTo(layout.cellVertexCounts()[own.cellIndex()]);
    assertThat(cell.getRowCount()).isEqualTo(layout.cellEdgeCounts()[own.cellIndex()]);
    assertThat(own.ghostAddresses()).isSorted().doesNotHaveDuplicates();
    for (int index = 0; index < own.getLocalCount(); index++) {
      long expected = VertexAddress.pack(own.cellIndex(), index);
      if (index >= own.getFirstGhost()) {
        expected = own.ghostAddresses()[index - own.getFirstGhost()];
      } else if (index >= own.firstHub()) {
        int hub = own.hubIndexes()[index - own.firstHub()];
        expected =
            VertexAddress.pack(
                hub % cells.size(),
                cells.get(hub % cells.size()).layout().firstHub() + hub / cells.size());
      }
      long id = cell.vertexIds()[index];
      assertThat(
              DirectoryShard.openLookup(
                      parts, layout.getDirectoryPart(id), layout.directoryOverlayPart())
                  .applyAsLong(id))
          .isEqualTo(expected);
      assertThat(
              cells.get(VertexAddress.getCellIndex(expected))
                  .vertexIds()[VertexAddress.getLocalIndex(expected)])
          .isEqualTo(id);
    }
  }

  List<String> listNames(CellTopology cell) {
    if (textIds == null) {
      return Arrays.stream(cell.vertexIds()).mapToObj(Long::toString).toList();
    }
    VertexNames stored =
        VertexNames.decode(parts.readPart(textIds.firstPart() + cell.layout().cellIndex()));
    List<String> names =
        IntStream.range(0, stored.offsets().length - 1).mapToObj(stored::getName).toList();
    assertThat(names.stream().mapToLong(textIds::computeKey).toArray()).isEqualTo(cell.vertexIds());
    return names;
  }

  private String formatWeight(long weight) {
    return weight == EdgeBatch.NO_ARC ? "-1" : layout.weightFormat().format(weight);
  }

  static LoadRequest.InputFile writeFile(Path directory, String name, String text) {
    try {
      return new LoadRequest.InputFile(
          Files.writeString(directory.resolve(name), text).toString(), null);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static LoadRequest createRequest(List<LoadRequest.InputFile> files, Map<String, Object> options) {
    LoadRequest request = LoadRequest.create("name").withField("files", files);
    for (Map.Entry<String, Object> option : options.entrySet()) {
      request = request.withField(option.getKey(), option.getValue());
    }
    return request;
  }

  static InputReader.NodeContext createContext(Path directory, int workerCount) {
    return new InputReader.NodeContext(
        new SpillDirectory(directory),
        (_, _, _) -> {
          throw new AssertionError("the files are imported");
        },
        new ImportDirectories(List.of(directory)),
        IntStream.range(0, workerCount).toArray());
  }

  private static <T> T runWorkers(
      Path directory,
      MemoryArtifact output,
      long budgetBytes,
      BiFunction<Worker, LoadMemory, T> task) {
    return TestWorkers.runWorkers(
            WORKER_COUNT,
            1,
            budgetBytes,
            output,
            worker -> {
              try (SpillStore store = new SpillStore(directory)) {
                return task.apply(worker, LoadMemory.collectBudgets(worker, store));
              }
            })
        .getFirst();
  }

  private static int[] rotateRanks(int[] ranks) {
    return IntStream.of(ranks).map(rank -> (rank + 1) % WORKER_COUNT).toArray();
  }
}
