package io.deltaspan.ingest.derive;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.ingest.derive.AddedEdge.Endpoint;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeReader;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.ingest.partition.HubTable;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Moves the added edges and the new vertices to the workers of their cells. */
final class EdgeRouter {
  private static final int PLACER_RANK = 0;

  private final Exchange exchange;
  private final BaseSnapshot base;
  private final SortedMap<Integer, CellEditor> editors = new TreeMap<>();
  private HubPromotions promotions = HubPromotions.NONE;

  EdgeRouter(Exchange exchange, BaseSnapshot base) {
    this.exchange = exchange;
    this.base = base;
  }

  /** Returns the editor of one of this worker's cells, with its additions. */
  CellEditor takeEditor(int cell) {
    return Objects.requireNonNullElseGet(editors.remove(cell), () -> createEditor(cell));
  }

  private CellEditor createEditor(int cell) {
    return new CellEditor(base, cell, promotions);
  }

  /** Collective: routes this worker's share of {@code additions}. */
  void routeEdges(
      ChangeTable additions, DirectoryEditor directory, LoadMemory memory, int[] nodeIdOfRank) {
    List<EdgeBatch> batches = additions.addedEdges;
    Long2ObjectMap<String> names = additions.vertexNames;
    Long2LongOpenHashMap addresses =
        directory.findAddresses(
            LongStream.concat(additions.skippedEndpoints.longStream(), streamEndpointIds(batches)));
    int cellCount = base.layout().countCells();
    promotions =
        HubPromotions.selectVertices(
            exchange,
            base,
            streamEndpointIds(batches).map(addresses::get),
            Math.max(
                VertexPlacer.MAX_ORDINARY_DEGREE,
                HubTable.boundThreshold(
                    base.layout().vertexCount(),
                    base.layout().edgeCount() + additions.rowCount,
                    memory)));
    LongFunction<Endpoint> baseLocator =
        id -> createEndpoint(id, names.getOrDefault(id, ""), addresses.get(id));
    LongFunction<Endpoint> locator =
        id -> promotions.locateEndpoint(baseLocator.apply(id), cellCount);
    long[] promotedIds =
        Arrays.stream(promotions.vertexIds()).filter(addresses::containsKey).toArray();
    sendVertices(Arrays.stream(promotedIds).mapToObj(baseLocator), CellEditor::promoteVertex);
    List<AddedEdge> edges = new ArrayList<>();
    List<AddedEdge> unplacedEdges = new ArrayList<>();
    for (EdgeBatch batch : batches) {
      for (int row = 0; row < batch.getEdgeCount(); row++) {
        AddedEdge edge =
            new AddedEdge(
                batch.edgeIds()[row],
                batch.weights()[row],
                batch.arcCodes() == null ? 0 : batch.arcCodes()[row],
                batch.closureCodes() == null ? 0 : batch.closureCodes()[row],
                locator.apply(batch.sources()[row]),
                locator.apply(batch.targets()[row]));
        (Math.min(edge.source().cell(), edge.target().cell()) == Endpoint.NONE
                ? unplacedEdges
                : edges)
            .add(edge);
      }
    }
    // A self-loop without an arc takes the new vertex of a skipped row to the placer.
    additions
        .skippedEndpoints
        .longStream()
        .distinct()
        .mapToObj(locator)
        .filter(vertex -> vertex.cell() == Endpoint.NONE)
        .forEach(
            vertex -> unplacedEdges.add(new AddedEdge(-1, EdgeBatch.NO_ARC, 0, 0, vertex, vertex)));
    ChangeReader.requireCapacity(
        additions,
        "added edges at new vertices",
        Reductions.sumValue(exchange, unplacedEdges.size()),
        memory.budgetBytes());
    List<AddedEdge> gathered = gatherEdges(unplacedEdges);
    VertexPlacer placer = new VertexPlacer(base.layout(), promotions, gathered);
    gathered.stream()
        .filter(edge -> edge.weight() != EdgeBatch.NO_ARC)
        .forEach(edge -> edges.add(edge.mapEndpoints(placer::locateEndpoint)));
    requireNodeCapacity(additions, edges, memory, nodeIdOfRank);
    sendVertices(
        Stream.concat(placer.listVertices().stream(), Arrays.stream(promotedIds).mapToObj(locator)),
        CellEditor::addVertex);
    sendToCells(
        outbox ->
            edges.forEach(
                edge ->
                    Arrays.stream(edge.listCells(cellCount))
                        .forEach(cell -> edge.write(beginRecord(outbox, cell)))),
        (editor, record) -> editor.addEdge(AddedEdge.read(record)));
    editors.values().forEach(CellEditor::numberVertices);
    sendToCells(
        outbox ->
            editors
                .values()
                .forEach(editor -> editor.sendBoundary(cell -> beginRecord(outbox, cell))),
        CellEditor::receiveGhost);
  }

