package io.deltaspan.control.model;

import io.deltaspan.storage.StorageNode;

/** A registered node. {@code incarnation} changes with each start of its process. */
public record NodeRecord(
    StorageNode node,
    State state,
    String httpAddress,
    int threadCount,
    long memoryBytes,
    String incarnation,
    long pid,
    String dataDirectory) {

  public NodeRecord withThreadCount(int count) {
    return new NodeRecord(
        node, state, httpAddress, count, memoryBytes, incarnation, pid, dataDirectory);
  }

  /** Whether a node serves. A draining node serves reads and gets no new work or blobs. */
  public enum State {
    UP,
    DOWN,
    DRAINING,
    DRAINED
  }
}
