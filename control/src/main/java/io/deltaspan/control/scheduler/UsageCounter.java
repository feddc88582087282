package io.deltaspan.control.scheduler;

import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.UserUsage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Charges each artifact once: to the user of the oldest snapshot, or else job, that keeps it. */
public final class UsageCounter {
  private final Catalog catalog;
  private final Set<Long> chargedIds = new HashSet<>();

  private UsageCounter(Catalog catalog) {
    this.catalog = catalog;
  }

  public static Map<String, UserUsage> countUsage(Catalog catalog) {
    UsageCounter counter = new UsageCounter(catalog);
    Map<String, UserUsage> usage = new TreeMap<>();
    Consumer<UserUsage> add = item -> usage.merge(item.user(), item, UserUsage::add);
    // Jobs are read first, so that a load that completes meanwhile is not missed.
    List<JobEntry> jobs = catalog.listAllJobs();
    catalog.listSnapshots("", Integer.MAX_VALUE).stream()
        .sorted(Comparator.comparingLong(snapshot -> snapshot.load().artifactId()))
        .forEachOrdered(
            snapshot ->
                add.accept(
                    new UserUsage(
                        snapshot.user(),
                        1,
                        0,
                        counter.chargeArtifacts(DeletionAdvice.streamIds(snapshot)),
                        0,
                        null)));
    for (JobEntry entry : jobs) {
      JobStatus job = entry.status();
      if (!job.state().isTerminal()) {
        JobRequest request = entry.job().request();
        add.accept(new UserUsage(job.user(), 0, 0, 0, countReservedBytes(request), null));
      } else if (job.state() == JobState.COMPLETE && job.kind().storesResult()) {
        add.accept(
            new UserUsage(
                job.user(),
                0,
                1,
                counter.chargeArtifacts(DeletionAdvice.streamResultIds(catalog, entry)),
                0,
                null));
      }
    }
    catalog.listTokens().stream()
        .filter(token -> token.findMaxStorageBytes() != null)
        .forEach(
            token ->
                add.accept(new UserUsage(token.name(), 0, 0, 0, 0, token.findMaxStorageBytes())));
    return usage;
  }

  static long countReservedBytes(JobRequest request) {
    return request.diskBytes() + request.getFollowUpDiskBytes();
  }

  /** Returns the size of what {@code artifactIds} keep, and no earlier call has charged. */
  private long chargeArtifacts(LongStream artifactIds) {
    long sizeBytes = 0;
    for (Deque<Long> ids = new ArrayDeque<>(artifactIds.boxed().toList()); !ids.isEmpty(); ) {
      long id = ids.pop();
      ArtifactEntry artifact = chargedIds.add(id) ? catalog.findArtifact(id).orElse(null) : null;
      if (artifact != null) {
        sizeBytes += artifact.sizeBytes();
        Stream.of(
                Arrays.stream(artifact.references()),
                artifact.streamLayerIds(),
                artifact.streamOriginIds())
            .flatMapToLong(each -> each)
            .forEach(ids::add);
      }
    }
    return sizeBytes;
  }
}
