package io.deltaspan.cli;

import io.deltaspan.api.SsspRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Compute the distances from each source to every vertex.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  deltaspan sssp roads --source 17 --source 42",
      "  deltaspan sssp roads --sources-file depots.txt --no-wait --json"
    })
final class SsspCommand extends BaseCommand implements Runnable {
  @Parameters(paramLabel = "SNAPSHOT", description = "The graph's name.")
  String snapshot;

  @Option(
      names = "--source",
      parameterConsumer = VertexIdConsumer.class,
      paramLabel = "ID",
      description = "A source vertex. Repeatable.")
  @Nullable List<String> sources;

  @Option(
      names = "--sources-file",
      paramLabel = "FILE",
      description = "One source per line, or a CSV or Parquet table.")
  @Nullable Path sourcesFile;

  @Option(
      names = "--targets-file",
      paramLabel = "FILE",
      description = "Also store the table of these vertices, which makes its export faster.")
  @Nullable Path targetsFile;

  @Option(
      names = "--direction",
      paramLabel = "DIRECTION",
      description = "outbound (default), or inbound for the distances to each source.")
  SsspRequest.@Nullable Direction direction;

  @Mixin ListOptions lists;

  @Option(
      names = "--skip-unknown-ids",
      description = "Skip unknown sources and targets, with a note.")
  boolean skipUnknownIds;

  @Option(
      names = "--delta",
      paramLabel = "D",
      description = "The initial bucket width (default: automatic). Affects only the time.")
  @Nullable String delta;

  @Option(names = "--no-index", description = "Search the full graph. Affects only the time.")
  boolean noIndex;

  @Mixin SubmissionOptions submission;

  @Mixin PriorityOption priority;

  @Override
  public void run() {
    List<String> ids =
        Objects.requireNonNullElse(
            lists.collectVertexIds(
                sources, sourcesFile, () -> createClient().getSnapshot(snapshot), getConsole()),
            List.of());
    requireUsage(!ids.isEmpty(), "name at least one source with --source or --sources-file");
    List<String> targets =
        lists.readTargets(targetsFile, () -> createClient().getSnapshot(snapshot), getConsole());
    runJob(
        "sssp",
        new SsspRequest(snapshot, ids, delta, noIndex, priority.value)
            .withTargets(targets)
            .withSkipUnknownIds(skipUnknownIds)
            .withDirection(direction),
        submission);
  }
}
