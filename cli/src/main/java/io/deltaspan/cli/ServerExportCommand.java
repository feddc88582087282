package io.deltaspan.cli;

import io.deltaspan.api.UnfinishedExport;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "List and cancel the exports that were started with export --server-output.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", "  deltaspan server-export list"})
final class ServerExportCommand extends BaseCommand {
  @Command(
      name = "list",
      description = "List the exports that are running or interrupted.",
      footer = {"%nExample:", "  deltaspan server-export list --json"})
  void listExports() {
    List<UnfinishedExport> exports = createClient().listServerExports();
    TextTable table =
        new TextTable()
            .addRow("name", "state", "job_id", "user", "started_at", "parts", "size_bytes");
    for (UnfinishedExport export : exports) {
      table.addRow(
          export.name(),
          export.state(),
          export.jobId(),
          export.user(),
          export.startedAt(),
          export.finishedPartCount() + "/" + export.partCount(),
          export.sizeBytes());
    }
    getConsole().printResult(exports, table.toString());
  }

  @Command(
      name = "cancel",
      description = "Stop an unfinished export, and delete its parts.",
      footer = {"%nExample:", "  deltaspan server-export cancel monday"})
  void cancelExport(
      @Parameters(paramLabel = "NAME", description = "The value of --server-output.") String name) {
    createClient().cancelServerExport(name);
    getConsole().printResult(Map.of("cancelled", name), "cancelled export " + name);
  }
}
