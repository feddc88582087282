package io.deltaspan.control.term;

import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.Fence;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The attempts that this leader lets run. */
public final class AttemptFences {
  private final long term;
  private final Set<Long> artifactIds = new TreeSet<>();

  /** The task stages of earlier leaders, which continue until an attempt adopts them. */
  private final Set<Long> inheritedIds = new TreeSet<>();

  private long sequence;

  /** {@code jobs} are the unfinished jobs at the start of the term. */
  public AttemptFences(long term, List<JobEntry> jobs) {
    this.term = term;
    jobs.stream().filter(JobEntry::hasOpenTasks).forEach(job -> inheritedIds.add(job.intentId()));
    artifactIds.addAll(inheritedIds);
  }

  /** Returns whether an earlier leader opened this task stage; true only for the first caller. */
  public synchronized boolean takeInherited(long artifactId) {
    return inheritedIds.remove(artifactId);
  }

  /** Ends the inherited stages that none of {@code jobs} has open any more. */
  public synchronized void dropClosedStages(List<JobEntry> jobs) {
    for (long artifactId : List.copyOf(inheritedIds)) {
      if (jobs.stream().noneMatch(job -> job.intentId() == artifactId)) {
        inheritedIds.remove(artifactId);
        removeAttempt(artifactId);
      }
    }
  }

  public synchronized void addAttempt(long artifactId) {
    artifactIds.add(artifactId);
    sequence++;
  }

  public synchronized void removeAttempt(long artifactId) {
    artifactIds.remove(artifactId);
    sequence++;
  }

  public synchronized Fence getFence() {
    return new Fence(new NodeProtocol.Epoch(term, sequence), List.copyOf(artifactIds));
  }
}
