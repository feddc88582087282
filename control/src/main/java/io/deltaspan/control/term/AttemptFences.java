package io.deltaspan.control.term;

import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.Fence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** The attempts that this leader lets run. */
public final class AttemptFences {
  private final long term;

  /** The number of layers of each attempt, by the id of its first. */
  private final Map<Long, Integer> layerCounts = new TreeMap<>();

  /** The task stages of earlier leaders, which continue until an attempt adopts them. */
  private final Set<Long> inheritedIds = new TreeSet<>();

  /** When each running collective stage started, by its id. */
  private final Map<Long, Long> collectiveStartNanos = new TreeMap<>();

  private long sequence;

  /** {@code jobs} are the unfinished jobs at the start of the term. */
  public AttemptFences(long term, List<JobEntry> jobs) {
    this.term = term;
    for (JobEntry job : jobs) {
      if (job.stage() != null && job.hasOpenTasks()) {
        inheritedIds.add(job.intentId());
        layerCounts.put(job.intentId(), job.stage().plan().listLayers().size());
      }
    }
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

  public synchronized void addAttempt(long artifactId, int layerCount) {
    layerCounts.put(artifactId, layerCount);
    sequence++;
  }

  /** The stage's workers may continue those of {@code committedId}, whose work is safe. */
  public synchronized void recordCollectiveStart(long artifactId, long committedId, long nowNanos) {
    collectiveStartNanos.remove(committedId);
    collectiveStartNanos.put(artifactId, nowNanos);
  }

  /** Returns the age of the oldest collective stage, which a fault would repeat, or zero. */
  public synchronized Duration getLongestCollectiveAge(long nowNanos) {
    return Duration.ofNanos(
        collectiveStartNanos.values().stream()
            .mapToLong(startNanos -> nowNanos - startNanos)
            .max()
            .orElse(0));
  }

  public synchronized void removeAttempt(long artifactId) {
    layerCounts.remove(artifactId);
    collectiveStartNanos.remove(artifactId);
    sequence++;
  }

  public synchronized Fence getFence() {
    List<Long> artifactIds = new ArrayList<>();
    layerCounts.forEach((id, count) -> LongStream.range(id, id + count).forEach(artifactIds::add));
    return new Fence(new NodeProtocol.Epoch(term, sequence), artifactIds);
  }
}
