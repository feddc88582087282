package io.deltaspan.ingest.derive;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.ingest.derive.AddedEdge.Endpoint;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeReader;
import io.deltaspan.ingest.input.ChangeTable;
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
import java.util.stream.LongStream;

/** Moves the added edges and the new vertices to the workers of their cells. */
final class EdgeRouter {
  private static final int PLACER_RANK = 0;

  private final Exchange exchange;
  private final BaseSnapshot base;
  private final SortedMap<Integer, CellEditor> editors = new TreeMap<>();

  EdgeRouter(Exchange exchange, BaseSnapshot base) {
    this.exchange = exchange;
    this.base = base;
  }

  /** Returns the editor of one of this worker's cells, with its additions. */
  CellEditor takeEditor(int cell) {
    return Objects.requireNonNullElseGet(editors.remove(cell), () -> new CellEditor(base, cell));
  }

  /** Collective: routes this worker's share of {@code additions}. */
  void routeEdges(ChangeTable additions, DirectoryEditor directory, long budgetBytes) {
    List<EdgeBatch> batches = additions.addedEdges;
    Long2ObjectMap<String> names = additions.vertexNames;
    Long2LongOpenHashMap addresses =
        directory.findAddresses(
            LongStream.concat(
                additions.skippedEndpoints.longStream(),
                batches.stream()
                    .flatMapToLong(
                        batch ->
                            LongStream.concat(
                                Arrays.stream(batch.sources()), Arrays.stream(batch.targets())))));
    LongFunction<Endpoint> locator =
        id -> createEndpoint(id, names.getOrDefault(id, ""), addresses.get(id));
    List<AddedEdge> edges = new ArrayList<>();
    List<AddedEdge> unplacedEdges = new ArrayList<>();
    for (EdgeBatch batch : batches) {
      for (int row = 0; row < batch.getEdgeCount(); row++) {
        AddedEdge edge =
            new AddedEdge(
                batch.edgeIds()[row],
                batch.weights()[row],
                batch.arcCodes() == null ? 0 : batch.arcCodes()[row],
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
            vertex -> unplacedEdges.add(new AddedEdge(-1, EdgeBatch.NO_ARC, 0, vertex, vertex)));
    ChangeReader.requireCapacity(
        "added edges at new vertices",
        Reductions.sumValue(exchange, unplacedEdges.size()),
        budgetBytes);
    List<AddedEdge> gathered = gatherEdges(unplacedEdges);
    VertexPlacer placer = new VertexPlacer(base.layout(), gathered);
    gathered.stream()
        .filter(edge -> edge.weight() != EdgeBatch.NO_ARC)
        .forEach(edge -> edges.add(edge.mapEndpoints(placer::locateEndpoint)));
    sendToCells(
        outbox ->
            placer
                .listVertices()
                .forEach(vertex -> vertex.write(beginRecord(outbox, vertex.cell()))),
        (editor, record) -> editor.addVertex(Endpoint.read(record)));
    sendToCells(
        outbox ->
            edges.forEach(
                edge ->
                    Arrays.stream(edge.listCells(base.layout().countCells()))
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
                editors.computeIfAbsent(records.getVarInt(), cell -> new CellEditor(base, cell)),
                records);
          }
        });
  }
}
