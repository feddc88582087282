package io.deltaspan.query.rows;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static io.deltaspan.query.routes.NearestSources.NO_SOURCE;

import io.deltaspan.api.PairBlock;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.engine.route.RouteTracer;
import io.deltaspan.engine.route.RouteTree;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.routes.KeyGroups;
import io.deltaspan.query.routes.NearestSources;
import io.deltaspan.query.routes.ResultCells;
import io.deltaspan.query.routes.RouteService;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The distances of consecutive pairs of a {@link PairBlock}. A pair is one <em>slot</em> of the
 * arrays, and a vertex with nearest sources has one per rank.
 */
final class PairTable {
  final PairSelection selection;
  final ResultCells cells;
  final int slotsPerPair;

  // By slot.
  final int[] sources;
  final long[] addresses;
  final long[] distances;
  final long[] baseDistances;

  /** Indexes among the base job's sources. */
  final int[] baseSources;

  /** The ascending slots that the export has. */
  final int[] rows;

  /** Reads the pairs of the piece with {@code pieceIndex}. */
  PairTable(
      RouteService service,
      VertexResolver resolver,
      PairSelection selection,
      int cell,
      PairBlock block,
      int pieceIndex) {
    long start = selection.findCut(cell, block, pieceIndex);
    long end = selection.findCut(cell, block, pieceIndex + 1);
    this.selection = selection;
    cells = service.openCells(selection.getResult());
    int[] blockSources = selection.listSources(block);
    long[] blockAddresses = block.addresses();
    int vertexCount = Math.max(1, selection.countVertices(cell, block));
    long[] pairAddresses = new long[(int) (end - start)];
    int[] pairSources = new int[pairAddresses.length];
    int source = (int) (start / vertexCount);
    for (int pair = 0, vertex = (int) (start % vertexCount); pair < pairSources.length; pair++) {
      pairAddresses[pair] =
          blockAddresses == null ? VertexAddress.pack(cell, vertex) : blockAddresses[vertex];
      pairSources[pair] = blockSources[block.zipped() ? vertex : source];
      if (++vertex == vertexCount) {
        vertex = 0;
        source++;
      }
    }
    NearestSources slots = readSlots(cells, selection.filters(), pairSources, pairAddresses);
    slotsPerPair = slots.count();
    sources = slots.sourceIndexes();
    distances = slots.distances();
    addresses = new long[sources.length];
    Arrays.setAll(addresses, slot -> pairAddresses[slot / slotsPerPair]);

    ExportSelection base = selection.base();
    baseDistances = new long[base == null ? 0 : sources.length];
    baseSources = new int[baseDistances.length];
    if (base != null) {
      readBase(
          service.openCells(base.result()),
          resolver,
          base,
          Math.min(vertexCount, addresses.length));
    }
    boolean keepsUnreached = selection.keepsUnreached();
    rows =
        KeyGroups.selectIndexes(
            sources.length,
            slot ->
                (isReached(slot) || (keepsUnreached && slot % slotsPerPair == 0))
                    && (base == null || differsFromBase(slot, base)));
  }

  private NearestSources readSlots(
      ResultCells job, ExportSelection filters, int[] pairSources, long[] pairAddresses) {
    long limit = filters.maxDistance();
    int count = selection.nearestCount();
    if (count == 0) {
      // With a base, most pairs get no row.
      boolean preparesRoutes = selection.findRouteOptions() != null && selection.base() == null;
      return new NearestSources(
          1, pairSources, job.readPairs(pairSources, pairAddresses, limit, preparesRoutes));
    }
    NearestSources nearest = job.readNearest(filters.sourceIndexes(), pairAddresses, limit, count);
    Arrays.setAll(
        nearest.distances(),
        slot ->
            nearest.sourceIndexes()[slot] == NO_SOURCE ? UNREACHABLE : nearest.distances()[slot]);
    return nearest;
  }

