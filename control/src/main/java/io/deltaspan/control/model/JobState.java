package io.deltaspan.control.model;

/** The life cycle of a job. Terminal states never change. */
public enum JobState {
  QUEUED,
  RUNNING,
  COMPLETE,
  FAILED,
  CANCELLED;

  public boolean isTerminal() {
    return this != QUEUED && this != RUNNING;
  }
}
