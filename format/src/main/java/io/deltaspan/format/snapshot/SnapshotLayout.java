package io.deltaspan.format.snapshot;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.common.Hashing;
import io.deltaspan.format.WeightFormat;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What every worker knows of a snapshot. The parts of a snapshot without {@code layers} are the
 * cells, in order, and then the directory shards.
 *
 * @param cutEdgeCount edges that are stored in two cells
 * @param cellVertexCounts owned vertices of each cell
 * @param cellEdgeCounts stored rows of each cell, closed ones included
 * @param directoryOverlayPart 0, or the part of a derived snapshot whose {@link DirectoryShard}
 *     takes precedence over the shards
 * @param wideCells null if there are none, or the snapshot was loaded before they were recorded
 * @param maxWeightLength at least every cell's {@link CellWeights#boundWeightLength}, but for the
 *     cells that were stored before it was recorded
 * @param layers null if the snapshot was stored before 0.3.0
 * @param twoWayRows whether a stored edge of a directed graph may have an arc in each direction. It
 *     follows from the load's columns, and is not stored
 */
public record SnapshotLayout(
    boolean directed,
    WeightFormat weightFormat,
    long vertexCount,
    long edgeCount,
    int hubCount,
    long boundaryVertexCount,
    long cutEdgeCount,
    int directoryShardCount,
    int[] cellVertexCounts,
    int[] cellEdgeCounts,
    int directoryOverlayPart,
    @Nullable WideCells wideCells,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int maxWeightLength,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SnapshotLayers layers,
    @JsonIgnore boolean twoWayRows) {

  /** A derivation subtracts the cells that it replaces, also if its base has not recorded them. */
  public SnapshotLayout {
    if (wideCells != null && (wideCells.edgeCount() < 0 || wideCells.arcCount() <= 0)) {
      wideCells = null;
    }
  }

  /** Creates the layout of a snapshot without an overlay. */
  public SnapshotLayout(
      boolean directed,
      WeightFormat weightFormat,
      long vertexCount,
      long edgeCount,
      int hubCount,
      long boundaryVertexCount,
      long cutEdgeCount,
      int directoryShardCount,
      int[] cellVertexCounts,
      int[] cellEdgeCounts) {
    this(
        directed,
        weightFormat,
        vertexCount,
        edgeCount,
        hubCount,
        boundaryVertexCount,
        cutEdgeCount,
        directoryShardCount,
        cellVertexCounts,
        cellEdgeCounts,
        0,
        null,
        0,
        null,
        false);
  }

  public SnapshotLayout withWideCells(WideCells cells) {
    return new SnapshotLayout(
        directed,
        weightFormat,
        vertexCount,
        edgeCount,
        hubCount,
        boundaryVertexCount,
        cutEdgeCount,
        directoryShardCount,
        cellVertexCounts,
        cellEdgeCounts,
        directoryOverlayPart,
        cells,
        maxWeightLength,
        layers,
        twoWayRows);
  }

  public SnapshotLayout withTwoWayRows() {
    return new SnapshotLayout(
        directed,
        weightFormat,
        vertexCount,
        edgeCount,
        hubCount,
        boundaryVertexCount,
        cutEdgeCount,
        directoryShardCount,
        cellVertexCounts,
        cellEdgeCounts,
        directoryOverlayPart,
        wideCells,
        maxWeightLength,
        layers,
        true);
  }

  /**
   * Returns a layout for memory estimates, whose {@link #countDecodedEdges} are {@code edgeCounts}.
   */
  public SnapshotLayout withDecodedEdgeCounts(int[] edgeCounts) {
    return new SnapshotLayout(
        directed,
        weightFormat,
        vertexCount,
        edgeCount,
        hubCount,
        boundaryVertexCount,
        cutEdgeCount,
        directoryShardCount,
        cellVertexCounts,
        edgeCounts,
        directoryOverlayPart,
        wideCells,
        maxWeightLength,
        layers,
        false);
  }

  /** Bounds the cell's {@link CellWeights#listOpenArcs}. */
  public long countDecodedEdges(int cellIndex) {
    return (twoWayRows ? 2L : 1L) * cellEdgeCounts[cellIndex];
  }

  /** Returns the largest {@link #countDecodedEdges} of all cells. */
  public long findMaxDecodedEdges() {
    return IntStream.range(0, countCells()).mapToLong(this::countDecodedEdges).max().orElse(0);
  }

  public int countCells() {
    return layers == null ? cellVertexCounts.length : layers.cellCount();
  }

  /** Returns the id of the part that holds the {@link DirectoryShard} of {@code vertexId}. */
  public int getDirectoryPart(long vertexId) {
    return getDirectoryShardPart(Hashing.selectBucket(vertexId, directoryShardCount));
  }

  public int getDirectoryShardPart(int shard) {
    int index = countCells() + shard;
    return layers == null ? index : SnapshotLayers.getTopologyPart(index);
  }

  /** Returns the local index of the first hub that the cell owns; hubs are its last vertices. */
  public int findFirstHub(int cellIndex) {
    return cellVertexCounts[cellIndex] - Math.ceilDiv(hubCount - cellIndex, countCells());
  }

  /** Returns the {@link VertexAddress} of a hub. */
  public long getHubAddress(int hubIndex) {
    int cellIndex = hubIndex % countCells();
    return VertexAddress.pack(cellIndex, findFirstHub(cellIndex) + hubIndex / countCells());
  }

  /** Returns the hub index of the vertex at {@code address}, or -1 if it is no hub. */
  public int findHubIndex(long address) {
    int cellIndex = VertexAddress.getCellIndex(address);
    int rank = VertexAddress.getLocalIndex(address) - findFirstHub(cellIndex);
    return rank < 0 ? -1 : rank * countCells() + cellIndex;
  }
}
