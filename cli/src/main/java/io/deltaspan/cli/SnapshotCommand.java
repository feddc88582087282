package io.deltaspan.cli;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.client.DeltaspanClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "List, show, derive, export, reindex and delete snapshots.",
    subcommands = DeriveCommand.class,
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", "  deltaspan snapshot show roads --json"})
final class SnapshotCommand extends BaseCommand {
  @Command(
      name = "list",
      description = "List snapshots by name.",
      footer = {"%nExample:", "  deltaspan snapshot list"})
  void listSnapshots(
      @Option(names = "--limit", paramLabel = "N", description = "Only the first N snapshots.")
          @Nullable Integer limit,
      @Option(
              names = "--after",
              paramLabel = "NAME",
              description = "Only those after NAME, for the next page.")
          @Nullable String after) {
    requireUsage(limit == null || limit > 0, "--limit must be at least 1, but is " + limit);
    List<Snapshot> snapshots =
        createClient().listSnapshots(Objects.requireNonNullElse(after, ""), limit);
    getConsole().printResult(snapshots, TextFormats.formatSnapshots(snapshots));
  }

  @Command(
      name = "show",
      description = "Show a snapshot's size, weight type and index state.",
      footer = {"%nExample:", "  deltaspan snapshot show roads --json"})
  void showSnapshot(
      @Parameters(paramLabel = "NAME", description = "The snapshot's name.") String name) {
    DeltaspanClient client = createClient();
    reportSnapshot(client, client.getSnapshot(name), false);
  }

  @Command(
      name = "export",
      description = "Write a snapshot's edges, with their ids, as a table that 'load' reads.",
      footer = {"%nExample:", "  deltaspan snapshot export roads --output roads.parquet"})
  void exportSnapshot(
      @Parameters(paramLabel = "NAME", description = "The snapshot's name.") String name,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "FILE",
              description = "A file, or - for standard output.")
          Path outputFile,
      @Option(
              names = "--format",
              paramLabel = "csv|parquet",
              description = "The format (default: by the extension).")
          @Nullable String format,
      @Option(names = "--verbatim-ids", description = ExportCommand.VERBATIM_IDS_DESCRIPTION)
          boolean verbatimIds) {
    ExportCommand.requireKnownExtension(outputFile, format);
    ExportRequest request =
        new ExportRequest(
            null,
            null,
            null,
            null,
            ExportCommand.selectFormat(outputFile.toString(), format),
            verbatimIds);
    DeltaspanClient client = createClient();
    Console console = getConsole();
    console.writeOutput(
        outputFile,
        output ->
            client.exportSnapshot(name, request, output, console.createProgressListener(name)));
  }

  @Command(
      name = "reindex",
      description = "Build a snapshot's index again. Stored results do not change.",
      footer = {"%nExample:", "  deltaspan snapshot reindex roads"})
  void reindexSnapshot(
      @Parameters(paramLabel = "NAME", description = "The snapshot's name.") String name,
      @Option(names = "--no-wait", description = "Print the job's id as soon as it is accepted.")
          boolean noWait,
      @Mixin PriorityOption priority) {
    DeltaspanClient client = createClient();
    Job job = client.submitReindex(name, priority.value);
    if (noWait) {
      getConsole().printResult(job, job.jobId());
    } else {
      reportSnapshot(client, client.getSnapshotOfJob(awaitCompletion(client, job)), false);
    }
  }

  @Command(
      name = "delete",
      description =
          "Delete snapshots that no job or result uses. Stops at the first that cannot be deleted.",
      footer = {"%nExample:", "  deltaspan snapshot delete roads"})
  void deleteSnapshots(
      @Parameters(paramLabel = "NAME", arity = "1..*", description = "A snapshot's name.")
          List<String> names) {
    List<String> distinctNames = names.stream().distinct().toList();
    distinctNames.forEach(createClient()::deleteSnapshot);
    getConsole()
        .printResult(
            Map.of("deleted", distinctNames),
            "deleted snapshot " + String.join(", ", distinctNames));
  }
}
