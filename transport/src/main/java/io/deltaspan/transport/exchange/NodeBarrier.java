package io.deltaspan.transport.exchange;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.runtime.Exchange.Reducer;
import io.deltaspan.transport.exchange.GroupMessage.Kind;
import io.deltaspan.transport.exchange.GroupTopology.Subtree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One node's part of the barrier that ends a superstep.
 *
 * <p>A contribution is a reduction operand and the number of frames sent to each rank. Local
 * workers and child nodes each fill a slot; the thread that fills the last one merges them in a
 * fixed order and sends the sum to the parent. Roots send theirs to each other, and the totals
 * travel down again, each subtree receiving only the counts of its own ranks. A worker has finished
 * the superstep when it has handled as many frames as its count says, so frames need no end marker
 * and no acknowledgment, and a lost frame can never go unnoticed.
 *
 * <p>A member is at most one superstep ahead of another, so two rounds of slots suffice.
 */
final class NodeBarrier {
  /** {@code frameCounts} holds pairs of a destination rank and a count. */
  record Contribution(long[] operand, int[] frameCounts) {}

  /** The totals of one superstep; {@code frameCounts} is indexed by local thread. */
  record Release(long superstep, long[] reduction, int[] frameCounts) {}

  private final GroupTopology topology;
  private final Consumer<GroupMessage> sender;
  private final LongConsumer beforeRelease;
  private final Runnable releaseListener;
  private final Round[] rounds;
  private volatile Release release = new Release(-1, new long[0], new int[0]);

  NodeBarrier(
      GroupTopology topology,
      Consumer<GroupMessage> sender,
      LongConsumer beforeRelease,
      Runnable releaseListener) {
    this.beforeRelease = beforeRelease;
    this.topology = topology;
    this.sender = sender;
    this.releaseListener = releaseListener;
    rounds = new Round[] {new Round(topology), new Round(topology)};
  }

  Release getLatestRelease() {
    return release;
  }

  void addWorkerArrival(long superstep, int threadIndex, Contribution arrival, Reducer reducer) {
    if (threadIndex == 0) {
      getRound(superstep).reducer = reducer;
    }
    addToSubtree(superstep, threadIndex, arrival);
  }

  void handleArrival(GroupMessage message) {
    Contribution arrival = decodeContribution(message.openPayload());
    int childIndex = findIndex(topology.getChildren(), message.source());
    if (childIndex >= 0) {
      addToSubtree(message.superstep(), topology.getLocalThreadCount() + childIndex, arrival);
    } else {
      addToForest(message.superstep(), message.source(), arrival);
    }
  }

  void handleRelease(GroupMessage message) {
    publishTotals(message.superstep(), decodeContribution(message.openPayload()));
  }

  private void addToSubtree(long superstep, int slotIndex, Contribution arrival) {
    Round round = getRound(superstep);
    if (!round.subtree.fillSlot(slotIndex, arrival)) {
      return;
    }
    Contribution sum = round.subtree.mergeSlots(round.reducer);
    if (topology.getParent() >= 0) {
      sendContribution(Kind.ARRIVAL, superstep, topology.getParent(), sum);
      return;
    }
    for (Subtree tree : topology.getRoots()) {
      if (tree.root() != topology.getLocalMember()) {
        sendContribution(Kind.ARRIVAL, superstep, tree.root(), selectRanks(sum, tree));
      }
    }
    addToForest(superstep, topology.getLocalMember(), sum);
  }

  private void addToForest(long superstep, int root, Contribution arrival) {
    Round round = getRound(superstep);
    if (round.forest.fillSlot(findIndex(topology.getRoots(), root), arrival)) {
      publishTotals(superstep, round.forest.mergeSlots(round.reducer));
    }
  }

