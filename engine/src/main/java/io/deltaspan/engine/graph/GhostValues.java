package io.deltaspan.engine.graph;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Copies one value per vertex from the owner's cell to the vertex's ghosts in other cells. */
public final class GhostValues {
  private GhostValues() {}

  /**
   * Collective: sets each ghost's element of {@code valuesByCell} to that of the vertex it stands
   * for. The maps have this worker's cell indexes as keys; the arrays are by local index. The
   * ghosts of a cell with a negative rank keep their values.
   */
  public static void fetchGhostValues(
      Exchange exchange,
      int[] rankOfCell,
      List<CellLayout> layouts,
      Map<Integer, long[]> valuesByCell) {
    List<Reply> replies = new ArrayList<>();
    exchange.exchangeRecords(
        outbox -> layouts.forEach(layout -> sendRequests(outbox, rankOfCell, layout)),
        (senderRank, records) -> {
          while (records.hasRemaining()) {
            long[] values = Objects.requireNonNull(valuesByCell.get(records.getVarInt()));
            replies.add(new Reply(senderRank, answerRequest(records, values)));
          }
        });
    exchange.exchangeRecords(
        outbox -> {
          for (Reply reply : replies) {
            outbox.beginRecord(reply.rank()).putBytes(reply.record(), 0, reply.record().length);
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            long[] values = Objects.requireNonNull(valuesByCell.get(records.getVarInt()));
            int firstGhost = records.getVarInt();
            long[] ghostValues = records.getPackedLongs();
            System.arraycopy(ghostValues, 0, values, firstGhost, ghostValues.length);
          }
        });
  }

  private record Reply(int rank, byte[] record) {}

  /** Sends per neighboring cell: its index, own index, first ghost, and the owned local indexes. */
  private static void sendRequests(Exchange.Outbox outbox, int[] rankOfCell, CellLayout layout) {
    long[] addresses = layout.ghostAddresses();
    int end = 0;
    while (end < addresses.length) {
      int start = end;
      int cellIndex = VertexAddress.getCellIndex(addresses[start]);
      while (end < addresses.length && VertexAddress.getCellIndex(addresses[end]) == cellIndex) {
        end++;
      }
      if (rankOfCell[cellIndex] < 0) {
        continue;
      }
      outbox
          .beginRecord(rankOfCell[cellIndex])
          .putVarLong(cellIndex)
          .putVarLong(layout.cellIndex())
          .putVarLong((long) layout.getFirstGhost() + start)
          .putPackedColumn(
              end - start, index -> VertexAddress.getLocalIndex(addresses[start + index]));
    }
  }

  private static byte[] answerRequest(ByteReader request, long[] values) {
    ByteWriter reply =
        new ByteWriter().putVarLong(request.getVarLong()).putVarLong(request.getVarLong());
    int[] localIndexes = request.getPackedInts();
    reply.putPackedColumn(localIndexes.length, index -> values[localIndexes[index]]);
    return reply.toByteArray();
  }
}
