package io.deltaspan.cli;

import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.SnapshotLoad;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code load} and {@code snapshot derive} share. */
final class InputOptions {
  static final String MISSING_NEWLINE_DESCRIPTION =
      "Accept piped text, or a short last row, without a final newline.";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "A name not yet in use. Required, except for a dry run.")
  @Nullable String name;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "COLUMN",
      description =
          "The columns, in order (edge_id,source,target,weight) or as ROLE=NAME. Further roles are reverse_weight and direction; ROLE=- uses no column.")
  @Nullable List<String> columns;

  @Option(
      names = "--vertices",
      paramLabel = "FILE",
      description = "A table of vertex,longitude,latitude in WGS 84, for snap and --geometry.")
  List<Path> vertices = new ArrayList<>();

  @Option(
      names = "--vertex-columns",
      split = ",",
      paramLabel = "ROLE=NAME",
      description = "The columns of --vertices, as in vertex=id,longitude=x,latitude=y.")
  @Nullable List<String> vertexColumns;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description =
          "Skip the first N lines of each text file; of several, not those with their header in these lines.")
  @Nullable Integer skipLineCount;

  @Option(
      names = "--keep-totals",
      description = "Read a row that looks like a total of others as data.")
  boolean keepTotals;

  @Option(
      names = "--weight-decimals",
      paramLabel = "N",
      description = "Round weights to N decimals.")
  @Nullable Integer weightDecimals;

  @Option(
      names = "--id-type",
      paramLabel = "TYPE",
      description = "auto (default), integer or text.")
  @Nullable String idType;

  @Option(
      names = "--decimal-separator",
      paramLabel = "CHARACTER",
      description = "The decimal mark of weights, '.' or ','. The other one separates thousands.")
  @Nullable String decimalSeparator;

  @Option(
      names = "--default-weight",
      paramLabel = "W",
      description = "The weight of rows that have none, and of files without a weight column.")
  @Nullable String defaultWeight;

  @Option(names = "--skip-missing-weights", description = "Skip the rows that have no weight.")
  boolean skipMissingWeights;

  @Option(
      names = "--direction-values",
      split = ",",
      paramLabel = "VALUE=MEANING",
      description = "What values of the direction column mean: forward, backward, both or none.")
  @Nullable List<String> directionValues;

  @Option(
      names = "--normalize-ids",
      description =
          "Read the spellings of an id, such as 2 and 2.0, or NFC and NFD, as one vertex.")
  boolean normalizeIds;

  @Option(names = "--allow-missing-newline", description = MISSING_NEWLINE_DESCRIPTION)
  boolean allowMissingNewline;

  @Option(
      names = "--allow-uncommitted-files",
      description =
          "Accept Spark's parts without their _SUCCESS marker, and named files of a table format.")
  boolean allowUncommittedFiles;

  @Option(
      names = "--all-partitions",
      description = "Load the union of a directory's dated partitions.")
  boolean allPartitions;

  @Option(
      names = "--server-side",
      description = "The nodes read FILE from their import directories; nothing is uploaded.")
  boolean serverSide;

  @Option(names = "--wait-for-index", description = "Also wait until the index is built.")
  boolean waitForIndex;

  @Option(
      names = "--if-absent",
      description =
          "If NAME exists or is being loaded, show that snapshot; fail unless you loaded it from the same content and options.")
  boolean ifAbsent;

  @Mixin PriorityOption priority;

  LoadOptions createOptions(@Nullable Boolean directed) {
    return new LoadOptions(Objects.requireNonNullElse(name, ""), directed)
        .withColumns(columns)
        .withVertexColumns(vertexColumns)
        .withSkipLines(skipLineCount)
        .withKeepTotals(keepTotals)
        .withWeightDecimals(weightDecimals)
        .withIdType(idType)
        .withDecimalSeparator(decimalSeparator)
        .withDefaultWeight(defaultWeight)
        .withSkipMissingWeights(skipMissingWeights)
        .withDirectionValues(directionValues)
        .withNormalizeIds(normalizeIds)
        .withAllowMissingNewline(allowMissingNewline)
        .withAllowUncommittedFiles(allowUncommittedFiles)
        .withAllPartitions(allPartitions)
        .withPriority(priority.value);
  }

  /** Runs and closes {@code load}, and prints its snapshot. */
  void runLoad(
      BaseCommand command,
      DeltaspanClient client,
      SnapshotLoad load,
      boolean allowMissingFingerprint) {
    BaseCommand.requireUsage(name != null, "pass --name NAME, the name of the new snapshot");
    try (load) {
      if (!ifAbsent) {
        load.createSnapshot();
      } else if (!load.createIfAbsent(allowMissingFingerprint)) {
        command
            .getConsole()
            .printNote("note: snapshot '" + name + "' already exists; nothing was loaded");
      }
    }
    command.reportSnapshot(client, load.getSnapshot(), waitForIndex);
  }
}
