package io.deltaspan.cli;

import io.deltaspan.api.Change;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.SnapshotLoad;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "derive",
    description =
        "Store a snapshot with changed edges as a new one, which shares all else with it.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  deltaspan snapshot derive roads --name roads-mon --update-weights times.csv",
      "  deltaspan snapshot derive roads --name what-if --remove-edges bridge.txt"
    })
final class DeriveCommand extends BaseCommand implements Runnable {
  @Parameters(paramLabel = "BASE", description = "The snapshot to start from. It does not change.")
  String base;

  @Option(
      names = "--update-weights",
      paramLabel = "FILE",
      description = "A table with edge_id and any of the base's weight columns.")
  List<Path> updates = new ArrayList<>();

  @Option(names = "--remove-edges", paramLabel = "FILE", description = "A list of edge ids.")
  List<Path> removals = new ArrayList<>();

  @Option(
      names = "--add-edges",
      paramLabel = "FILE",
      description = "An edge list. Rows without ids continue from the largest id ever used.")
  List<Path> additions = new ArrayList<>();

  @Option(
      names = "--update-attributes",
      paramLabel = "FILE",
      description = "A table with edge_id and any of the base's attributes.")
  List<Path> attributeUpdates = new ArrayList<>();

  @Mixin InputOptions input;

  @Option(
      names = "--update-columns",
      split = ",",
      paramLabel = "COLUMN",
      description = "--columns of the new weights, if edges are added too.")
  @Nullable List<String> updateColumns;

  @Option(
      names = "--remove-columns",
      split = ",",
      paramLabel = "COLUMN",
      description = "--columns of the removed edges, if there is another change too.")
  @Nullable List<String> removeColumns;

  @Override
  public void run() {
    Map<Change, List<Path>> changes =
        Map.of(
            Change.UPDATE_WEIGHTS,
            updates,
            Change.REMOVE_EDGES,
            removals,
            Change.ADD_EDGES,
            additions,
            Change.UPDATE_ATTRIBUTES,
            attributeUpdates,
            Change.SET_VERTICES,
            input.vertices);
    requireUsage(
        !changes.values().stream().allMatch(List::isEmpty),
        "pass --update-weights, --remove-edges, --add-edges, --update-attributes or --vertices");
    DeltaspanClient client = createClient();
    SnapshotLoad load =
        client.prepareDerivation(
            base,
            changes,
            input.serverSide,
            input
                .createOptions(null)
                .withUpdateColumns(updateColumns)
                .withRemoveColumns(removeColumns),
            getConsole().createProgressListener("derive"));
    input.runLoad(this, client, load, false);
  }
}
