package io.deltaspan.client;

import io.deltaspan.api.ApiRevision;
import java.io.IOException;

/** A node lacks the client's {@link ApiRevision}. Another node may have it. */
final class OutdatedNodeException extends IOException {
  private static final long serialVersionUID = 1;

  OutdatedNodeException(String address) {
    super(
        "the node at %s runs an earlier release than this client: its response lacks the header %s of at least %d; upgrade the nodes, or use the client of their release"
            .formatted(address, ApiRevision.HEADER, ApiRevision.CURRENT));
  }
}
