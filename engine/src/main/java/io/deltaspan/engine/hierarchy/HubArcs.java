package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.RadixSort;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The arcs into the hubs in the core of a cell or group. A contraction keeps the distances within
 * its part, so if an edge of the part ends a shortest path from outside it, one of these arcs does.
 *
 * @param arcsOfHub by the snapshot's hub index
 */
public record HubArcs(Int2ObjectMap<Arcs> arcsOfHub) {
  /** The core index of each tail and the words of each weight, by ascending key. */
  public record Arcs(int[] tails, long[] weights) {}

  private static final PartSource.DerivedKey<Optional<HubArcs>> KEY =
      new PartSource.DerivedKey<>() {};

  /** Returns nothing for a part of an early release. */
  public static Optional<HubArcs> load(
      PartSource indexParts, int partIndex, DistanceLayout layout, boolean directed) {
    return indexParts.getComposed(
        partIndex,
        KEY,
        () ->
            CoreCell.findCore(indexParts, partIndex, layout.getWordCount())
                .map(core -> collectArcs(core, layout, directed)),
        arcs -> arcs.map(HubArcs::getMemoryBytes).orElse(0L));
  }

  private static HubArcs collectArcs(CoreCell core, DistanceLayout arithmetic, boolean directed) {
    CellLayout layout = core.layout();
    Int2ObjectMap<IntArrayList> edgesOfHead = new Int2ObjectOpenHashMap<>();
    for (int[] heads :
        directed ? List.of(core.targets()) : List.of(core.targets(), core.sources())) {
      for (int edge = 0; edge < heads.length; edge++) {
        if (heads[edge] >= layout.firstHub() && heads[edge] < layout.getFirstGhost()) {
          edgesOfHead.computeIfAbsent(heads[edge], _ -> new IntArrayList()).add(edge);
        }
      }
    }
    HubArcs result = new HubArcs(new Int2ObjectOpenHashMap<>());
    edgesOfHead.forEach(
        (head, edges) -> {
          long[] keys =
              edges
                  .intStream()
                  .mapToLong(edge -> core.weights()[edge * core.wordCount()])
                  .toArray();
          int[] sorted = RadixSort.permute(edges.toIntArray(), RadixSort.sortRows(keys));
          int[] tails =
              Arrays.stream(sorted)
                  .map(edge -> core.sources()[edge] ^ core.targets()[edge] ^ head)
                  .toArray();
          result.arcsOfHub.put(
              layout.hubIndexes()[head - layout.firstHub()],
              new Arcs(tails, arithmetic.selectDistances(core.weights(), sorted)));
        });
    return result;
  }

  private long getMemoryBytes() {
    return arcsOfHub.values().stream()
        .mapToLong(arcs -> 64 + 4L * arcs.tails.length + 8L * arcs.weights.length)
        .sum();
  }
}
