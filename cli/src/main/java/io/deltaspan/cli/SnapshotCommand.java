package io.deltaspan.cli;

import io.deltaspan.api.Snapshot;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "List, show and delete snapshots.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", "  deltaspan snapshot show roads --json"})
final class SnapshotCommand extends BaseCommand {
  @Command(
      name = "list",
      description = "List all snapshots.",
      footer = {"%nExample:", "  deltaspan snapshot list"})
  void listSnapshots() {
    List<Snapshot> snapshots = createClient().listSnapshots();
    getConsole().printResult(snapshots, TextFormats.formatSnapshots(snapshots));
  }

  @Command(
      name = "show",
      description = "Show a snapshot's size, weight type and index state.",
      footer = {"%nExample:", "  deltaspan snapshot show roads --json"})
  void showSnapshot(
      @Parameters(paramLabel = "NAME", description = "The snapshot's name.") String name) {
    reportSnapshot(createClient(), name, false);
  }

  @Command(
      name = "delete",
      description = "Delete a snapshot that no job or result uses.",
      footer = {"%nExample:", "  deltaspan snapshot delete roads"})
  void deleteSnapshot(
      @Parameters(paramLabel = "NAME", description = "The snapshot's name.") String name) {
    createClient().deleteSnapshot(name);
    getConsole().printResult(Map.of("deleted", List.of(name)), "deleted snapshot " + name);
  }
}
