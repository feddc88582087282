package io.deltaspan.ingest.derive;

import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.ingest.derive.AddedEdge.Endpoint;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The vertices of the base that a derivation makes hubs; the same on all workers.
 *
 * @param vertexIds ascending; their hub indexes continue from {@code firstHubIndex}
 */
record HubPromotions(int firstHubIndex, long[] vertexIds) {
  static final HubPromotions NONE = new HubPromotions(0, new long[0]);

  /**
   * Collective: selects the vertices that get an edge, and whose old and added edge ends together
   * exceed {@code threshold}.
   *
   * @param addresses the base's address of each end of this worker's added edges, or {@code ABSENT}
   */
  static HubPromotions selectVertices(
      Exchange exchange, BaseSnapshot base, LongStream addresses, long threshold) {
    LongArrayList vertexIds = new LongArrayList();
    countAddedEnds(exchange, base, addresses)
        .forEach(
            (cellIndex, addedCounts) -> {
              exchange.checkAborted();
              CellRows rows = SnapshotReader.open(base.parts()).readRows(cellIndex);
              CellTopology cell = rows.topology();
              int[] degrees = new int[cell.vertexIds().length];
              for (int row = 0; row < cell.getRowCount(); row++) {
                if (!rows.weights().isRemoved(row)) {
                  degrees[cell.sources()[row]]++;
                  degrees[cell.targets()[row]]++;
                }
              }
              addedCounts.forEach(
                  (index, addedCount) -> {
                    if (degrees[index] + addedCount > threshold) {
                      vertexIds.add(cell.vertexIds()[index]);
                    }
                  });
            });
    return new HubPromotions(
        base.layout().hubCount(), Collectives.gatherSorted(exchange, vertexIds.toLongArray()));
  }

  /** Collective: counts the ends at the non-hub vertices of own cells, by cell and local index. */
  private static Map<Integer, Int2LongOpenHashMap> countAddedEnds(
      Exchange exchange, BaseSnapshot base, LongStream addresses) {
    Long2IntOpenHashMap countOfAddress = new Long2IntOpenHashMap();
    addresses
        .filter(
            address ->
                address != VertexAddress.ABSENT
                    && VertexAddress.getLocalIndex(address)
                        < base.layout().findFirstHub(VertexAddress.getCellIndex(address)))
        .forEach(address -> countOfAddress.addTo(address, 1));
    Map<Integer, Int2LongOpenHashMap> countsOfCell = new HashMap<>();
    exchange.exchangeRecords(
        outbox ->
            countOfAddress.forEach(
                (address, count) ->
                    outbox
                        .beginRecord(base.rankOfCell()[VertexAddress.getCellIndex(address)])
                        .putLong(address)
                        .putVarLong(count)),
        (_, records) -> {
          while (records.hasRemaining()) {
            long address = records.getLong();
            countsOfCell
                .computeIfAbsent(
                    VertexAddress.getCellIndex(address), _ -> new Int2LongOpenHashMap())
                .addTo(VertexAddress.getLocalIndex(address), records.getVarLong());
          }
        });
    return countsOfCell;
  }

  boolean hasVertex(long vertexId) {
    return findHubIndex(vertexId) != Endpoint.NONE;
  }

  /** Returns the new hub index of {@code vertexId}, or {@link Endpoint#NONE}. */
  int findHubIndex(long vertexId) {
    int position = Arrays.binarySearch(vertexIds, vertexId);
    return position < 0 ? Endpoint.NONE : firstHubIndex + position;
  }

  /** Returns {@code vertex} with its new cell and hub index, if it is promoted. */
  Endpoint locateEndpoint(Endpoint vertex, int cellCount) {
    int hubIndex = findHubIndex(vertex.vertexId());
    return hubIndex == Endpoint.NONE ? vertex : vertex.withLocation(hubIndex % cellCount, hubIndex);
  }
}
