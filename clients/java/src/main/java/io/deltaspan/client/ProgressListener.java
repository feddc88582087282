package io.deltaspan.client;

/** Receives the progress of a long operation, from one thread at a time. */
public interface ProgressListener {
  ProgressListener NONE = (phase, fraction) -> {};

  /** Reports that {@code fraction}, from 0 to 1, of the operation is done. */
  void reportProgress(String phase, double fraction);

  /** Reports something that the user should know about the result. */
  default void reportNote(String note) {}
}