  private void publishTotals(long superstep, Contribution totals) {
    for (Subtree child : topology.getChildren()) {
      sendContribution(Kind.RELEASE, superstep, child.root(), selectRanks(totals, child));
    }
    beforeRelease.accept(superstep);
    int firstRank = topology.getFirstRank(topology.getLocalMember());
    int[] localCounts = new int[topology.getLocalThreadCount()];
    int[] pairs = totals.frameCounts();
    for (int index = 0; index < pairs.length; index += 2) {
      int threadIndex = pairs[index] - firstRank;
      if (threadIndex >= 0 && threadIndex < localCounts.length) {
        localCounts[threadIndex] = pairs[index + 1];
      }
    }
    release = new Release(superstep, totals.operand(), localCounts);
    releaseListener.run();
  }

  private Contribution selectRanks(Contribution contribution, Subtree subtree) {
    int firstRank = topology.getFirstRank(subtree.getStart());
    int endRank = topology.getFirstRank(subtree.getEnd());
    int[] pairs = contribution.frameCounts();
    IntArrayList selected = new IntArrayList();
    for (int index = 0; index < pairs.length; index += 2) {
      if (pairs[index] >= firstRank && pairs[index] < endRank) {
        selected.addElements(selected.size(), pairs, index, 2);
      }
    }
    return new Contribution(contribution.operand(), selected.toIntArray());
  }

  private void sendContribution(Kind kind, long superstep, int member, Contribution contribution) {
    byte[] payload =
        new ByteWriter()
            .putPackedLongs(contribution.operand())
            .putPackedInts(contribution.frameCounts())
            .toByteArray();
    sender.accept(new GroupMessage(kind, superstep, topology.getLocalMember(), member, payload));
  }

  private static Contribution decodeContribution(ByteReader input) {
    return new Contribution(input.getPackedLongs(), input.getPackedInts());
  }

  private static int findIndex(List<Subtree> subtrees, int root) {
    for (int index = 0; index < subtrees.size(); index++) {
      if (subtrees.get(index).root() == root) {
        return index;
      }
    }
    return -1;
  }

  private Round getRound(long superstep) {
    return rounds[(int) (superstep & 1)];
  }

  /** The atomic counters of its slots publish {@code reducer} to the merging thread. */
  private static final class Round {
    final Slots subtree;
    final Slots forest;
    Reducer reducer = Reducer.SUM;

    Round(GroupTopology topology) {
      int subtreeSlotCount = topology.getLocalThreadCount() + topology.getChildren().size();
      subtree = new Slots(subtreeSlotCount, topology.getWorkerCount());
      forest = new Slots(topology.getRoots().size(), topology.getWorkerCount());
    }
  }

  /** A fixed number of contributions that different threads provide. */
  private static final class Slots {
    private final Contribution[] contributions;
    private final AtomicInteger filledCount = new AtomicInteger();
    private final RankCounters frameCounts;

    Slots(int slotCount, int workerCount) {
      contributions = new Contribution[slotCount];
      frameCounts = new RankCounters(slotCount == 0 ? 0 : workerCount);
    }

    /** Returns whether this was the last empty slot. */
    boolean fillSlot(int slotIndex, Contribution contribution) {
      contributions[slotIndex] = contribution;
      return filledCount.incrementAndGet() == contributions.length;
    }

    /** Merges and empties the slots. */
    Contribution mergeSlots(Reducer reducer) {
      long[] reduction = contributions[0].operand();
      for (int slotIndex = 0; slotIndex < contributions.length; slotIndex++) {
        if (slotIndex > 0) {
          reduction = reducer.merge(reduction, contributions[slotIndex].operand());
        }
        int[] pairs = contributions[slotIndex].frameCounts();
        for (int index = 0; index < pairs.length; index += 2) {
          frameCounts.addCount(pairs[index], pairs[index + 1]);
        }
      }
      Arrays.fill(contributions, null);
      filledCount.set(0);
      return new Contribution(reduction, frameCounts.drainPairs());
    }
  }
}
