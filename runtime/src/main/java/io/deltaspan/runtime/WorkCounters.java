package io.deltaspan.runtime;

/**
 * Cluster-wide counters of one step. Those of several steps add up.
 *
 * @param busiestWork sum over supersteps of the busiest worker's work
 * @param meanWork sum over supersteps of the mean worker's work
 * @param relaxationCount per-source relaxations from a changed distance
 * @param reachedArcCount sum over sources of the reached arcs of the graph searched
 * @param receiveImbalance largest ratio, in a Borůvka round of at least 1 MiB per worker, of the
 *     busiest worker's received bytes to the mean; 0 without such a round
 */
public record WorkCounters(
    long superstepCount,
    long bytesSent,
    long frameCount,
    double busiestWork,
    double meanWork,
    long relaxationCount,
    long reachedArcCount,
    double receiveImbalance) {

  public static final WorkCounters ZERO = new WorkCounters(0, 0, 0, 0, 0, 0, 0, 0);

  /** Collective: returns the traffic of all workers so far, with the other counters zero. */
  public static WorkCounters collectTraffic(Exchange exchange) {
    Exchange.Counters local = exchange.getCounters();
    long[] totals =
        exchange.allReduce(
            new long[] {local.bytesSent(), local.frameCount()}, Exchange.Reducer.SUM);
    return new WorkCounters(local.superstepCount(), totals[0], totals[1], 0, 0, 0, 0, 0);
  }

  /** Returns the counters of a search or sweep, with all others zero. */
  public static WorkCounters ofWork(long busiestWork, long totalWork, int workerCount) {
    return new WorkCounters(
        0, 0, 0, (double) busiestWork, (double) totalWork / workerCount, 0, 0, 0);
  }

  /** Returns these counters with the two relaxation counters increased. */
  public WorkCounters withRelaxations(long addedRelaxationCount, long addedReachedArcCount) {
    return add(new WorkCounters(0, 0, 0, 0, 0, addedRelaxationCount, addedReachedArcCount, 0));
  }

  public WorkCounters add(WorkCounters other) {
    return new WorkCounters(
        superstepCount + other.superstepCount,
        bytesSent + other.bytesSent,
        frameCount + other.frameCount,
        busiestWork + other.busiestWork,
        meanWork + other.meanWork,
        relaxationCount + other.relaxationCount,
        reachedArcCount + other.reachedArcCount,
        Math.max(receiveImbalance, other.receiveImbalance));
  }
}
