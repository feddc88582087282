package io.deltaspan.engine;

import io.deltaspan.common.Hashing;
import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.SnapshotWriter;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Builds snapshots with arbitrary cells and hubs, without the partitioner. */
public final class TestSnapshots {
  /** A {@code hubDegree} that no vertex reaches. */
  public static final int NO_HUBS = Integer.MAX_VALUE;

  /** A snapshot in memory, with the address of every vertex id. */
  public record TestSnapshot(
      SnapshotLayout layout, MemoryArtifact parts, Map<Long, Long> addresses) {
    /** Assigns cells to workers round-robin. */
    public AssignedSnapshot assignCells(int workerCount) {
      int[] ranks =
          IntStream.range(0, layout.countCells()).map(cell -> cell % workerCount).toArray();
      return new AssignedSnapshot(layout, parts, ranks);
    }

    public CellArcs getArcs(int cellIndex) {
      return CellArcs.load(SnapshotReader.open(parts), cellIndex, Direction.FORWARD);
    }

    public SortedCell getCell(int cellIndex) {
      CellRows rows = SnapshotReader.open(parts).readRows(cellIndex);
      CellTopology topology = rows.topology();
      long[] weights = rows.weights().weights();
      int[] order =
          IntStream.range(0, weights.length)
              .filter(row -> !rows.weights().closed().get(row))
              .toArray();
      IntArrays.mergeSort(order, (left, right) -> Long.compare(weights[left], weights[right]));
      return new SortedCell(
          topology.layout(),
          topology.vertexIds(),
          RadixSort.permute(topology.sources(), order),
          RadixSort.permute(topology.targets(), order),
          RadixSort.permute(weights, order),
          RadixSort.permute(topology.edgeIds(), order));
    }
  }

  /** A cell's rows in ascending order of (weight, edge id). */
  public record SortedCell(
      CellLayout layout,
      long[] vertexIds,
      int[] edgeSources,
      int[] edgeTargets,
      long[] weights,
      long[] edgeIds) {
    public int getEdgeCount() {
      return edgeIds.length;
    }
  }

  private final EdgeBatch edges;
  private final int cellCount;
  private final Map<Long, List<Long>> neighbors = new TreeMap<>();
  private final Map<Long, Integer> hubIndexes = new LinkedHashMap<>();
  private final Map<Long, Integer> owners = new LinkedHashMap<>();
  private final Map<Long, Long> addresses = new HashMap<>();

  private TestSnapshots(EdgeBatch edges, int cellCount) {
    this.edges = edges;
    this.cellCount = cellCount;
    for (int edge = 0; edge < edges.getEdgeCount(); edge++) {
      neighbors
          .computeIfAbsent(edges.sources()[edge], _ -> new ArrayList<>())
          .add(edges.targets()[edge]);
      neighbors
          .computeIfAbsent(edges.targets()[edge], _ -> new ArrayList<>())
          .add(edges.sources()[edge]);
    }
  }

  /**
   * Splits {@code graph} into {@code cellCount} cells, some of which may be empty: breadth-first
   * regions for an even seed, random sets for an odd one. Vertices of at least {@code hubDegree}
   * edges become hubs. The snapshot has no directory shards.
   */
  public static TestSnapshot createSnapshot(
      TestGraph graph, int cellCount, int hubDegree, long seed) {
    TestSnapshots builder = new TestSnapshots(graph.edges(), cellCount);
    builder.assignOwners(hubDegree, seed);
    return builder.buildSnapshot(graph, Set.of());
  }

  /**
   * Returns a snapshot of {@code graph} with the cells and hubs of {@code base}, which has all its
   * vertices, and with {@code newHubIds}. The rows with {@code closedIds} are stored as closed.
   */
  public static TestSnapshot deriveSnapshot(
      TestGraph graph, TestSnapshot base, List<Long> newHubIds, Set<Long> closedIds) {
    int cellCount = base.layout().countCells();
    TestSnapshots builder = new TestSnapshots(graph.edges(), cellCount);
    new TreeMap<>(base.addresses())
        .forEach(
            (vertex, address) -> {
              int cell = VertexAddress.getCellIndex(address);
              int hub = VertexAddress.getLocalIndex(address) - base.layout().findFirstHub(cell);
              builder.owners.put(vertex, cell);
              if (hub >= 0) {
                builder.hubIndexes.put(vertex, cell + hub * cellCount);
              }
            });
    for (long vertex : newHubIds) {
      if (builder.hubIndexes.putIfAbsent(vertex, builder.hubIndexes.size()) == null) {
        builder.owners.put(vertex, builder.hubIndexes.get(vertex) % cellCount);
      }
    }
    return builder.buildSnapshot(graph, closedIds);
  }

