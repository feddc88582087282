package io.deltaspan.ingest.derive;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.format.snapshot.CellAttributes;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.EdgeEntries;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeReader;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.TableReader;
import io.deltaspan.ingest.input.ValueTable;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.records.RowPartitions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.rows.WeightColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The size of a small derivation, from a bounded number of reads before it is admitted. Only its
 * nodes and its reservations depend on it, and no result.
 *
 * @param sampledCells ascending cells that it is known to change
 * @param cellCount the estimated number of all cells that it changes
 * @param shardCount the directory shards that it reads
 * @param addedRowCount the added edges and the other new vertices
 * @param payloadBytes the memory in which attributes and text ids are written
 */
public record ChangeSurvey(
    int[] sampledCells, int cellCount, int shardCount, int addedRowCount, long payloadBytes) {
  /** For a change that fails before it reads a cell. */
  public static final ChangeSurvey NONE = new ChangeSurvey(new int[0], 0, 0, 0, 0);

  /** The most edge shards, and the most vertices, that are looked up. */
  private static final int MAX_SAMPLE_COUNT = 12;

  /** A derivation from a base with so few edges is small even if it reads every cell. */
  private static final int MAX_SMALL_BASE_EDGE_COUNT = 1 << 20;

  /** The cells of some sampled keys, and an estimate of the further cells of all keys. */
  private record Sample(int[] cells, long furtherCellCount) {}

  /**
   * Parses the files of {@code request} on a single worker. Returns nothing if the derivation reads
   * every cell of a large base.
   *
   * @param base assigns no cell to the worker
   */
  public static Optional<ChangeSurvey> surveyChange(
      Worker worker,
      LoadMemory memory,
      BaseSnapshot base,
      LoadRequest request,
      InputReader.NodeContext context) {
    LongStream.Builder namedIds = LongStream.builder();
    ChangeTable.Router router =
        (_, producer) ->
            producer.accept(
                columns -> Arrays.stream(columns[ChangeRouter.EDGE_ID]).forEach(namedIds));
    TableReader reader = new TableReader(worker, context, memory, request);
    ChangeReader changes = new ChangeReader(reader, base, router, new ArrayList<>());
    List<ChangeTable> tables = changes.readTables();
    List<ValueTable> attributeUpdates = changes.readAttributeUpdates(tables);
    attributeUpdates.stream()
        .flatMap(ValueTable::streamKeys)
        .flatMapToLong(Arrays::stream)
        .forEach(namedIds);
    ValueTable coordinates =
        ValueTable.readVertices(
            reader, base.textIds() == null ? null : base.textIds().seed(), new ArrayList<>());
    int addedRowCount =
        tables.stream()
            .filter(table -> table.change == Change.ADD_EDGES)
            .mapToInt(table -> Math.toIntExact(table.rowCount + table.skippedEndpoints.size()))
            .sum();
    boolean writesAttributes = addedRowCount > 0 || !attributeUpdates.isEmpty();
    if (!FormatSelector.create(base, request, tables).keepsFormat()
        || tables.stream().anyMatch(table -> table.mayHaveOtherSpellings)
        || (coordinates != null && !base.columns().hasCoordinates())
        || makesAttributeDouble(base, attributeUpdates)) {
      return base.layout().edgeCount() > MAX_SMALL_BASE_EDGE_COUNT
          ? Optional.empty()
          : Optional.of(
              new ChangeSurvey(
                  new int[0],
                  base.layout().countCells(),
                  0,
                  addedRowCount,
                  estimatePayloadBytes(base, tables, writesAttributes, 0)));
    }
    long[] vertexIds =
        LongStream.concat(
                tables.stream().flatMapToLong(ChangeSurvey::streamVertexIds),
                Stream.ofNullable(coordinates)
                    .flatMap(ValueTable::streamKeys)
                    .flatMapToLong(Arrays::stream))
            .distinct()
            .toArray();
    EdgeDirectory directory = base.openEdgeDirectory();
    long[] edgeIds = namedIds.build().sorted().toArray();
    List<int[]> ranges = new ArrayList<>();
    RowPartitions.Sender collector =
        (shard, _, start, end) -> ranges.add(new int[] {shard, start, end});
    collector.sendRanges(directory.shardFirstIds(), new long[][] {edgeIds});
    Sample edges =
        sampleCells(
            ranges.size(),
            index -> {
              int[] range = ranges.get(index);
              EdgeEntries entries =
                  directory.findEntries(range[0], Arrays.copyOfRange(edgeIds, range[1], range[2]));
              return IntStream.concat(
                  Arrays.stream(entries.firstCells()), Arrays.stream(entries.secondCells()));
            });
    Sample vertices =
        sampleCells(
            vertexIds.length,
            index -> IntStream.of(VertexAddress.getCellIndex(base.findAddress(vertexIds[index]))));
    int[] cells =
        IntStream.concat(Arrays.stream(edges.cells), Arrays.stream(vertices.cells))
            .distinct()
            .sorted()
            .toArray();
    long cellCount = Math.max(1, cells.length + edges.furtherCellCount + vertices.furtherCellCount);
    return Optional.of(
        new ChangeSurvey(
            cells,
            (int) Math.min(base.layout().countCells(), cellCount),
            ranges.size() + Math.min(vertexIds.length, base.layout().directoryShardCount()),
            addedRowCount,
            estimatePayloadBytes(
                base, tables, writesAttributes, cells.length == 0 ? 0 : cells[0])));
  }

  private static boolean makesAttributeDouble(BaseSnapshot base, List<ValueTable> updates) {
    return base.columns().attributes().stream()
        .filter(attribute -> !attribute.format().float64())
        .flatMap(
            attribute ->
                updates.stream().flatMap(table -> table.streamMaxMantissas(attribute.name())))
        .anyMatch(maxMantissas -> maxMantissas[WeightColumn.INEXACT] != WeightColumn.ABSENT);
  }

  /**
   * Expects that the names of the largest cell are as long as the first ones of {@code
   * sampledCell}.
   */
  private static long estimatePayloadBytes(
      BaseSnapshot base, List<ChangeTable> tables, boolean writesAttributes, int sampledCell) {
    long rowCount = Arrays.stream(base.layout().cellEdgeCounts()).max().orElse(0);
    long nameBytes = 0;
    for (ChangeTable table : tables) {
      if (table.change == Change.ADD_EDGES && base.textIds() != null) {
        nameBytes =
            table.rowCount * (table.bytesPerAddedEdge - ChangeReader.BYTES_PER_ADDED_EDGE)
                + (VertexNames.WRITING_COPY_COUNT + 2)
                    * rowCount
                    * VertexNames.estimateMeanLength(
                        base.parts(), base.textIds().firstPart() + sampledCell);
      }
      rowCount += table.change == Change.ADD_EDGES ? table.rowCount : 0;
    }
    return Math.max(
        nameBytes,
        writesAttributes
            ? CellAttributes.WRITING_BYTES_PER_VALUE * rowCount * base.columns().attributes().size()
            : 0);
  }

  private static LongStream streamVertexIds(ChangeTable table) {
    return LongStream.concat(
        table.skippedEndpoints.longStream(), EdgeRouter.streamEndpointIds(table.addedEdges));
  }

  /**
   * Looks up evenly spaced keys, whose negative cells are unknown. By the Good-Turing estimate,
   * each further key finds as many new cells as a sampled key finds cells that no other one has.
   */
  private static Sample sampleCells(int keyCount, IntFunction<IntStream> cellsOfKey) {
    int sampleCount = Math.min(keyCount, MAX_SAMPLE_COUNT);
    SortedMap<Integer, Integer> keyCountOfCell = new TreeMap<>();
    // Each lookup takes several round trips.
    LongStream.range(0, sampleCount)
        .mapToObj(sample -> (int) (sample * keyCount / sampleCount))
        .gather(Gatherers.mapConcurrent(MAX_SAMPLE_COUNT, cellsOfKey::apply))
        .flatMapToInt(cells -> cells.filter(cell -> cell >= 0).distinct())
        .forEach(cell -> keyCountOfCell.merge(cell, 1, Integer::sum));
    long singletonCount = keyCountOfCell.values().stream().filter(count -> count == 1).count();
    return new Sample(
        keyCountOfCell.keySet().stream().mapToInt(Integer::intValue).toArray(),
        singletonCount * (keyCount - sampleCount) / Math.max(1, sampleCount));
  }
}
