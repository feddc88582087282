package io.deltaspan.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.CellWeights;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The output of {@link SnapshotBuilder} for one graph, with a check of every stored invariant. */
record LoadedSnapshot(TestGraph graph, SnapshotLayout layout, MemoryArtifact parts) {
  private static final PartSource.Decoder<CellTopology> DECODER =
      new PartSource.Decoder<>(CellTopology::decode, CellTopology::getMemoryBytes);

  /** Loads {@code graph}. For a non-zero seed the shares are uneven, and some are empty. */
  static LoadedSnapshot loadGraph(
      TestGraph graph, int workerCount, long seed, PartitionOptions options) {
    return loadGraph(graph, workerCount, seed, options, 1L << 31);
  }

  static LoadedSnapshot loadGraph(
      TestGraph graph, int workerCount, long seed, PartitionOptions options, long budgetBytes) {
    MemoryArtifact parts = new MemoryArtifact();
    int batchCount = 2 * workerCount;
    List<SnapshotLayout> layouts =
        TestWorkers.runWorkers(
            workerCount,
            seed,
            budgetBytes,
            parts,
            worker -> {
              List<EdgeBatch> batches = new ArrayList<>();
              for (int batch = 0; batch < batchCount; batch++) {
                int rank = seed == 0 ? batch / 2 : Hashing.selectBucket(seed + batch, workerCount);
                if (rank == worker.getExchange().getRank()) {
                  batches.add(graph.selectShare(batch, batchCount));
                }
              }
              SnapshotLayout layout =
                  SnapshotBuilder.buildSnapshot(
                      worker, batches, graph.directed(), graph.weightFormat(), options);
              assertThat(batches).isEmpty();
              return layout;
            });
    assertThat(layouts.stream().map(Json::toTree).distinct()).hasSize(1);
    return new LoadedSnapshot(graph, layouts.getFirst(), parts);
  }

  List<CellTopology> getCells() {
    return IntStream.range(0, layout.countCells()).mapToObj(this::getCell).toList();
  }

  double getBoundaryShare() {
    return (double) layout.boundaryVertexCount() / layout.vertexCount();
  }

  LoadedSnapshot checkInvariants() {
    assertThat(layout.directed()).isEqualTo(graph.directed());
    assertThat(layout.weightFormat()).isEqualTo(graph.weightFormat());
    assertThat(parts.getPartCount())
        .isEqualTo(layout.countCells() + layout.layers().countTopologyParts());
    checkVertices();
    getCells().forEach(this::checkHubsAndGhosts);
    getCells().forEach(LoadedSnapshot::checkLocalEdges);
    checkEdgeCopies();
    assertThat(getCells().stream().mapToLong(cell -> cell.layout().boundaryCount()).sum())
        .isEqualTo(layout.boundaryVertexCount());
    return this;
  }

  private CellTopology getCell(int cellIndex) {
    return parts.getDecoded(SnapshotLayers.getTopologyPart(cellIndex), DECODER);
  }

  /** Every vertex has one owner, and the directory holds exactly the owners' addresses. */
  private void checkVertices() {
    LongArrayList directoryIds = new LongArrayList();
    for (int shardIndex = 0; shardIndex < layout.directoryShardCount(); shardIndex++) {
      int part = layout.getDirectoryShardPart(shardIndex);
      DirectoryShard.Packed shard = DirectoryShard.open(parts.readPart(part));
      for (int entry = 0; entry < shard.vertexIds().getLength(); entry++) {
        long id = shard.vertexIds().getValue(entry);
        assertTrue(entry == 0 || shard.vertexIds().getValue(entry - 1) <= id, "ids are ascending");
        CellTopology cell = getCell(VertexAddress.getCellIndex(shard.findAddress(id)));
        int localIndex = VertexAddress.getLocalIndex(shard.findAddress(id));
        assertTrue(layout.getDirectoryPart(id) == part, "vertex is in its directory shard");
        assertTrue(localIndex < cell.layout().ownedCount(), "address is an owned vertex");
        assertTrue(cell.vertexIds()[localIndex] == id, "address leads to the vertex");
        directoryIds.add(id);
      }
    }
    long[] expectedIds = graph.listVertexIds();
    assertThat(directoryIds.longStream().sorted().toArray()).isEqualTo(expectedIds);
    assertThat(layout.vertexCount()).isEqualTo(expectedIds.length);
    assertThat(IntStream.of(layout.cellVertexCounts()).sum()).isEqualTo(expectedIds.length);
    assertThat(getCells().stream().mapToInt(cell -> cell.layout().ownedCount()).toArray())
        .isEqualTo(layout.cellVertexCounts());
    assertThat(getCells().stream().mapToInt(cell -> cell.layout().cellIndex()).toArray())
        .isEqualTo(IntStream.range(0, layout.countCells()).toArray());
  }

