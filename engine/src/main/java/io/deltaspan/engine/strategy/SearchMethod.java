package io.deltaspan.engine.strategy;

/** The name under which a strategy is reported and its results are read. The order is stored. */
public enum SearchMethod {
  /** The sweeps of the index, after a search of its core. */
  INDEX,

  /** One distance table per source. */
  DELTA_STEPPING,

  /** One table with sources as lanes, for a graph without locality. */
  SOURCE_LANES,

  /** Lanes of savings over the path through the largest hub, for a power-law graph. */
  LANDMARK_LANES;

  public boolean usesIndex() {
    return this == INDEX;
  }
}
