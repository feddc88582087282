package io.deltaspan.consensus;

/** A deterministic state machine. The log calls it from one thread at a time. */
public interface ReplicatedState {
  /** Applies a committed command and returns its response. It must not throw. */
  byte[] applyCommand(byte[] command);

  byte[] saveSnapshot();

  /** Replaces the whole state; an empty array stands for the initial state. */
  void restoreSnapshot(byte[] snapshot);
}
