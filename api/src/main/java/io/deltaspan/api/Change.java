package io.deltaspan.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/** What an input file of a derived snapshot does to the base. */
public enum Change {
  /** A table with edge_id and any of the base's weight columns. */
  UPDATE_WEIGHTS,
  /** A list of edge ids. */
  REMOVE_EDGES,
  /** An edge list. Rows without ids continue from the largest id ever used. */
  ADD_EDGES,

  /** A table with edge_id and any of the base's attributes. */
  UPDATE_ATTRIBUTES,

  /** A table with vertex, longitude and latitude. It is the one change that a load may have too. */
  SET_VERTICES;

  /** The changes of the graph itself. */
  public static final List<Change> OF_EDGES = List.of(UPDATE_WEIGHTS, REMOVE_EDGES, ADD_EDGES);

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
