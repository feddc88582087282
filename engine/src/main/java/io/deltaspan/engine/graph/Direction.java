package io.deltaspan.engine.graph;

/** The orientation in which a search reads a directed snapshot's arcs. */
public enum Direction {
  FORWARD,

  /**
   * Every arc leads from its target to its source, so distances are those to the search's start.
   */
  REVERSE
}
