package io.deltaspan.control.scheduler;

import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Names the results and snapshots whose deletion frees the most disk space. */
final class DeletionAdvice {
  private record Item(String name, long sizeBytes) {}

  private static final int NAMED_COUNT = 3;

  private DeletionAdvice() {}

  static String createAdvice(Catalog catalog) {
    // Snapshots that a job pins, or whose parts a derived snapshot keeps.
    Set<Long> retainedIds = new HashSet<>();
    catalog
        .getPlacements()
        .artifacts()
        .forEach(artifact -> artifact.streamOriginIds().forEach(retainedIds::add));
    List<Item> results = new ArrayList<>();
    for (JobEntry entry : catalog.listAllJobs()) {
      JobStatus job = entry.status();
      boolean hasResult = job.state() == JobState.COMPLETE && job.kind().storesResult();
      if (hasResult) {
        results.add(new Item(job.jobId(), sumBytes(catalog, streamResultIds(catalog, entry))));
      }
      if (hasResult || !job.state().isTerminal()) {
        retainedIds.add(job.snapshotArtifactId());
      }
    }
    Stream<Item> snapshots =
        catalog.listSnapshots("", Integer.MAX_VALUE).stream()
            .filter(snapshot -> !retainedIds.contains(snapshot.load().artifactId()))
            .map(snapshot -> new Item(snapshot.name(), sumBytes(catalog, streamIds(snapshot))));
    return describeLargest("results", results.stream(), "job delete ID")
        + describeLargest("snapshots without results", snapshots, "snapshot delete NAME")
        + "more machines or free disk space also make room";
  }

  /**
   * Returns the sum over the artifacts that have not been deleted, with the layers that they wrote.
   */
  static long sumBytes(Catalog catalog, LongStream artifactIds) {
    return artifactIds
        .mapToObj(catalog::findArtifact)
        .flatMap(Optional::stream)
        .mapToLong(
            artifact ->
                artifact.sizeBytes()
                    + sumBytes(catalog, artifact.streamLayerIds().filter(id -> id > artifact.id())))
        .sum();
  }

  static LongStream streamResultIds(Catalog catalog, JobEntry entry) {
    return entry.detailsId() == 0
        ? entry.job().steps().stream().mapToLong(CommittedStage::artifactId)
        : catalog.findArtifact(entry.detailsId()).stream()
            .flatMapToLong(details -> LongStream.of(details.references()));
  }

  static LongStream streamIds(SnapshotRecord snapshot) {
    return Stream.of(snapshot.load(), snapshot.index(), snapshot.conversion())
        .filter(Objects::nonNull)
        .mapToLong(CommittedStage::artifactId);
  }

  private static String describeLargest(String noun, Stream<Item> items, String command) {
    String names =
        items
            .sorted(Comparator.comparingLong(Item::sizeBytes).reversed())
            .limit(NAMED_COUNT)
            .map(item -> "%s (%s)".formatted(item.name, Admission.formatMebibytes(item.sizeBytes)))
            .collect(Collectors.joining(", "));
    return names.isEmpty()
        ? ""
        : "'deltaspan %s' deletes the largest %s: %s; ".formatted(command, noun, names);
  }
}
