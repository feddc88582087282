package io.deltaspan.cli;

import io.deltaspan.api.BackupRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Create, verify and restore backups. Needs an administrator's token.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", "  deltaspan backup create /mnt/shared/backups/january"})
final class BackupCommand extends BaseCommand {
  static final class Selection {
    @Parameters(
        paramLabel = "LOCATION",
        description =
            "A directory or s3://BUCKET/PREFIX under the nodes' --export-dir; verify and restore also read under an --import-dir.")
    String location;

    @Option(
        names = "--snapshot",
        paramLabel = "NAME",
        description = "Only this snapshot and its results. Repeatable.")
    @Nullable List<String> snapshots;

    @Option(names = "--no-wait", description = "Print the job's id as soon as it is accepted.")
    boolean noWait;

    @Mixin PriorityOption priority;
  }

  static final class BackupIdOption {
    @Option(
        names = "--backup-id",
        paramLabel = "ID",
        description = "An earlier backup of LOCATION (default: the latest).")
    @Nullable String value;
  }

  @Command(
      name = "create",
      description =
          "Back up snapshots, indexes and results. Copies only the parts that LOCATION lacks.",
      footer = {"%nExample:", "  deltaspan backup create s3://acme/deltaspan/january"})
  void createBackup(@Mixin Selection selection) {
    runBackupJob("backup", selection, null);
  }

  @Command(
      name = "verify",
      description = "Read a backup, and fail if a file is missing or damaged.",
      footer = {"%nExample:", "  deltaspan backup verify s3://acme/deltaspan/january"})
  void verifyBackup(@Mixin Selection selection, @Mixin BackupIdOption backupId) {
    runBackupJob("verify_backup", selection, backupId.value);
  }

  @Command(
      name = "restore",
      description =
          "Add a backup's snapshots, indexes and results to a running cluster of any size.",
      footer = {
        "%nExample:",
        "  deltaspan backup restore s3://acme/deltaspan/january --snapshot roads"
      })
  void restoreBackup(@Mixin Selection selection, @Mixin BackupIdOption backupId) {
    runBackupJob("restore", selection, backupId.value);
  }

  private void runBackupJob(String kind, Selection selection, @Nullable String backupId) {
    SubmissionOptions options = new SubmissionOptions();
    options.noWait = selection.noWait;
    runJob(
        kind,
        new BackupRequest(
            selection.location, selection.snapshots, backupId, selection.priority.value),
        options);
  }
}
