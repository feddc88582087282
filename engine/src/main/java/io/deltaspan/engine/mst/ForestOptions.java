package io.deltaspan.engine.mst;

/**
 * Settings that change the cost of a forest computation, never its result.
 *
 * @param baseCaseComponentCount the replicated base case starts at this many components or fewer
 * @param combinesCandidates whether a worker sends one candidate per component instead of one per
 *     edge. Turn it off only to reproduce the overload of a large component's owner, as in
 *     journal/boruvka.md.
 * @param filtersByHubs whether cells use {@link HubLevels} on graphs with many hubs
 * @param minMeasuredRoundBytes the receive imbalance ignores rounds with fewer bytes per worker
 */
public record ForestOptions(
    int baseCaseComponentCount,
    boolean combinesCandidates,
    boolean filtersByHubs,
    long minMeasuredRoundBytes) {
  public static final ForestOptions DEFAULT = new ForestOptions(4096, true, true, 1 << 20);
}