  private void checkHubsAndGhosts(CellTopology cell) {
    CellLayout own = cell.layout();
    int cellCount = layout.countCells();
    int ownedHubCount = own.ownedCount() - own.firstHub();
    int[] hubs = own.hubIndexes();
    assertThat(cell.vertexIds()).hasSize(own.getLocalCount());
    assertThat(LongOpenHashSet.of(cell.vertexIds())).hasSize(own.getLocalCount());
    assertThat(Arrays.copyOf(hubs, ownedHubCount))
        .isEqualTo(
            IntStream.iterate(
                    own.cellIndex(), hub -> hub < layout.hubCount(), hub -> hub + cellCount)
                .toArray());
    assertThat(Arrays.copyOfRange(hubs, ownedHubCount, hubs.length)).isSorted();
    for (int position = 0; position < hubs.length; position++) {
      CellTopology owner = getCell(hubs[position] % cellCount);
      long ownerId = owner.vertexIds()[owner.layout().firstHub() + hubs[position] / cellCount];
      assertTrue(cell.vertexIds()[own.firstHub() + position] == ownerId, "mirror has hub's id");
    }
    assertThat(own.ghostAddresses()).isSorted();
    for (int ghost = 0; ghost < own.ghostAddresses().length; ghost++) {
      CellTopology owner = getCell(VertexAddress.getCellIndex(own.ghostAddresses()[ghost]));
      int localIndex = VertexAddress.getLocalIndex(own.ghostAddresses()[ghost]);
      assertTrue(localIndex < owner.layout().boundaryCount(), "ghost is a boundary vertex");
      assertTrue(
          cell.vertexIds()[own.getFirstGhost() + ghost] == owner.vertexIds()[localIndex],
          "ghost has its owner's id");
    }
  }

  /** Edges are sorted, the boundary is exact, and no mirror or ghost is unused. */
  private static void checkLocalEdges(CellTopology cell) {
    CellLayout own = cell.layout();
    BitSet boundary = new BitSet();
    BitSet used = new BitSet();
    for (int edge = 0; edge < cell.getRowCount(); edge++) {
      int low = Math.min(cell.sources()[edge], cell.targets()[edge]);
      int high = Math.max(cell.sources()[edge], cell.targets()[edge]);
      used.set(low);
      used.set(high);
      if (high >= own.getFirstGhost()) {
        boundary.set(low);
      }
      assertTrue(
          edge == 0 || cell.edgeIds()[edge - 1] < cell.edgeIds()[edge], "edges are sorted by id");
    }
    assertThat(boundary.cardinality()).isEqualTo(boundary.length()).isEqualTo(own.boundaryCount());
    assertThat(own.boundaryCount()).isLessThanOrEqualTo(own.firstHub());
    assertThat(used.nextClearBit(own.ownedCount())).isEqualTo(own.getLocalCount());
  }

  /** Each input edge has one primary copy, and a second one exactly if it is cut. */
  private void checkEdgeCopies() {
    EdgeBatch input = graph.edges();
    Long2IntOpenHashMap rowOfId =
        new Long2IntOpenHashMap(
            input.edgeIds(), IntStream.range(0, input.getEdgeCount()).toArray());
    int[] primaryCounts = new int[input.getEdgeCount()];
    int[] ghostSourceCounts = new int[input.getEdgeCount()];
    int[] ghostTargetCounts = new int[input.getEdgeCount()];
    for (CellTopology cell : getCells()) {
      int firstGhost = cell.layout().getFirstGhost();
      CellWeights weights = SnapshotReader.open(parts).readWeights(cell.layout().cellIndex());
      for (int edge = 0; edge < cell.getRowCount(); edge++) {
        int row = rowOfId.getOrDefault(cell.edgeIds()[edge], -1);
        int source = cell.sources()[edge];
        int target = cell.targets()[edge];
        assertTrue(
            cell.vertexIds()[source] == input.sources()[row]
                && cell.vertexIds()[target] == input.targets()[row]
                && weights.weights()[edge] == input.weights()[row]
                && (input.arcCodes() == null
                    ? weights.arcCodes() == null
                    : weights.arcCodes()[edge] == input.arcCodes()[row]),
            "stored edge equals the input edge");
        (source < firstGhost ? primaryCounts : ghostSourceCounts)[row]++;
        ghostTargetCounts[row] += target < firstGhost ? 0 : 1;
      }
    }
    assertThat(IntStream.of(primaryCounts).distinct()).containsExactly(1);
    assertThat(ghostSourceCounts).isEqualTo(ghostTargetCounts);
    assertThat(layout.cutEdgeCount()).isEqualTo(IntStream.of(ghostSourceCounts).sum());
    assertThat(layout.edgeCount()).isEqualTo(input.getEdgeCount());
    assertThat(getCells().stream().mapToInt(CellTopology::getRowCount).toArray())
        .isEqualTo(layout.cellEdgeCounts());
  }
}
