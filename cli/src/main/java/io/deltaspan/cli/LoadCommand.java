package io.deltaspan.cli;

import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.SnapshotLoad;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Load edge lists as a new snapshot. Returns once the snapshot is durable.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  deltaspan load roads.csv --name roads --undirected",
      "  deltaspan load parts/ --name lanes --directed --columns from,to,minutes",
      "  deltaspan load edges.parquet --name rail --directed --columns weight=km",
      "  deltaspan load edges.csv.xz --name ports --directed --expected-edge-count 52000"
    })
final class LoadCommand extends BaseCommand implements Runnable {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "CSV, TSV, DIMACS or Matrix Market, plain, gzip, zstd, xz or bzip2; Parquet; a directory of parts; or - for standard input.")
  List<Path> files;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "A name not yet in use.")
  String name;

  @Option(
      names = "--directed",
      description =
          "Each row is one-way, unless a reverse_weight or direction column says otherwise.")
  boolean directed;

  @Option(names = "--undirected", description = "Each row is a two-way edge.")
  boolean undirected;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "COLUMN",
      description =
          "The columns, in order (edge_id,source,target,weight) or as ROLE=NAME. Further roles are reverse_weight and direction; ROLE=- uses no column.")
  @Nullable List<String> columns;

  @Option(
      names = "--weight-type",
      paramLabel = "TYPE",
      description = "auto (default), or float64 to round after every addition.")
  @Nullable String weightType;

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

  @Option(
      names = "--ignore-first-thru-node",
      description = "Let paths pass through the zones of a TNTP network.")
  boolean ignoreFirstThruNode;

  @Option(
      names = "--expected-edge-count",
      paramLabel = "N",
      description = "Fail unless the input has exactly N data rows.")
  @Nullable Long expectedEdgeCount;

  @Option(
      names = "--allow-missing-newline",
      description = "Accept piped text without a final newline.")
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

  @Option(
      names = "--allow-missing-fingerprint",
      description = "With --if-absent, accept a snapshot whose input was not recorded.")
  boolean allowMissingFingerprint;

  @Mixin PriorityOption priority;

  @Override
  public void run() {
    requireUsage(!(directed && undirected), "pass only one of --directed and --undirected");
    Boolean direction = (directed || undirected) ? directed : null;
    LoadOptions options =
        new LoadOptions(name, direction)
            .withColumns(columns)
            .withWeightType(weightType)
            .withWeightDecimals(weightDecimals)
            .withIdType(idType)
            .withDecimalSeparator(decimalSeparator)
            .withDefaultWeight(defaultWeight)
            .withSkipMissingWeights(skipMissingWeights)
            .withDirectionValues(directionValues)
            .withNormalizeIds(normalizeIds)
            .withIgnoreFirstThruNode(ignoreFirstThruNode)
            .withExpectedEdgeCount(expectedEdgeCount)
            .withAllowMissingNewline(allowMissingNewline)
            .withAllowUncommittedFiles(allowUncommittedFiles)
            .withAllPartitions(allPartitions)
            .withPriority(priority.value);
    DeltaspanClient client = createClient();
    try (SnapshotLoad load =
        client.prepareLoad(
            files, serverSide, options, getConsole().createProgressListener("load"))) {
      if (!ifAbsent) {
        load.createSnapshot();
      } else if (!load.createIfAbsent(allowMissingFingerprint)) {
        getConsole().printNote("note: snapshot '" + name + "' already exists; nothing was loaded");
      }
    }
    reportSnapshot(client, name, waitForIndex);
  }
}
