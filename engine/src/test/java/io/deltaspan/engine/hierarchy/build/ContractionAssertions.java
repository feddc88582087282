package io.deltaspan.engine.hierarchy.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Compares a contraction with Bellman-Ford on BigInteger sums. */
public final class ContractionAssertions {
  private record Arc(int source, int target, BigInteger weight) {}

  private ContractionAssertions() {}

  /** The upward search, the search of the core and the sweep must give the cell's distances. */
  public static void assertPreservesDistances(
      CoreCell cell, boolean directed, ContractedCell contracted, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Arc> original = listArcs(cell.sources(), cell.targets(), cell.weights(), directed);
    List<Arc> core =
        listArcs(
            contracted.coreSources(), contracted.coreTargets(), contracted.coreWeights(), directed);
    List<Arc> upward = listArcs(contracted, contracted.outArcs());
    List<Arc> downward =
        listArcs(contracted, contracted.inArcs()).reversed().stream()
            .map(
                arc ->
                    new Arc(/* source= */ arc.target(), /* target= */ arc.source(), arc.weight()))
            .toList();
    for (int source : random.ints(6, 0, cell.layout().ownedCount()).toArray()) {
      assertThat(computeDistances(source, List.of(upward, core, downward)))
          .as("seed %d, source %d", seed, source)
          .isEqualTo(computeDistances(source, List.of(original)));
    }
  }

  /** Follows the slots of {@code program}, and checks that no block overwrites one that it uses. */
  public static ContractedCell decompileProgram(SweepProgram program, CoreCell core) {
    int positionCount = program.getPositionCount();
    int coreCount = program.ownedCoreCount();
    int[] vertexOfSlot = new int[Math.max(program.slotCount(), core.layout().getLocalCount())];
    Arrays.setAll(
        vertexOfSlot,
        slot -> slot < coreCount ? program.localIndexes()[slot] : slot - coreCount + positionCount);
    int[] coreSources = Arrays.stream(core.sources()).map(slot -> vertexOfSlot[slot]).toArray();
    int[] coreTargets = Arrays.stream(core.targets()).map(slot -> vertexOfSlot[slot]).toArray();
    return new ContractedCell(
        IntStream.range(0, positionCount - coreCount)
            .map(rank -> program.localIndexes()[positionCount - 1 - rank])
            .toArray(),
        decompileArcs(program, program.inArcs(), vertexOfSlot.clone()),
        decompileArcs(program, program.outArcs(), vertexOfSlot.clone()),
        coreSources,
        coreTargets,
        core.weights(),
        core.wordCount());
  }

  private static Arcs decompileArcs(SweepProgram program, SweepArcs arcs, int[] vertexOfSlot) {
    int arcCount = arcs.getArcCount();
    int[] starts = new int[program.getPositionCount() - program.ownedCoreCount() + 1];
    Arcs reversed = new Arcs(starts, new int[arcCount], new long[arcCount * arcs.wordCount]);
    int[] lastBlocks = new int[program.slotCount()];
    for (int position = program.ownedCoreCount();
        position < program.getPositionCount();
        position++) {
      int block = position / SweepProgram.BLOCK_LENGTH + 1;
      starts[program.getPositionCount() - position] = arcCount - arcs.starts[position];
      for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
        reversed.neighbors()[arcCount - 1 - arc] = vertexOfSlot[arcs.getSlot(arc)];
        arcs.copyWeight(arc, reversed.weights(), arcCount - 1 - arc);
        lastBlocks[arcs.getSlot(arc)] = block;
      }
      int slot = program.slots()[position];
      assertThat(slot >= program.inputCount() && lastBlocks[slot] < block)
          .as("slot %d is free", slot)
          .isTrue();
      lastBlocks[slot] = block;
      vertexOfSlot[slot] = program.localIndexes()[position];
    }
    return reversed;
  }

  private static List<Arc> listArcs(int[] sources, int[] targets, long[] words, boolean directed) {
    List<Arc> arcs = new ArrayList<>();
    for (int edge = 0; edge < sources.length; edge++) {
      BigInteger weight = joinWords(words, edge, words.length / sources.length);
      arcs.add(new Arc(sources[edge], targets[edge], weight));
      if (!directed) {
        arcs.add(new Arc(targets[edge], sources[edge], weight));
      }
    }
    return arcs;
  }

  private static List<Arc> listArcs(ContractedCell contracted, Arcs arcs) {
    int[] sources =
        IntStream.range(0, contracted.order().length)
            .flatMap(
                rank ->
                    IntStream.range(arcs.starts()[rank], arcs.starts()[rank + 1])
                        .map(_ -> contracted.order()[rank]))
            .toArray();
    long[] words = Arrays.copyOf(arcs.weights(), sources.length * contracted.wordCount());
    return listArcs(sources, arcs.neighbors(), words, true);
  }

  private static BigInteger joinWords(long[] words, int index, int wordCount) {
    BigInteger value = BigInteger.ZERO;
    for (int word = index * wordCount; word < (index + 1) * wordCount; word++) {
      value = value.shiftLeft(DistanceLayout.WORD_BITS).add(BigInteger.valueOf(words[word]));
    }
    return value;
  }

  /** Runs Bellman-Ford on each list of arcs in turn. */
  private static Map<Integer, BigInteger> computeDistances(int source, List<List<Arc>> phases) {
    Map<Integer, BigInteger> distances = new HashMap<>(Map.of(source, BigInteger.ZERO));
    for (List<Arc> arcs : phases) {
      for (boolean changed = true; changed; ) {
        changed = false;
        for (Arc arc : arcs) {
          BigInteger start = distances.get(arc.source());
          if (start != null) {
            BigInteger previous = distances.get(arc.target());
            changed |=
                !distances
                    .merge(arc.target(), start.add(arc.weight()), BigInteger::min)
                    .equals(previous);
          }
        }
      }
    }
    return distances;
  }
}
