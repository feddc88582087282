package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.common.LittleEndian.LONG;
import static io.deltaspan.engine.deltastepping.multisource.RowNumbering.TILE_LENGTH;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.multisource.rows.LanePacker;
import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/**
 * Sends the scanned rows that have arcs to other workers, which relax those arcs. A row goes to
 * each worker once, after its tile's scans.
 *
 * <p>A record is the block's position in the window as a byte, a bit per lane, the distances of the
 * changed lanes, and a varint count of arcs. Each arc is a target row of 4 bytes and a weight.
 * Distances and weights are in the lane type. With potentials, a {@link LanePacker} packs the
 * distances.
 */
final class RowUpdates {
  static final int MAX_WINDOW_SIZE = 1 << Byte.SIZE;

  private final MultiSourceGraph graph;
  private final RelaxationList list;
  private final RowFormat format;
  private final int wordCount;
  private final int maskBytes;
  private final int wordBytes;
  private final int distanceBytes;
  private final long saturation;

  /** The unsent rows of the current tile; and by offset in it, their lanes and priorities. */
  private final int[] unsentRows = new int[TILE_LENGTH];

  private final long[] unsentLanes = new long[TILE_LENGTH];
  private final long[] unsentPriorities = new long[TILE_LENGTH];
  private int unsentCount;
  private final byte[] packedLanes;
  private final byte[] narrowedLanes;

  /** Not {@link #packedLanes}, since sending under back pressure receives. */
  private final byte[] widenedLanes;

  private final LanePacker packer;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** A padded copy of the frame that is being received. */
  private byte[] frame = new byte[0];

  RowUpdates(MultiSourceGraph graph, RowFormat format, long ceiling, RelaxationList list) {
    this.graph = graph;
    this.format = format;
    this.list = list;
    wordCount = format.layout().getWordCount();
    maskBytes = Math.ceilDiv(format.laneCount(), Byte.SIZE);
    wordBytes = format.laneBits() / Byte.SIZE;
    distanceBytes = format.countDistanceBytes();
    saturation = format.getSaturation();
    packedLanes = new byte[format.countRowBytes() + RowStore.PACKING_SLACK_BYTES];
    narrowedLanes = new byte[packedLanes.length];
    widenedLanes = new byte[packedLanes.length];
    packer = new LanePacker(format.laneBits(), ceiling);
  }

  void addRow(int row, long lanes, long priority) {
    int offset = row % TILE_LENGTH;
    if (unsentLanes[offset] == 0) {
      unsentRows[unsentCount++] = row;
      unsentPriorities[offset] = priority;
    }
    unsentLanes[offset] |= lanes;
    unsentPriorities[offset] = Math.min(unsentPriorities[offset], priority);
  }

  /**
   * Sends the added rows. {@link #list} must be empty, since sending under back pressure receives.
   */
  void sendRows(Exchange.Outbox outbox, MultiSourceBlock block, int position) {
    RowArcs arcs = graph.cutArcs;
    long sum = block.store.prefetchRows(unsentRows, 0, unsentCount);
    for (int index = 0; index < unsentCount; index++) {
      int arc = arcs.starts[unsentRows[index]];
      sum += arcs.arcs[arc] + arcs.ranks[arc];
    }
    prefetchSink += sum;

    for (int index = 0; index < unsentCount; index++) {
      int row = unsentRows[index];
      int offset = row % TILE_LENGTH;
      long priority = unsentPriorities[offset];
      block.sentMinimum = Math.min(block.sentMinimum, priority);
      long weightLimit =
          graph.hasPotentials() ? block.findWeightLimit(row, priority) : Long.MAX_VALUE;
      sendRow(outbox, block, position, arcs, row, unsentLanes[offset], weightLimit);
      unsentLanes[offset] = 0;
    }
    unsentCount = 0;
  }

