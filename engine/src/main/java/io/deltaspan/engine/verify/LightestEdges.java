package io.deltaspan.engine.verify;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** For each group of a {@link GroupTable}, the lightest claimed edge that leaves it. */
final class LightestEdges {
  /** The edge id of a group that no claimed edge leaves; every long is a valid vertex id. */
  private static final long NO_EDGE = -1;

  private static final int NEIGHBOR = 0;
  private static final int WEIGHT = 1;
  private static final int EDGE_ID = 2;
  private static final int ROW_LENGTH = 3;

  /** The requests that an owner has received, kept until it replies. */
  private static final class Requests {
    private final IntArrayList triples = new IntArrayList();

    void addRequest(int senderRank, int ownedIndex, int senderIndex) {
      triples.add(senderRank);
      triples.add(ownedIndex);
      triples.add(senderIndex);
    }

    /**
     * Collective: {@code writer} gets the owner's index of a group, {@code reader} the sender's.
     */
    void sendReplies(
        Exchange exchange, ObjIntConsumer<ByteWriter> writer, ObjIntConsumer<ByteReader> reader) {
      exchange.exchangeRecords(
          outbox -> {
            for (int offset = 0; offset < triples.size(); offset += 3) {
              ByteWriter record = outbox.beginRecord(triples.getInt(offset));
              writer.accept(record.putInt(triples.getInt(offset + 2)), triples.getInt(offset + 1));
            }
          },
          (_, records) -> {
            while (records.hasRemaining()) {
              reader.accept(records, records.getInt());
            }
          });
    }
  }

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
    return hasEdge(group) && (ownWeight != weight ? ownWeight < weight : getEdgeId(group) < edgeId);
  }

  boolean hasEdge(int group) {
    return getEdgeId(group) != NO_EDGE;
  }

  long getNeighbor(int group) {
    return rows[group * ROW_LENGTH + NEIGHBOR];
  }

  long getEdgeId(int group) {
    return rows[group * ROW_LENGTH + EDGE_ID];
  }

  /**
   * Collective: lowers each edge to the lightest that any worker has for that group, and replaces
   * each neighbor by the root of the tree that those edges form.
   */
  void reduceAcrossWorkers(Exchange exchange, GroupTable groups) {
    GroupTable ownedGroups = new GroupTable(groups.getSize() / 2);
    LightestEdges owned = new LightestEdges(groups.getSize() / 2);
    Requests requests = new Requests();
    exchange.exchangeRecords(
        outbox -> {
          for (int group = 0; group < groups.getSize(); group++) {
            ByteWriter record = outbox.beginRecord(groups.getOwnerRank(group, exchange));
            writeEdge(record.putLong(groups.getName(group)).putInt(group), group);
          }
        },
        (senderRank, records) -> {
          while (records.hasRemaining()) {
            int group = ownedGroups.addGroup(records.getLong());
            requests.addRequest(senderRank, group, records.getInt());
            owned.reserveRows(group + 1);
            owned.readEdge(records, group);
          }
        });
    owned.jumpToRoots(exchange, ownedGroups);
    requests.sendReplies(exchange, owned::writeEdge, this::readEdge);
  }

  /**
   * Collective, on the owners: pointer jumping. The only cycles are pairs of groups with the same
   * edge, whose root is the lower name.
   */
  private void jumpToRoots(Exchange exchange, GroupTable ownedGroups) {
    int[] pending = IntStream.range(0, ownedGroups.getSize()).filter(this::hasEdge).toArray();
    int[] queries = new int[pending.length];
    for (int pendingCount = pending.length; Reductions.sumValue(exchange, pendingCount) > 0; ) {
      GroupTable parents = new GroupTable(pendingCount / 2);
      for (int index = 0; index < pendingCount; index++) {
        queries[index] = parents.addGroup(getNeighbor(pending[index]));
      }
      long[] grandparents = fetchNeighbors(exchange, ownedGroups, parents);
      int changedCount = 0;
      for (int index = 0; index < pendingCount; index++) {
        int group = pending[index];
        long name = ownedGroups.getName(group);
        long grandparent = grandparents[queries[index]];
        long ancestor = grandparent == name ? Math.min(name, getNeighbor(group)) : grandparent;
        if (ancestor != getNeighbor(group)) {
          rows[group * ROW_LENGTH + NEIGHBOR] = ancestor;
          pending[changedCount++] = group;
        }
      }
      pendingCount = changedCount;
    }
  }

  /** Collective: returns the neighbor that its owner has for each of {@code queries}. */
  private long[] fetchNeighbors(Exchange exchange, GroupTable ownedGroups, GroupTable queries) {
    Requests requests = new Requests();
    exchange.exchangeRecords(
        outbox -> {
          for (int query = 0; query < queries.getSize(); query++) {
            outbox
                .beginRecord(queries.getOwnerRank(query, exchange))
                .putLong(queries.getName(query))
                .putInt(query);
          }
        },
        (senderRank, records) -> {
          while (records.hasRemaining()) {
            requests.addRequest(
                senderRank, ownedGroups.findIndex(records.getLong()), records.getInt());
          }
        });
    long[] neighbors = new long[queries.getSize()];
    requests.sendReplies(
        exchange,
        (record, group) -> record.putLong(getNeighbor(group)),
        (records, query) -> neighbors[query] = records.getLong());
    return neighbors;
  }

  private void reserveRows(int groupCount) {
    int oldLength = rows.length;
    if (groupCount > oldLength / ROW_LENGTH) {
      int rowCount = Math.max(groupCount, 2 * (oldLength / ROW_LENGTH));
      rows = Arrays.copyOf(rows, Math.multiplyExact(rowCount, ROW_LENGTH));
      for (int offset = oldLength; offset < rows.length; offset += ROW_LENGTH) {
        rows[offset + EDGE_ID] = NO_EDGE;
      }
    }
  }

  private void writeEdge(ByteWriter record, int group) {
    record.putLong(getEdgeId(group));
    if (hasEdge(group)) {
      record.putLong(getNeighbor(group)).putLong(rows[group * ROW_LENGTH + WEIGHT]);
    }
  }

  private void readEdge(ByteReader records, int group) {
    long edgeId = records.getLong();
    if (edgeId != NO_EDGE) {
      offerEdge(group, records.getLong(), records.getLong(), edgeId);
    }
  }
}
