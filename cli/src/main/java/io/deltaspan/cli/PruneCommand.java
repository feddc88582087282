package io.deltaspan.cli;

import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Delete your old finished jobs with their results, and optionally old snapshots.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  deltaspan prune --older-than 30d --dry-run",
      "  deltaspan prune --older-than 30d --prefix roads- --snapshots"
    })
final class PruneCommand extends BaseCommand implements Runnable {
  /** What was deleted, or would be. */
  record Report(List<String> jobs, List<String> snapshots) {}

  @Option(
      names = "--older-than",
      required = true,
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The minimum age, such as 12h or 30d.")
  Duration minAge;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only the snapshots whose name starts with TEXT, and their jobs.")
  String prefix = "";

  @Option(
      names = "--snapshots",
      description = "Also delete old snapshots that no remaining job uses.")
  boolean includesSnapshots;

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "Another user's data instead. Needs an administrator's token.")
  @Nullable String user;

  @Option(names = "--dry-run", description = "Only show what would be deleted.")
  boolean dryRun;

  @Override
  public void run() {
    DeltaspanClient client = createClient();
    String owner = user != null ? user : client.getIdentity().user();
    List<String> deletedJobIds = new ArrayList<>();
    Set<String> pinnedSnapshots = new HashSet<>();
    for (Job job : client.listJobs()) {
      if (job.hasFinished()
          && job.user().equals(owner)
          && isSelected(job.snapshot(), job.submittedAt())
          && deleteUnlessPinned(() -> client.deleteJob(job.jobId()))) {
        deletedJobIds.add(job.jobId());
      } else if (pinsSnapshot(job)) {
        pinnedSnapshots.add(job.snapshot());
      }
    }
    List<String> deletedSnapshots = new ArrayList<>();
    for (Snapshot snapshot : includesSnapshots ? client.listSnapshots() : List.<Snapshot>of()) {
      String name = snapshot.snapshot();
      if (snapshot.user().equals(owner)
          && isSelected(name, snapshot.createdAt())
          && !pinnedSnapshots.contains(name)
          && deleteUnlessPinned(() -> client.deleteSnapshot(name))) {
        deletedSnapshots.add(name);
      }
    }
    getConsole()
        .printResult(
            new Report(deletedJobIds, deletedSnapshots),
            describeDeletion("jobs", deletedJobIds)
                + "\n"
                + describeDeletion("snapshots", deletedSnapshots));
  }

  private boolean isSelected(String snapshot, String creationTime) {
    return snapshot.startsWith(prefix)
        && Instant.parse(creationTime).plus(minAge).isBefore(Instant.now());
  }

  /** Predicts the cluster's refusal, which a dry run cannot ask for. */
  private static boolean pinsSnapshot(Job job) {
    return switch (job.kind()) {
      case "sssp", "mst" -> !job.hasFinished() || job.state().equals("complete");
      case "verify" -> !job.hasFinished();
      default -> false;
    };
  }

  /** Returns false, with a note, if a concurrent command has pinned or deleted the object. */
  private boolean deleteUnlessPinned(Runnable deletion) {
    try {
      if (!dryRun) {
        deletion.run();
      }
      return true;
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.CONFLICT && failure.getCode() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      getConsole().printNote("note: " + failure.getMessage());
      return false;
    }
  }

  private String describeDeletion(String kind, List<String> names) {
    return (dryRun ? "would delete " : "deleted ")
        + kind
        + ": "
        + (names.isEmpty() ? "none" : String.join(", ", names));
  }
}
