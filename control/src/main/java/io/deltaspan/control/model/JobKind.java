package io.deltaspan.control.model;

/** What a job does. Loads and index builds are jobs too. */
public enum JobKind {
  /** Its one step's artifact becomes the snapshot, and the step's output its descriptor. */
  LOAD,
  /** Its one step's artifact becomes the snapshot's index. */
  INDEX,
  SSSP,
  MST,
  /** Reads the artifacts of another job and writes none. */
  VERIFY;

  /** Returns whether the job builds a snapshot or its index, rather than querying one. */
  public boolean isBuild() {
    return this == LOAD || this == INDEX;
  }
}
