package io.deltaspan.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What an input file of a derived snapshot does to the edges of the base. */
public enum Change {
  /** A table with edge_id and any of the base's weight columns. */
  UPDATE_WEIGHTS,
  /** A list of edge ids. */
  REMOVE_EDGES,
  /** An edge list. Rows without ids continue from the largest id ever used. */
  ADD_EDGES;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
