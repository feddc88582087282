package io.deltaspan.ingest.partition;

import static io.deltaspan.ingest.partition.EdgeRecords.CELL;
import static io.deltaspan.ingest.partition.EdgeRecords.HOME;
import static io.deltaspan.ingest.partition.EdgeRecords.OTHER;

import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.ingest.records.RecordSender;
import io.deltaspan.ingest.records.RecordStore;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Moves vertices and edges to the workers that write their cells, without a request per edge.
 *
 * <p>An edge goes from the owner of its home to the home's cell. Only there does it show whether
 * the edge is cut. The copy of a cut edge then takes the same route through the owner of its other
 * end, which also tells both cells that they are neighbors at these vertices.
 */
final class CellRouter {
  private final Exchange exchange;
  private final SpillStore store;
  private final InputGraph input;
  private final HandleCodec codec;
  private final HubTable hubs;
  private final int cellCount;
  private final int[] cellOfVertex;
  private final int firstCell;
  private final int ownCellCount;

  /** For each cell, its writer and its position among that worker's cells. */
  private final int[] writerRanks;

  private final int[] positions;
  private final Field positionField;
  private final Field cellField;

  private CellRouter(
      Exchange exchange,
      InputGraph input,
      HubTable hubs,
      CellAssignment assignment,
      SpillStore store) {
    this.exchange = exchange;
    this.store = store;
    this.input = input;
    this.hubs = hubs;
    codec = input.handles().codec();
    cellCount = assignment.cellCount();
    cellOfVertex = assignment.cellOfVertex();
    WorkerShares shares = input.shares();
    firstCell = shares.getFirstItem(exchange.getRank(), cellCount);
    ownCellCount = shares.getFirstItem(exchange.getRank() + 1, cellCount) - firstCell;
    writerRanks =
        IntStream.range(0, cellCount).map(cell -> shares.getRankOfItem(cell, cellCount)).toArray();
    positions =
        IntStream.range(0, cellCount)
            .map(cell -> cell - shares.getFirstItem(writerRanks[cell], cellCount))
            .toArray();
    positionField = Field.upTo(Arrays.stream(positions).max().orElseThrow());
    cellField = Field.upTo(cellCount - 1L);
  }

  /**
   * Collective: consumes the vertex ids of {@code input} and {@code homeEdges}, and returns the
   * builders of this worker's cells: consecutive ones, which are near each other.
   *
   * @param assignment has a negative cell for each hub and for each index without a vertex
   */
  static Deque<CellBuilder> routeGraph(
      Exchange exchange,
      InputGraph input,
      RecordStore homeEdges,
      HubTable hubs,
      CellAssignment assignment,
      SpillStore store) {
    return new CellRouter(exchange, input, hubs, assignment, store).routeAll(homeEdges);
  }

  private Deque<CellBuilder> routeAll(RecordStore homeEdges) {
    List<RecordStore> vertices = routeVertices();
    RecordFormat edgeFormat =
        homeEdges
            .getFormat()
            .withField(HOME, EdgeRecords.getReferenceField(input.handles().getHandleField(), hubs))
            .withField(CELL, positionField);
    List<RecordStore> edges = RecordStore.createStores(store, edgeFormat, ownCellCount);
    routeEdges(homeEdges, edgeFormat, edges);

    RecordStore copies = new RecordStore(store, homeEdges.getFormat().withField(CELL, cellField));
    copies.receiveRecords(
        exchange,
        sender -> {
          for (int position = 0; position < ownCellCount; position++) {
            exchange.checkAborted();
            sendCutEdges(firstCell + position, vertices.get(position), edges.get(position), sender);
          }
        });
    List<RecordStore> contacts = routeContacts(copies);
    routeEdges(copies, edgeFormat, edges);

    List<CellBuilder> builders =
        IntStream.range(0, ownCellCount)
            .mapToObj(
                position ->
                    new CellBuilder(
                        firstCell + position,
                        cellCount,
                        vertices.get(position),
                        edges.get(position),
                        store))
            .toList();
    RecordFormat ghostFormat =
        new RecordFormat(
            positionField,
            input.handles().getHandleField(),
            input.idField(),
            Field.upTo(VertexAddress.pack(cellCount, 0)));
    List<RecordStore> ghosts = RecordStore.createStores(store, ghostFormat, ownCellCount);
    RecordStore.shuffleToStores(
        exchange,
        ghostFormat,
        sender -> {
          for (int position = 0; position < ownCellCount; position++) {
            builders
                .get(position)
                .numberBoundary(
                    contacts.get(position),
                    (cell, handle, id, address) ->
                        sender.addRecord(writerRanks[cell], positions[cell], handle, id, address));
          }
        },
        0,
        ghosts);
    IntStream.range(0, ownCellCount)
        .forEach(position -> builders.get(position).setGhosts(ghosts.get(position)));
    return new ArrayDeque<>(builders);
  }