  /**
   * Collective: throws {@code INSUFFICIENT_CAPACITY} if the cells of one node would receive more of
   * all workers' {@code edges} than its budget allows. A cut edge counts half in each cell.
   */
  private void requireNodeCapacity(
      ChangeTable additions, List<AddedEdge> edges, LoadMemory memory, int[] nodeIdOfRank) {
    long[] ownCounts = new long[nodeIdOfRank.length];
    for (AddedEdge edge : edges) {
      int[] cells = edge.listCells(base.layout().countCells());
      for (int cell : cells) {
        ownCounts[base.rankOfCell()[cell]] += 2 / cells.length;
      }
    }
    long[] halfEdgeCounts = exchange.allReduce(ownCounts, Exchange.Reducer.SUM);
    IntStream.range(0, nodeIdOfRank.length)
        .boxed()
        .collect(Collectors.groupingBy(rank -> nodeIdOfRank[rank]))
        .forEach(
            (nodeId, ranks) ->
                ChangeReader.requireCapacity(
                    additions,
                    "added edges in the cells of node " + nodeId,
                    ranks.stream().mapToLong(rank -> halfEdgeCounts[rank]).sum() / 2,
                    ranks.stream().mapToLong(rank -> memory.budgets()[rank]).sum()));
  }

  static LongStream streamEndpointIds(List<EdgeBatch> batches) {
    return batches.stream()
        .flatMapToLong(
            batch ->
                LongStream.concat(Arrays.stream(batch.sources()), Arrays.stream(batch.targets())));
  }

  /** Collective: calls {@code handler} with each vertex and the editor of its cell. */
  private void sendVertices(Stream<Endpoint> vertices, BiConsumer<CellEditor, Endpoint> handler) {
    sendToCells(
        outbox -> vertices.forEach(vertex -> vertex.write(beginRecord(outbox, vertex.cell()))),
        (editor, record) -> handler.accept(editor, Endpoint.read(record)));
  }

  private Endpoint createEndpoint(long vertexId, String name, long address) {
    if (address == VertexAddress.ABSENT) {
      return new Endpoint(vertexId, name, Endpoint.NONE, Endpoint.NONE);
    }
    int cell = VertexAddress.getCellIndex(address);
    int ownedHub = VertexAddress.getLocalIndex(address) - base.layout().findFirstHub(cell);
    return new Endpoint(
        vertexId,
        name,
        cell,
        ownedHub < 0 ? Endpoint.NONE : cell + ownedHub * base.layout().countCells());
  }

  private List<AddedEdge> gatherEdges(List<AddedEdge> edges) {
    List<AddedEdge> gathered = new ArrayList<>();
    exchange.exchangeRecords(
        outbox -> edges.forEach(edge -> edge.write(outbox.beginRecord(PLACER_RANK))),
        (_, records) -> {
          while (records.hasRemaining()) {
            gathered.add(AddedEdge.read(records));
          }
        });
    edges.clear();
    gathered.sort(Comparator.comparingLong(AddedEdge::edgeId));
    return gathered;
  }

  private ByteWriter beginRecord(Exchange.Outbox outbox, int cell) {
    return outbox.beginRecord(base.rankOfCell()[cell]).putVarLong(cell);
  }

  private void sendToCells(
      Consumer<Exchange.Outbox> producer, BiConsumer<CellEditor, ByteReader> handler) {
    exchange.exchangeRecords(
        producer,
        (_, records) -> {
          while (records.hasRemaining()) {
            handler.accept(
                editors.computeIfAbsent(records.getVarInt(), this::createEditor), records);
          }
        });
  }
}