  /**
   * A vertex that the base's snapshot lacks is unreachable there.
   *
   * @param period the slots after which the vertices repeat
   */
  private void readBase(
      ResultCells baseCells, VertexResolver resolver, ExportSelection base, int period) {
    long[] found = findBaseAddresses(baseCells, resolver, Arrays.copyOf(addresses, period));
    long[] baseAddresses = new long[addresses.length];
    for (int start = 0; start < addresses.length; start += period) {
      System.arraycopy(found, 0, baseAddresses, start, Math.min(period, addresses.length - start));
    }
    int[] known =
        KeyGroups.selectIndexes(
            addresses.length, slot -> baseAddresses[slot] != VertexAddress.ABSENT);
    int[] baseSourceOfSource = selection.mapSourcesToBase();
    int[] knownSources = new int[0];
    if (selection.nearestCount() == 0) {
      knownSources = KeyGroups.selectInts(baseSourceOfSource, KeyGroups.selectInts(sources, known));
      ExportSelection.requireValid(
          Arrays.stream(knownSources).allMatch(source -> source >= 0),
          "the piece is not one of the plan");
    }
    NearestSources slots =
        readSlots(baseCells, base, knownSources, KeyGroups.selectLongs(baseAddresses, known));
    Arrays.fill(baseDistances, UNREACHABLE);
    Arrays.fill(baseSources, NO_SOURCE);
    for (int index = 0; index < known.length; index++) {
      baseDistances[known[index]] = slots.distances()[index];
      baseSources[known[index]] = slots.sourceIndexes()[index];
    }
  }

  /** A derivation keeps the addresses of most vertices, so only the others are looked up by id. */
  private long[] findBaseAddresses(
      ResultCells baseCells, VertexResolver resolver, long[] vertices) {
    int[] vertexCounts = baseCells.getResult().layout().cellVertexCounts();
    int[] present =
        KeyGroups.selectIndexes(
            vertices.length, index -> PairSelection.hasVertex(vertexCounts, vertices[index]));
    long[] ids = cells.readIds(KeyGroups.selectLongs(vertices, present));
    long[] baseIds = baseCells.readIds(KeyGroups.selectLongs(vertices, present));
    long[] baseAddresses = new long[vertices.length];
    Arrays.fill(baseAddresses, VertexAddress.ABSENT);
    for (int index = 0; index < present.length; index++) {
      if (ids[index] == baseIds[index]) {
        baseAddresses[present[index]] = vertices[present[index]];
      }
    }
    int[] moved =
        KeyGroups.selectIndexes(
            vertices.length, index -> baseAddresses[index] == VertexAddress.ABSENT);
    long[] found =
        resolver.findAddresses(
            baseCells.getResult().snapshot(),
            cells.readNames(KeyGroups.selectLongs(vertices, moved)));
    for (int index = 0; index < moved.length; index++) {
      baseAddresses[moved[index]] = found[index];
    }
    return baseAddresses;
  }

  static List<String> listSourceNames(ExportSelection job) {
    return job.result().requireDistances().getSpec().sourceNames();
  }

  boolean isReached(int slot) {
    return distances[slot] != UNREACHABLE;
  }

  /** Distances of different encodings are equal if they print alike. */
  private boolean differsFromBase(int slot, ExportSelection base) {
    if (!isReached(slot) || baseDistances[slot] == UNREACHABLE) {
      return distances[slot] != baseDistances[slot];
    }
    WeightFormat format = selection.getResult().layout().weightFormat();
    WeightFormat baseFormat = base.result().layout().weightFormat();
    boolean isEqual =
        format.hasEncodingOf(baseFormat)
            ? distances[slot] == baseDistances[slot]
            : format.format(distances[slot]).equals(baseFormat.format(baseDistances[slot]));
    return !isEqual
        || (selection.nearestCount() > 0
            && !listSourceNames(selection.filters())
                .get(sources[slot])
                .equals(listSourceNames(base).get(baseSources[slot])));
  }

  /** Passes the routes of the reached rows to {@code consumer}, with the slot of each target. */
  void traceRoutes(
      RouteOptions options, RouteTracer.Memory memory, BiConsumer<RouteTree, int[]> consumer) {
    int[] reached = Arrays.stream(rows).filter(this::isReached).toArray();
    int[] slots =
        KeyGroups.selectInts(
            reached, KeyGroups.groupByKey(KeyGroups.selectInts(sources, reached)).order());
    var _ =
        cells
            .createTracer(options, memory)
            .traceRoutes(
                KeyGroups.selectInts(sources, slots),
                KeyGroups.selectLongs(addresses, slots),
                (tree, start, end) -> {
                  consumer.accept(tree, Arrays.copyOfRange(slots, start, end));
                  return true;
                });
  }
}
