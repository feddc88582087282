package io.deltaspan.cli;

import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.PruneRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Delete your old finished jobs with their results, and optionally old snapshots.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  deltaspan prune --older-than 30d --dry-run",
      "  deltaspan prune --older-than 30d --prefix roads- --snapshots",
      "  deltaspan prune --keep-latest 7 --prefix roads- --snapshots"
    })
final class PruneCommand extends BaseCommand implements Runnable {
  @Option(
      names = "--older-than",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The minimum age, such as 12h or 30d.")
  @Nullable Duration minAge;

  @Option(
      names = "--keep-latest",
      paramLabel = "N",
      description =
          "Keep the latest N snapshots, and the latest N complete jobs of each kind, whatever their age.")
  @Nullable Integer keptCount;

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
    requireUsage(
        minAge != null || keptCount != null, "prune needs --older-than, --keep-latest or both");
    requireUsage(
        keptCount == null || keptCount >= 0, "--keep-latest must be at least 0, not " + keptCount);
    DeltaspanClient client = createClient();
    PrunePlan plan =
        client.planPrune(
            new PruneRequest(
                null,
                minAge == null ? null : minAge.toMillis(),
                prefix,
                includesSnapshots,
                user,
                null,
                keptCount));
    List<String> jobs =
        plan.jobs().stream().filter(id -> deleteUnlessPinned(() -> client.deleteJob(id))).toList();
    List<String> snapshots = new ArrayList<>();
    List<Long> snapshotIds = new ArrayList<>();
    for (int index = 0; index < plan.snapshots().size(); index++) {
      String name = plan.snapshots().get(index);
      long snapshotId = plan.snapshotIds().get(index);
      if (deleteUnlessPinned(() -> client.deleteSnapshot(name, snapshotId))) {
        snapshots.add(name);
        snapshotIds.add(snapshotId);
      }
    }
    getConsole()
        .printResult(
            new PrunePlan(jobs, snapshots, snapshotIds),
            describeDeletion("jobs", jobs) + "\n" + describeDeletion("snapshots", snapshots));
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
