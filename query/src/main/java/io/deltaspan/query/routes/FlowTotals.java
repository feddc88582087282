package io.deltaspan.query.routes;

import io.deltaspan.engine.route.RouteTree;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.tables.RowWriter;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import io.deltaspan.tables.parquet.ParquetColumn;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** The exact flow of each used arc. Threads may add routes concurrently. */
final class FlowTotals {
  /** Covers the growth of the table and the lists, without the words of the flow. */
  private static final int BYTES_PER_ARC = 80;

  /** A row of a piece, without its text ids. */
  private static final int BYTES_PER_ROW = 160;

  private static final int MAX_PIECE_ROW_COUNT = 1 << 16;

  /** The text ids of one piece. */
  private static final int MAX_PIECE_NAME_BYTES = 4 << 20;

  private final WeightFormat format;
  private final DistanceLayout arithmetic;

  /** By edge id: the arcs from the lower to the higher address, and the others. */
  private final Long2IntOpenHashMap[] arcOfEdge = {
    new Long2IntOpenHashMap(), new Long2IntOpenHashMap()
  };

  private final LongArrayList edgeIds = new LongArrayList();
  private final LongArrayList tails = new LongArrayList();
  private final LongArrayList heads = new LongArrayList();
  private long[] flows = new long[0];

  FlowTotals(WeightFormat format) {
    this.format = format;
    arithmetic = format.toDistanceLayout();
    for (Long2IntOpenHashMap arcs : arcOfEdge) {
      arcs.defaultReturnValue(-1);
    }
  }

  /** Returns the size of one flow, which {@link #addRoutes} allocates for each node of a tree. */
  long getFlowBytes() {
    return (long) Long.BYTES * arithmetic.getWordCount();
  }

  /**
   * Adds the encoded demand of each target of {@code tree} to all arcs of its route. Returns false
   * and adds nothing if {@code reserver} refuses the resulting {@link #estimateMemoryBytes}.
   */
  boolean addRoutes(RouteTree tree, long[] demands, LongPredicate reserver) {
    long[] words = new long[arithmetic.getWordCount()];
    long[] nodeFlows = new long[tree.getNodeCount() * arithmetic.getWordCount()];
    for (int target = 0; target < demands.length; target++) {
      int node = tree.getTargetNode(target);
      arithmetic.convertWeight(demands[target], words, 0);
      arithmetic.addDistances(nodeFlows, node, words, 0, nodeFlows, node);
    }
    int[] order = tree.getOrder();
    for (int index = order.length - 1; index >= 0; index--) {
      int parent = tree.getParent(order[index]);
      arithmetic.addDistances(nodeFlows, parent, nodeFlows, order[index], nodeFlows, parent);
    }
    return addFlows(tree, nodeFlows, reserver);
  }

  private Long2IntOpenHashMap selectArcTable(RouteTree tree, int node) {
    return arcOfEdge[tree.getAddress(tree.getParent(node)) < tree.getAddress(node) ? 0 : 1];
  }

  private synchronized boolean addFlows(RouteTree tree, long[] nodeFlows, LongPredicate reserver) {
    int arcCount = edgeIds.size();
    for (int node : tree.getOrder()) {
      arcCount += selectArcTable(tree, node).containsKey(tree.getEdgeId(node)) ? 0 : 1;
    }
    if (!reserver.test(estimateMemoryBytes(arcCount))) {
      return false;
    }
    flows = LongArrays.grow(flows, Math.multiplyExact(arcCount, arithmetic.getWordCount()));
    for (int node : tree.getOrder()) {
      int arc = selectArcTable(tree, node).putIfAbsent(tree.getEdgeId(node), edgeIds.size());
      if (arc < 0) {
        arc = edgeIds.size();
        edgeIds.add(tree.getEdgeId(node));
        tails.add(tree.getAddress(tree.getParent(node)));
        heads.add(tree.getAddress(node));
      }
      arithmetic.addDistances(flows, arc, nodeFlows, node, flows, arc);
    }
    return true;
  }

  synchronized long estimateMemoryBytes() {
    return estimateMemoryBytes(edgeIds.size());
  }

  private long estimateMemoryBytes(int arcCount) {
    return arcCount * (BYTES_PER_ARC + 2 * getFlowBytes());
  }

  /** Writes the arcs by edge id, once all routes are added. */
  void writeTable(
      ResultCells cells,
      TableFormat tableFormat,
      boolean verbatimIds,
      boolean hasGeometry,
      int maxNameBytes,
      OutputStream output)
      throws IOException {
    int[] order = IntStream.range(0, edgeIds.size()).toArray();
    LongArrays.radixSortIndirect(order, edgeIds.toLongArray(), tails.toLongArray(), false);
    ResultCatalog.Result result = cells.getResult();
    boolean hasTextIds = result.names() != null;
    long maxFlow = IntStream.of(order).mapToLong(this::getFlow).max().orElse(0);
    List<ParquetColumn> columns =
        new ArrayList<>(
            List.of(
                ParquetColumn.forIds("edge_id", false, false),
                ParquetColumn.forIds("source", hasTextIds, false),
                ParquetColumn.forIds("target", hasTextIds, false),
                ParquetColumn.forWeights("flow", format, maxFlow, false)));
    if (hasGeometry) {
      columns.add(ParquetColumn.forGeometry(true));
    }
    TableJoiner joiner = tableFormat.createJoiner(output);
    int pieceRowCount = countPieceRows(maxNameBytes);
    for (int start = 0; start == 0 || start < order.length; start += pieceRowCount) {
      int[] arcs = Arrays.copyOfRange(order, start, Math.min(order.length, start + pieceRowCount));
      joiner.appendTable(
          tableFormat.encodeTable(
              columns, format, verbatimIds, rows -> writeRows(rows, cells, arcs, hasGeometry)));
    }
    joiner.finishFile();
  }

  private static int countPieceRows(int maxNameBytes) {
    return Math.min(MAX_PIECE_ROW_COUNT, MAX_PIECE_NAME_BYTES / 2 / Math.max(1, maxNameBytes));
  }

  /** Estimates what {@link #writeTable} holds of a piece: its labels, and its rows twice. */
  synchronized long estimatePieceBytes(int maxNameBytes) {
    return Math.min(edgeIds.size(), countPieceRows(maxNameBytes))
        * (BYTES_PER_ROW + 8L * maxNameBytes);
  }

  private long getFlow(int arc) {
    return arithmetic.roundDistance(flows, arc);
  }

  private void writeRows(RowWriter rows, ResultCells cells, int[] arcs, boolean hasGeometry) {
    VertexLabels labels = new VertexLabels();
    LongArrayList starts = cells.getResult().isInbound() ? heads : tails;
    LongArrayList ends = cells.getResult().isInbound() ? tails : heads;
    int[] sources = IntStream.of(arcs).map(arc -> labels.addVertex(starts.getLong(arc))).toArray();
    int[] targets = IntStream.of(arcs).map(arc -> labels.addVertex(ends.getLong(arc))).toArray();
    labels.fetchLabels(cells, hasGeometry);
    rows.addMetadata(cells.getResult().describeOrigin());
    for (int index = 0; index < arcs.length; index++) {
      rows.addId(edgeIds.getLong(arcs[index]));
      labels.writeId(rows, sources[index]);
      labels.writeId(rows, targets[index]);
      rows.addWeight(getFlow(arcs[index]));
      if (hasGeometry) {
        labels.writeGeometry(rows, sources[index], targets[index]);
      }
      rows.endRow();
    }
  }
}