  /** Returns each own cell's records of a position, a handle and an id. */
  private List<RecordStore> routeVertices() {
    RecordFormat format =
        new RecordFormat(positionField, input.handles().getHandleField(), input.idField());
    List<RecordStore> vertices = RecordStore.createStores(store, format, ownCellCount);
    long[] ids = input.vertexIds().takeLongs();
    RecordStore.shuffleToStores(
        exchange,
        format,
        sender -> {
          int rank = exchange.getRank();
          for (int vertex = 0; vertex < ids.length; vertex++) {
            int cell = cellOfVertex[vertex];
            if (cell >= 0) {
              sender.addRecord(
                  writerRanks[cell], positions[cell], codec.pack(rank, vertex), ids[vertex]);
            }
          }
        },
        0,
        vertices);
    return vertices;
  }

  /** Moves {@code homeEdges} to their homes' cells, or by hash if the home is a hub. */
  private void routeEdges(RecordStore homeEdges, RecordFormat format, List<RecordStore> edges) {
    int[] ranks = new int[RecordFormat.BATCH_LENGTH];
    RecordStore.shuffleToStores(
        exchange,
        format,
        sender ->
            homeEdges.takeRecords(
                (columns, count) -> {
                  addressEdges(columns, count, ranks);
                  sender.sendBatch(columns, ranks, count);
                }),
        CELL,
        edges);
  }

  private void addressEdges(long[][] columns, int count, int[] ranks) {
    long[] homes = columns[HOME];
    long[] cells = columns[CELL];
    int rank = exchange.getRank();
    for (int row = 0; row < count; row++) {
      cells[row] =
          EdgeRecords.isHub(homes[row])
              ? Hashing.selectBucket(columns[EdgeRecords.EDGE_ID][row], cellCount)
              : cellOfVertex[(int) (homes[row] >>> 1)];
    }
    for (int row = 0; row < count; row++) {
      homes[row] =
          EdgeRecords.isHub(homes[row])
              ? homes[row]
              : 2 * codec.pack(rank, (int) (homes[row] >>> 1));
      ranks[row] = writerRanks[(int) cells[row]];
      cells[row] = positions[(int) cells[row]];
    }
  }

  /**
   * Sends a copy of each cut edge of {@code cell}, with the other end as its home, to that end's
   * owner.
   */
  private void sendCutEdges(
      int cell, RecordStore vertices, RecordStore edges, RecordSender sender) {
    long[] handles = vertices.readColumn(CellBuilder.HANDLE);
    HandleMap members = new HandleMap(handles.length, input.handles().getHandleField().max());
    members.putKeys(handles, 0);

    int[] ranks = new int[RecordFormat.BATCH_LENGTH];
    edges.readRecords(
        (columns, count) -> {
          long[] others = columns[OTHER];
          members.findValues(others, 2, count, ranks);
          int cutCount = 0;
          for (int row = 0; row < count; row++) {
            if (ranks[row] == HandleMap.ABSENT && !EdgeRecords.isHub(others[row] >>> 1)) {
              long handle = others[row] >>> 2;
              long other = columns[HOME][row] << 1 | (~others[row] & 1);
              for (long[] column : columns) {
                column[cutCount] = column[row];
              }
              columns[HOME][cutCount] = 2L * codec.getIndex(handle);
              others[cutCount] = other;
              columns[CELL][cutCount] = cell;
              ranks[cutCount++] = codec.getOwner(handle);
            }
          }
          sender.sendBatch(columns, ranks, cutCount);
        });
  }

  /**
   * Returns each own cell's records of a position, an own handle and a cell that it has an edge to.
   */
  private List<RecordStore> routeContacts(RecordStore copies) {
    RecordFormat format =
        new RecordFormat(positionField, input.handles().getHandleField(), cellField);
    List<RecordStore> contacts = RecordStore.createStores(store, format, ownCellCount);
    int rank = exchange.getRank();
    RecordStore.shuffleToStores(
        exchange,
        format,
        sender ->
            copies.readRecords(
                (columns, count) -> {
                  for (int row = 0; row < count; row++) {
                    int vertex = (int) (columns[HOME][row] >>> 1);
                    int cell = cellOfVertex[vertex];
                    int otherCell = (int) columns[CELL][row];
                    sender.addRecord(
                        writerRanks[cell], positions[cell], codec.pack(rank, vertex), otherCell);
                    sender.addRecord(
                        writerRanks[otherCell],
                        positions[otherCell],
                        columns[OTHER][row] >>> 2,
                        cell);
                  }
                }),
        0,
        contacts);
    return contacts;
  }
}
