package io.deltaspan.consensus;

/** A deterministic state machine. The log calls it from one thread at a time. */
public interface ReplicatedState {
  /**
   * Applies a committed command and returns its response. Throwing stops the voter and leaves its
   * log unchanged, which is right only for a command that this release cannot apply.
   */
  byte[] applyCommand(byte[] command);

  byte[] saveSnapshot();

  /** Replaces the whole state; an empty array stands for the initial state. */
  void restoreSnapshot(byte[] snapshot);
}
