package io.deltaspan.control.model;

import io.deltaspan.storage.StorageNode;

/** A registered node. */
public record NodeRecord(
    StorageNode node,
    State state,
    String httpAddress,
    int threadCount,
    long memoryBytes,
    long pid,
    String dataDirectory) {

  public NodeRecord withThreadCount(int count) {
    return new NodeRecord(node, state, httpAddress, count, memoryBytes, pid, dataDirectory);
  }

  /** Whether a node serves. A draining node serves reads and gets no new work or blobs. */
  public enum State {
    UP,
    DOWN,
    DRAINING,
    DRAINED
  }
}
