package io.deltaspan.engine.deltastepping.single;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import java.util.BitSet;

/**
 * Sends one worker's improved ghosts to their owners.
 *
 * <p>An update over a long arc, such as a sea lane, is far ahead of the search, and would often be
 * the only content of its frame. It is therefore <em>deferred</em> until the search is near its
 * distance, or until a frame goes to that worker anyway (journal/plain-frames.md).
 *
 * <p>A record has the updates of one cell and source: cell index, source, then pairs of a positive
 * increment of the local index and the distance above the source's minimum, then 0; all are
 * varints. Of several words, only the first is a varint, and it is relative to the minimum only if
 * it is the priority.
 */
final class GhostUpdates {
  private final int[] rankOfCell;
  private final int rank;

  /** The ranks that get a frame in the running superstep. */
  private final BitSet destinations = new BitSet();

  GhostUpdates(int[] rankOfCell, int rank) {
    this.rankOfCell = rankOfCell;
    this.rank = rank;
  }

  void beginSuperstep() {
    destinations.clear();
    destinations.set(rank);
  }

  /** Returns whether the running superstep has sent a record to another worker. */
  boolean hasRemoteDestination() {
    return destinations.cardinality() > 1;
  }

  /**
   * Sends those of the state's unsent ghosts that are below {@code dueDistance} or whose owner gets
   * a frame anyway. Returns the smallest distance of all, sent or deferred.
   *
   * @param baseDistance the source's minimum, which the receiver knows
   */
  long sendUpdates(
      Exchange.Outbox outbox,
      CellLayout layout,
      CellDistances state,
      int source,
      long baseDistance,
      long dueDistance) {
    long[] addresses = layout.ghostAddresses();
    BitSet ghosts = state.unsentGhosts;
    int firstGhost = layout.getFirstGhost();
    long minimum = UNREACHABLE;
    ByteWriter record = null;
    int recordCell = -1;
    int previousIndex = -1;
    for (int ghost = -1; (ghost = ghosts.nextSetBit(ghost + 1)) >= 0; ) {
      long distance = state.getPriority(firstGhost + ghost);
      minimum = Math.min(minimum, distance);
      int cellIndex = VertexAddress.getCellIndex(addresses[ghost]);
      if (record == null || cellIndex != recordCell) {
        if (distance >= dueDistance && !destinations.get(rankOfCell[cellIndex])) {
          continue;
        }
        if (record != null) {
          record.putByte(0);
        }
        destinations.set(rankOfCell[cellIndex]);
        record = outbox.beginRecord(rankOfCell[cellIndex]).putVarLong(cellIndex).putVarLong(source);
        recordCell = cellIndex;
        previousIndex = -1;
      }
      int localIndex = VertexAddress.getLocalIndex(addresses[ghost]);
      int offset = (firstGhost + ghost) * state.wordCount;
      record
          .putVarLong((long) localIndex - previousIndex)
          .putVarLong(state.distances[offset] - selectBaseKey(state, baseDistance));
      for (int word = 1; word < state.wordCount; word++) {
        record.putLong(state.distances[offset + word]);
      }
      previousIndex = localIndex;
      ghosts.clear(ghost);
    }
    if (record != null) {
      record.putByte(0);
    }
    return minimum;
  }

  /** Reads the rest of a record, after its cell index and source, into that cell's state. */
  static void readUpdates(ByteReader record, CellDistances state, long baseDistance) {
    long[] distance = new long[state.wordCount];
    int localIndex = -1;
    for (int increment; (increment = record.getVarInt()) != 0; ) {
      localIndex += increment;
      distance[0] = selectBaseKey(state, baseDistance) + record.getVarLong();
      for (int word = 1; word < distance.length; word++) {
        distance[word] = record.getLong();
      }
      state.offerDistance(localIndex, distance, 0);
    }
  }

  private static long selectBaseKey(CellDistances state, long baseDistance) {
    return state.arithmetic.getPriorityLayout().equals(state.arithmetic) ? baseDistance : 0;
  }
}
