package io.deltaspan.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;

/** A deterministic state machine. The log calls it from one thread at a time. */
public interface ReplicatedState {
  /**
   * Applies a committed command and returns its response. Throwing stops the voter and leaves its
   * log unchanged, which is right only for a command that this release cannot apply.
   */
  byte[] applyCommand(byte[] command);

  /** Writes the whole state to {@code output}, which is buffered and need not be closed. */
  void saveSnapshot(OutputStream output) throws IOException;

  /**
   * Replaces the whole state. {@code input} is buffered, has passed its checksum and need not be
   * closed; an empty one stands for the initial state.
   */
  void restoreSnapshot(InputStream input) throws IOException;

  /**
   * Called once, before the state becomes that of the new cluster {@code clusterId}, from a log
   * that may lack commits. It runs on one node only, so it need not be deterministic.
   */
  default void recordRebuild(String clusterId) {}

  /** Names the node at {@code address} for an operator. Any thread may call it. */
  default String describeNode(String address) {
    return address;
  }

  /** Returns the machines that the cluster may lose, once that is set. Any thread may call it. */
  default Optional<Integer> findFaultTolerance() {
    return Optional.empty();
  }
}
