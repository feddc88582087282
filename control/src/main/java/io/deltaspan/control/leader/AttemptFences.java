package io.deltaspan.control.leader;

import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.Fence;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The attempts that this leader lets run. */
final class AttemptFences {
  private final long term;
  private final Set<Long> artifactIds = new TreeSet<>();
  private long sequence;

  AttemptFences(long term) {
    this.term = term;
  }

  synchronized void addAttempt(long artifactId) {
    artifactIds.add(artifactId);
    sequence++;
  }

  synchronized void removeAttempt(long artifactId) {
    artifactIds.remove(artifactId);
    sequence++;
  }

  synchronized Fence getFence() {
    return new Fence(new NodeProtocol.Epoch(term, sequence), List.copyOf(artifactIds));
  }
}