  private TestSnapshot buildSnapshot(TestGraph graph, Set<Long> closedIds) {
    Map<Integer, List<Long>> verticesByCell =
        owners.keySet().stream().collect(Collectors.groupingBy(owners::get));
    List<List<Long>> ownedIds =
        IntStream.range(0, cellCount)
            .mapToObj(cell -> numberVertices(cell, verticesByCell.getOrDefault(cell, List.of())))
            .toList();
    List<IntArrayList> edgesByCell = Stream.generate(IntArrayList::new).limit(cellCount).toList();
    for (int edge = 0; edge < edges.getEdgeCount(); edge++) {
      for (int cell : listStoringCells(edge)) {
        edgesByCell.get(cell).add(edge);
      }
    }
    List<CellRows> cells =
        IntStream.range(0, cellCount)
            .mapToObj(
                cell -> buildCell(cell, ownedIds.get(cell), edgesByCell.get(cell).toIntArray()))
            .toList();
    for (CellRows cell : cells) {
      long[] edgeIds = cell.topology().edgeIds();
      for (int row = 0; row < edgeIds.length; row++) {
        cell.weights().closed().set(row, closedIds.contains(edgeIds[row]));
      }
    }
    MemoryArtifact parts = new MemoryArtifact();
    cells.forEach(new SnapshotWriter(parts)::writeCell);
    long edgeCount = graph.edges().getEdgeCount();
    SnapshotLayout layout =
        new SnapshotLayout(
            graph.directed(),
            graph.weightFormat(),
            owners.size(),
            edgeCount,
            hubIndexes.size(),
            cells.stream().mapToLong(cell -> cell.topology().layout().boundaryCount()).sum(),
            cells.stream().mapToLong(cell -> cell.topology().getRowCount()).sum() - edgeCount,
            0,
            ownedIds.stream().mapToInt(List::size).toArray(),
            cells.stream().mapToInt(cell -> cell.topology().getRowCount()).toArray());
    return new TestSnapshot(layout, parts, addresses);
  }

  /** Returns the seeds of a property test; {@code -Ddeltaspan.seedCount} sets their number. */
  public static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("deltaspan.seedCount", 150));
  }

  private void assignOwners(int hubDegree, long seed) {
    for (long vertex : neighbors.keySet()) {
      if (neighbors.get(vertex).size() >= hubDegree) {
        owners.put(vertex, hubIndexes.size() % cellCount);
        hubIndexes.put(vertex, hubIndexes.size());
      }
    }
    SplittableRandom random = new SplittableRandom(seed);
    for (long start : neighbors.keySet()) {
      Deque<Long> queue = new ArrayDeque<>(List.of(start));
      for (Long vertex = queue.poll(); vertex != null; vertex = queue.poll()) {
        int region = (int) ((long) owners.size() * cellCount / neighbors.size());
        if (owners.putIfAbsent(vertex, seed % 2 == 0 ? region : random.nextInt(cellCount))
            == null) {
          queue.addAll(neighbors.get(vertex));
        }
      }
    }
  }

  private boolean isHub(long vertex) {
    return hubIndexes.containsKey(vertex);
  }

  private boolean isRegularIn(long vertex, int cell) {
    return !isHub(vertex) && owners.get(vertex) == cell;
  }

  private boolean isBoundary(long vertex) {
    int cell = owners.get(vertex);
    return !isHub(vertex)
        && neighbors.get(vertex).stream()
            .anyMatch(other -> !isHub(other) && !isRegularIn(other, cell));
  }

  private List<Long> numberVertices(int cell, List<Long> vertices) {
    List<Long> owned =
        vertices.stream()
            .sorted(
                Comparator.comparingInt(
                    vertex ->
                        isHub(vertex) ? 2 + hubIndexes.get(vertex) : isBoundary(vertex) ? 0 : 1))
            .toList();
    for (int index = 0; index < owned.size(); index++) {
      addresses.put(owned.get(index), VertexAddress.pack(cell, index));
    }
    return owned;
  }

  private int[] listStoringCells(int edge) {
    long source = edges.sources()[edge];
    long target = edges.targets()[edge];
    return (isHub(source) && isHub(target))
        ? new int[] {Hashing.selectBucket(edge, cellCount)}
        : LongStream.of(source, target)
            .filter(vertex -> !isHub(vertex))
            .mapToInt(owners::get)
            .distinct()
            .toArray();
  }

  private CellRows buildCell(int cell, List<Long> owned, int[] rows) {
    Function<long[], LongStream> select =
        column -> Arrays.stream(rows).mapToLong(row -> column[row]);
    List<Long> foreign =
        LongStream.concat(select.apply(edges.sources()), select.apply(edges.targets()))
            .boxed()
            .distinct()
            .filter(vertex -> owners.get(vertex) != cell)
            .sorted(
                Comparator.<Long>comparingInt(
                        vertex -> hubIndexes.getOrDefault(vertex, Integer.MAX_VALUE))
                    .thenComparing(addresses::get))
            .toList();
    List<Long> locals = Stream.concat(owned.stream(), foreign.stream()).toList();
    Map<Long, Integer> localIndexes = new HashMap<>();
    locals.forEach(vertex -> localIndexes.put(vertex, localIndexes.size()));
    CellLayout layout =
        new CellLayout(
            cell,
            (int) owned.stream().filter(this::isBoundary).count(),
            (int) owned.stream().filter(vertex -> !isHub(vertex)).count(),
            owned.size(),
            locals.stream().filter(this::isHub).mapToInt(hubIndexes::get).toArray(),
            foreign.stream().filter(vertex -> !isHub(vertex)).mapToLong(addresses::get).toArray());
    return CellRows.sortByEdgeId(
        layout,
        locals.stream().mapToLong(Long::longValue).toArray(),
        select.apply(edges.edgeIds()).toArray(),
        select.apply(edges.sources()).mapToInt(localIndexes::get).toArray(),
        select.apply(edges.targets()).mapToInt(localIndexes::get).toArray(),
        select.apply(edges.weights()).toArray(),
        edges.arcCodes() == null ? null : select.apply(edges.arcCodes()).toArray());
  }
}
