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

/**
 * Checks the forest claims that no single cell can decide: the claimed edges are acyclic, and they
 * connect the ends of every other edge by lighter edges.
 *
 * <p>Only claimed edges drive the contraction. In each round every group of vertices learns the
 * lightest claimed edge that leaves it, and merges along that edge if its own coin shows tails and
 * its neighbor's heads. The forest path of an unclaimed edge that leaves a group has an edge at
 * least as heavy as that one, so the unclaimed edge must be heavier still. See King, "A simpler
 * minimum spanning tree verification algorithm" (1997).
 */
final class CrossCellCheck {
  /** A claimed edge that leaves a group. */
  private record Exit(long neighborGroup, long weight, long edgeId) {
    boolean isLighterThan(long otherWeight, long otherEdgeId) {
      return weight != otherWeight ? weight < otherWeight : edgeId < otherEdgeId;
    }

    static Exit selectLighter(Exit first, Exit second) {
      return first.isLighterThan(second.weight, second.edgeId) ? first : second;
    }
  }

  /** Heavier than every edge. */
  private static final Exit NO_EXIT = new Exit(-1, Long.MAX_VALUE, Long.MAX_VALUE);

  private final Exchange exchange;
  private final ViolationLog claimedViolations;
  private final ViolationLog unclaimedViolations;

  private Long2IntOpenHashMap groupIndexes = new Long2IntOpenHashMap();
  private LongArrayList groups = new LongArrayList();

  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList targets = new IntArrayList();
  private final LongArrayList weights = new LongArrayList();
  private final LongArrayList edgeIds = new LongArrayList();
  private final BitSet claimed = new BitSet();
  private int edgeCount;

  CrossCellCheck(
      Exchange exchange, ViolationLog claimedViolations, ViolationLog unclaimedViolations) {
    this.exchange = exchange;
    this.claimedViolations = claimedViolations;
    this.unclaimedViolations = unclaimedViolations;
  }

  void addEdge(long sourceGroup, long targetGroup, long weight, long edgeId, boolean isClaimed) {
    sources.add(addGroup(sourceGroup));
    targets.add(addGroup(targetGroup));
    weights.add(weight);
    edgeIds.add(edgeId);
    claimed.set(edgeCount++, isClaimed);
  }

  private int addGroup(long group) {
    int index = groupIndexes.computeIfAbsent(group, _ -> groups.size());
    if (index == groups.size()) {
      groups.add(group);
    }
    return index;
  }

  /** Collective: contracts until every edge is certified or reported. */
  void checkEdges() {
    for (int round = 0;
        exchange.allReduce(new long[] {edgeCount}, Exchange.Reducer.SUM)[0] > 0;
        round++) {
      contractGroups(findLightestExits(), round);
    }
  }

  private Exit[] findLightestExits() {
    Exit[] exits = new Exit[groups.size()];
    Arrays.fill(exits, NO_EXIT);
    for (int edge = claimed.nextSetBit(0); edge >= 0; edge = claimed.nextSetBit(edge + 1)) {
      offerExit(exits, sources.getInt(edge), targets.getInt(edge), edge);
      offerExit(exits, targets.getInt(edge), sources.getInt(edge), edge);
    }
    Long2ObjectOpenHashMap<Exit> ownedExits = new Long2ObjectOpenHashMap<>();
    LongArrayList requestedGroups = new LongArrayList();
    IntArrayList requesterRanks = new IntArrayList();
    exchange.exchangeRecords(
        outbox -> {
          for (int index = 0; index < exits.length; index++) {
            long group = groups.getLong(index);
            int ownerRank = Hashing.selectBucket(group, exchange.getWorkerCount());
            writeExit(outbox.beginRecord(ownerRank).putLong(group), exits[index]);
          }
        },
        (senderRank, records) -> {
          while (records.hasRemaining()) {
            long group = records.getLong();
            ownedExits.merge(group, readExit(records), Exit::selectLighter);
            requestedGroups.add(group);
            requesterRanks.add(senderRank);
          }
        });
    exchange.exchangeRecords(
        outbox -> {
          for (int request = 0; request < requesterRanks.size(); request++) {
            long group = requestedGroups.getLong(request);
            ByteWriter record = outbox.beginRecord(requesterRanks.getInt(request)).putLong(group);
            writeExit(record, ownedExits.getOrDefault(group, NO_EXIT));
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            exits[groupIndexes.get(records.getLong())] = readExit(records);
          }
        });
    return exits;
  }

  private void offerExit(Exit[] exits, int group, int neighbor, int edge) {
    Exit exit = new Exit(groups.getLong(neighbor), weights.getLong(edge), edgeIds.getLong(edge));
    exits[group] = Exit.selectLighter(exits[group], exit);
  }

  private static void writeExit(ByteWriter record, Exit exit) {
    record.putLong(exit.neighborGroup()).putLong(exit.weight()).putLong(exit.edgeId());
  }

  private static Exit readExit(ByteReader records) {
    return new Exit(records.getLong(), records.getLong(), records.getLong());
  }

  private void contractGroups(Exit[] exits, int round) {
    long[] mergedGroups = groups.toLongArray();
    for (int index = 0; index < exits.length; index++) {
      long neighbor = exits[index].neighborGroup();
      if (neighbor >= 0 && !showsHeads(mergedGroups[index], round) && showsHeads(neighbor, round)) {
        mergedGroups[index] = neighbor;
      }
    }
    groups = new LongArrayList();
    groupIndexes = new Long2IntOpenHashMap(exits.length / 2);
    int keptCount = 0;
    for (int edge = 0; edge < edgeCount; edge++) {
      int source = sources.getInt(edge);
      int target = targets.getInt(edge);
      boolean isLoop = mergedGroups[source] == mergedGroups[target];
      boolean passed =
          claimed.get(edge)
              ? !isLoop || checkClaimedLoop(edge, exits[source], exits[target])
              : checkUnclaimedEdge(edge, exits[source]) && checkUnclaimedEdge(edge, exits[target]);
      if (passed && !isLoop) {
        sources.set(keptCount, addGroup(mergedGroups[source]));
        targets.set(keptCount, addGroup(mergedGroups[target]));
        weights.set(keptCount, weights.getLong(edge));
        edgeIds.set(keptCount, edgeIds.getLong(edge));
        claimed.set(keptCount++, claimed.get(edge));
      }
    }
    claimed.clear(keptCount, edgeCount);
    edgeCount = keptCount;
  }

  private static boolean showsHeads(long group, int round) {
    return Hashing.mixBits(Hashing.mixBits(group) + round) < 0;
  }

  /**
   * The ends of a claimed edge may only merge along that edge. If it is the exit of one end and the
   * other end merged, the other end's exit joins the same two groups and is therefore the same
   * edge.
   */
  private boolean checkClaimedLoop(int edge, Exit sourceExit, Exit targetExit) {
    long edgeId = edgeIds.getLong(edge);
    boolean isExit = sourceExit.edgeId() == edgeId || targetExit.edgeId() == edgeId;
    if (!isExit) {
      claimedViolations.addViolation(() -> "forest edge " + edgeId + " closes a cycle");
    }
    return isExit;
  }

  private boolean checkUnclaimedEdge(int edge, Exit exit) {
    long edgeId = edgeIds.getLong(edge);
    boolean isHeavier = exit.isLighterThan(weights.getLong(edge), edgeId);
    if (!isHeavier) {
      unclaimedViolations.addViolation(() -> ForestVerifier.describeMissingEdge(edgeId));
    }
    return isHeavier;
  }
}
