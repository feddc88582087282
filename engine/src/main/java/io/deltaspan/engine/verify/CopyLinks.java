package io.deltaspan.engine.verify;

import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** Connects the ghosts and mirrors in one worker's cells with the owned vertices that they copy. */
final class CopyLinks {
  /** One cell's side of the vertices that a pair of cells shares, in an order both agree on. */
  private record Link(int peerRank, int cellSlot, int[] localIndexes) {}

  private final Exchange exchange;

  /** Both are keyed by {@link #packCellPair}. */
  private final Long2ObjectOpenHashMap<Link> copies = new Long2ObjectOpenHashMap<>();

  private final Long2ObjectOpenHashMap<Link> originals = new Long2ObjectOpenHashMap<>();

  /** Collective. {@code layouts} describes this worker's cells, by ascending cell index. */
  CopyLinks(Exchange exchange, int[] rankOfCell, List<CellLayout> layouts) {
    this.exchange = exchange;
    int[] cellIndexes = layouts.stream().mapToInt(CellLayout::cellIndex).toArray();
    exchange.exchangeRecords(
        outbox -> {
          for (int slot = 0; slot < cellIndexes.length; slot++) {
            announceCopies(outbox, rankOfCell, layouts.get(slot), slot);
          }
        },
        (senderRank, records) -> {
          while (records.hasRemaining()) {
            long cellPair = records.getLong();
            int slot = Arrays.binarySearch(cellIndexes, (int) (cellPair >>> 32));
            int firstHub = layouts.get(slot).firstHub();
            int[] indexes = records.getPackedInts();
            Arrays.setAll(
                indexes, copy -> indexes[copy] < 0 ? firstHub + ~indexes[copy] : indexes[copy]);
            originals.put(cellPair, new Link(senderRank, slot, indexes));
          }
        });
  }

  private static long packCellPair(int ownerCell, int copyingCell) {
    return (long) ownerCell << 32 | copyingCell;
  }

  /** Names a ghost by its local index at its owner, and a mirror by ~(index among owned hubs). */
  private void announceCopies(
      Exchange.Outbox outbox, int[] rankOfCell, CellLayout layout, int slot) {
    Int2ObjectOpenHashMap<IntArrayList> pairsByOwner = new Int2ObjectOpenHashMap<>();
    for (int copy = layout.ownedCount(); copy < layout.getLocalCount(); copy++) {
      int ownerCell;
      int original;
      if (copy < layout.getFirstGhost()) {
        int hubIndex = layout.hubIndexes()[copy - layout.firstHub()];
        ownerCell = hubIndex % rankOfCell.length;
        original = ~(hubIndex / rankOfCell.length);
      } else {
        long address = layout.ghostAddresses()[copy - layout.getFirstGhost()];
        ownerCell = VertexAddress.getCellIndex(address);
        original = VertexAddress.getLocalIndex(address);
      }
      IntArrayList pairs = pairsByOwner.computeIfAbsent(ownerCell, _ -> new IntArrayList());
      pairs.add(copy);
      pairs.add(original);
    }
    for (int ownerCell : pairsByOwner.keySet().toIntArray()) {
      IntArrayList pairs = pairsByOwner.get(ownerCell);
      int[] indexes = new int[pairs.size() / 2];
      Arrays.setAll(indexes, copy -> pairs.getInt(2 * copy));
      long cellPair = packCellPair(ownerCell, layout.cellIndex());
      copies.put(cellPair, new Link(rankOfCell[ownerCell], slot, indexes));
      outbox
          .beginRecord(rankOfCell[ownerCell])
          .putLong(cellPair)
          .putPackedColumn(indexes.length, copy -> pairs.getInt(2 * copy + 1));
    }
  }

  /**
   * Collective: ORs each owned vertex's values into its copies. {@code values} is indexed by cell
   * slot, column and local index, and has {@code wordCount} words per value.
   */
  void mergeIntoCopies(long[][][] values, int wordCount) {
    transferValues(originals, copies, values, wordCount, (left, right) -> left | right);
  }

  /** Collective: ORs each copy's values into the owned vertex. */
  void mergeIntoOriginals(long[][][] values) {
    transferValues(copies, originals, values, 1, (left, right) -> left | right);
  }

  /** Collective: gives a vertex and all its copies the largest of their values. */
  void spreadMaxima(long[][][] values) {
    transferValues(copies, originals, values, 1, Math::max);
    transferValues(originals, copies, values, 1, Math::max);
  }

  private void transferValues(
      Long2ObjectOpenHashMap<Link> senders,
      Long2ObjectOpenHashMap<Link> receivers,
      long[][][] values,
      int wordCount,
      LongBinaryOperator merger) {
    exchange.exchangeRecords(
        outbox -> {
          for (long cellPair : senders.keySet().toLongArray()) {
            Link link = senders.get(cellPair);
            int[] indexes = link.localIndexes();
            for (int column = 0; column < values[link.cellSlot()].length; column++) {
              long[] sent = values[link.cellSlot()][column];
              outbox
                  .beginRecord(link.peerRank())
                  .putLong(cellPair)
                  .putByte(column)
                  .putPackedColumn(
                      indexes.length * wordCount,
                      word -> sent[locateWord(indexes, word, wordCount)]);
            }
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            Link link = receivers.get(records.getLong());
            long[] merged = values[link.cellSlot()][records.getByte()];
            long[] received = records.getPackedLongs();
            for (int word = 0; word < received.length; word++) {
              int index = locateWord(link.localIndexes(), word, wordCount);
              merged[index] = merger.applyAsLong(merged[index], received[word]);
            }
          }
        });
  }

  private static int locateWord(int[] localIndexes, int word, int wordCount) {
    return localIndexes[word / wordCount] * wordCount + word % wordCount;
  }
}