  /**
   * Sends {@code lanes} of {@code row} with those of its {@code arcs} below {@code weightLimit}.
   */
  void sendRow(
      Exchange.Outbox outbox,
      MultiSourceBlock block,
      int position,
      RowArcs arcs,
      int row,
      long lanes,
      long weightLimit) {
    block.store.packLanes(row, lanes, packedLanes, 0);
    int length =
        graph.hasPotentials()
            ? packer.packLanes(packedLanes, Long.bitCount(lanes), narrowedLanes)
            : Long.bitCount(lanes) * distanceBytes;
    for (int from = arcs.starts[row], to = from, end = arcs.starts[row + 1];
        from < end;
        from = to) {
      int rank = arcs.ranks[from];
      while (to < end && arcs.ranks[to] == rank) {
        to++;
      }
      int lightEnd = arcs.findHeavyArc(from, to, weightLimit);
      if (lightEnd > from) {
        ByteWriter output =
            outbox.beginRecord(rank).putByte(position).putLowBytes(lanes, maskBytes);
        output
            .putBytes(graph.hasPotentials() ? narrowedLanes : packedLanes, 0, length)
            .putVarLong(lightEnd - from);
        for (int arc = from; arc < lightEnd; arc++) {
          output.putInt((int) arcs.arcs[arc]);
          output.putLowBytes(Math.min(arcs.getWeightWord(arc, 0), saturation), wordBytes);
          for (int word = 1; word < wordCount; word++) {
            output.putLong(arcs.getWeightWord(arc, word));
          }
        }
      }
    }
  }

  /**
   * Unpacks each record of a frame to a scratch row of its block, and relaxes its arcs from there.
   */
  void receiveRows(MultiSourceBlock[] blocks, ByteReader records) {
    int length = records.getRemaining();
    frame = ByteArrays.grow(frame, length + RowStore.PACKING_SLACK_BYTES, 0);
    records.getBytes(frame, length);
    for (int offset = 0; offset < length; ) {
      byte position = frame[offset];
      MultiSourceBlock block = blocks[Byte.toUnsignedInt(position)];
      long listedLanes = 0;
      for (int row = graph.rowCount;
          row < graph.rowCount + MultiSourceBlock.SCRATCH_ROW_COUNT
              && offset < length
              && frame[offset] == position;
          row++) {
        long lanes = (long) LONG.get(frame, offset + 1) & -1L >>> -format.laneCount();
        offset += 1 + maskBytes;

        if (graph.hasPotentials()) {
          offset += packer.unpackLanes(frame, offset, Long.bitCount(lanes), widenedLanes);
          block.store.unpackLanes(row, lanes, widenedLanes, 0);
        } else {
          block.store.unpackLanes(row, lanes, frame, offset);
          offset += Long.bitCount(lanes) * distanceBytes;
        }
        listedLanes |= lanes;
        offset = readArcs(block, row, offset, listedLanes);
      }
      block.relaxArcs(list, listedLanes);
    }
  }

  /** Lists the arcs of a record from {@code start} on, and returns the record's end. */
  private int readArcs(MultiSourceBlock block, int row, int start, long listedLanes) {
    int offset = start;
    int count = frame[offset] & 0x7f;
    for (int shift = 7; frame[offset++] < 0; shift += 7) {
      count |= (frame[offset] & 0x7f) << shift;
    }
    for (; count > 0; count--, offset += Integer.BYTES + distanceBytes) {
      if (list.size == RelaxationList.CAPACITY) {
        block.relaxArcs(list, listedLanes);
      }
      int index = list.size++;
      for (int word = 0; word < wordCount; word++) {
        list.words[index * wordCount + word] =
            (long) LONG.get(frame, offset + Integer.BYTES + word * Long.BYTES)
                & -1L >>> -format.laneBits();
      }
      list.tails[index] = row;
      list.arcs[index] =
          RelaxationList.packArc(
              (int) (long) LONG.get(frame, offset), list.words[index * wordCount]);
    }
    return offset;
  }
}
