package io.deltaspan.engine.deltastepping.landmark;

/**
 * The rows of a {@link LandmarkSearch} that have changed lanes to relax. A row waits at its final
 * key for the scan of all its arcs and, if it has light arcs, also at the key of its largest
 * changed saving. Entries are not removed when an earlier scan has done their work.
 */
final class LandmarkQueue {
  /** The fields of a row's state. First, the lanes that changed since its last scan. */
  private static final int LIGHT_LANES = 0;

  /** The largest saving of those lanes. */
  private static final int LIGHT_SAVING = 1;

  /** The lanes that changed since the last scan of all its arcs. */
  private static final int HEAVY_LANES = 2;

  /** The lanes that were relaxed over its light arcs in the epoch of its last scan. */
  private static final int SCANNED_LANES = 3;

  /** Twice that epoch, plus 1 if all its arcs were scanned in it. */
  private static final int SCAN_MARK = 4;

  private static final int STATE_LENGTH = 5;

  /** The bytes of a row's state and of one entry. */
  static final int BYTES_PER_ROW = (STATE_LENGTH + 2) * Long.BYTES;

  final KeyedRowHeap entries = new KeyedRowHeap();

  /** Whether the last {@link #takeLanes} repeats a scan of its epoch. */
  boolean isRepeatedScan;

  private final LandmarkGraph graph;
  private final long originKey;
  private final long[] states;

  /** {@code originKey} is the key of the landmark; it must keep all keys non-negative. */
  LandmarkQueue(LandmarkGraph graph, long originKey) {
    this.graph = graph;
    this.originKey = originKey;
    states = new long[graph.getRowCount() * STATE_LENGTH];
  }

  /** Returns the key of a lane with {@code saving}; that of saving 0 is the row's final key. */
  long computeKey(int row, long saving) {
    return originKey + graph.getPotential(row) - saving;
  }

  /**
   * Schedules a row whose {@code lanes} improved to at most {@code saving}, if an arc can use it.
   */
  void addImprovement(int row, long lanes, long saving) {
    if (saving <= graph.getMinReducedWeight(row)) {
      return;
    }
    int state = row * STATE_LENGTH;
    if (states[state + HEAVY_LANES] == 0) {
      entries.addRow(computeKey(row, 0), row);
    }
    states[state + HEAVY_LANES] |= lanes;
    if (saving > graph.getMinLightSaving(row)) {
      states[state + LIGHT_LANES] |= lanes;
      if (saving > states[state + LIGHT_SAVING]) {
        states[state + LIGHT_SAVING] = saving;
        entries.addRow(computeKey(row, saving), row);
      }
    }
  }

  /** Returns and clears the lanes to relax over all arcs of a row, or over its light ones. */
  long takeLanes(int row, boolean includeHeavy, int epoch) {
    int state = row * STATE_LENGTH;
    long lanes = states[state + (includeHeavy ? HEAVY_LANES : LIGHT_LANES)];
    if (lanes == 0) {
      return 0;
    }
    states[state + LIGHT_LANES] = 0;
    states[state + LIGHT_SAVING] = 0;
    if (states[state + SCAN_MARK] >>> 1 != epoch) {
      states[state + SCAN_MARK] = 2L * epoch;
      states[state + SCANNED_LANES] = 0;
    }
    if (includeHeavy) {
      isRepeatedScan = (states[state + SCAN_MARK] & 1) != 0;
      states[state + SCAN_MARK] |= 1;
      states[state + HEAVY_LANES] = 0;
    } else {
      isRepeatedScan = (lanes & ~states[state + SCANNED_LANES]) == 0;
      states[state + SCANNED_LANES] |= lanes;
    }
    return lanes;
  }

  /** Loads a row's state into the cache, and returns a value that depends on it. */
  long prefetchRow(int row) {
    return states[row * STATE_LENGTH + HEAVY_LANES];
  }
}
