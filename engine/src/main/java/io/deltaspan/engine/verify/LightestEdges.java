package io.deltaspan.engine.verify;


import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Hashing;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** For each group of a {@link GroupTable}, the lightest claimed edge that leaves it. */
final class LightestEdges {
  /** The neighbor of a group that no claimed edge leaves. Its edge is heavier than all others. */
  static final long NO_NEIGHBOR = -1;

  private static final int NEIGHBOR = 0;
  private static final int WEIGHT = 1;
  private static final int EDGE_ID = 2;
  private static final int ROW_LENGTH = 3;

  private long[] rows = new long[0];

  LightestEdges(int groupCount) {
    reserveRows(groupCount);
  }

  /** Keeps the lighter of the given edge and the group's present one. */
  void offerEdge(int group, long neighbor, long weight, long edgeId) {
    if (!isLighterThan(group, weight, edgeId)) {
      rows[group * ROW_LENGTH + NEIGHBOR] = neighbor;
      rows[group * ROW_LENGTH + WEIGHT] = weight;
      rows[group * ROW_LENGTH + EDGE_ID] = edgeId;
    }
  }

  boolean isLighterThan(int group, long weight, long edgeId) {
    long ownWeight = rows[group * ROW_LENGTH + WEIGHT];
    return ownWeight != weight ? ownWeight < weight : getEdgeId(group) < edgeId;
  }

  long getNeighbor(int group) {
    return rows[group * ROW_LENGTH + NEIGHBOR];
  }

  long getEdgeId(int group) {
    return rows[group * ROW_LENGTH + EDGE_ID];
  }

  /** Collective: lowers each edge to the lightest that any worker has for that group. */
  void reduceAcrossWorkers(Exchange exchange, GroupTable groups) {
    GroupTable ownedGroups = new GroupTable(groups.getSize() / 2);
    LightestEdges owned = new LightestEdges(groups.getSize() / 2);
    // Triples of the sender's rank, the sender's index and the owner's index of a group.
    IntArrayList requests = new IntArrayList(3 * groups.getSize());
    exchange.exchangeRecords(
        outbox -> {
          for (int group = 0; group < groups.getSize(); group++) {
            long name = groups.getName(group);
            int ownerRank = Hashing.selectBucket(name, exchange.getWorkerCount());
            writeEdge(outbox.beginRecord(ownerRank).putLong(name).putInt(group), group);
          }
        },
        (senderRank, records) -> {
          while (records.hasRemaining()) {
            int group = ownedGroups.addGroup(records.getLong());
            requests.add(senderRank);
            requests.add(records.getInt());
            requests.add(group);
            owned.reserveRows(group + 1);
            owned.readEdge(records, group);
          }
        });
    exchange.exchangeRecords(
        outbox -> {
          for (int offset = 0; offset < requests.size(); offset += 3) {
            owned.writeEdge(
                outbox.beginRecord(requests.getInt(offset)).putInt(requests.getInt(offset + 1)),
                requests.getInt(offset + 2));
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            readEdge(records, records.getInt());
          }
        });
  }

  private void reserveRows(int groupCount) {
    int oldLength = rows.length;
    if (groupCount > oldLength / ROW_LENGTH) {
      int rowCount = Math.max(groupCount, 2 * (oldLength / ROW_LENGTH));
      rows = Arrays.copyOf(rows, Math.multiplyExact(rowCount, ROW_LENGTH));
      for (int offset = oldLength; offset < rows.length; offset += ROW_LENGTH) {
        rows[offset + NEIGHBOR] = NO_NEIGHBOR;
        rows[offset + WEIGHT] = Long.MAX_VALUE;
      }
    }
  }

  private void writeEdge(ByteWriter record, int group) {
    record.putLong(getNeighbor(group));
    if (getNeighbor(group) != NO_NEIGHBOR) {
      record.putLong(rows[group * ROW_LENGTH + WEIGHT]).putLong(getEdgeId(group));
    }
  }

  private void readEdge(ByteReader records, int group) {
    long neighbor = records.getLong();
    if (neighbor != NO_NEIGHBOR) {
      offerEdge(group, neighbor, records.getLong(), records.getLong());
    }
  }
}
