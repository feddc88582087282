package io.deltaspan.common;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a token may do. Each role includes the ones before it. The names are a stored format. */
public enum Role {
  /** Reads metrics and the cluster's status. */
  MONITOR,
  /** Reads jobs, snapshots and results. */
  READER,
  /** Submits jobs, and cancels and deletes its user's own. */
  ANALYST,
  /** Manages tokens, nodes and every user's data. */
  ADMIN;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
