package io.deltaspan.cli;

import io.deltaspan.api.LoadPreview;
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
      "  deltaspan load report.csv --dry-run --skip-lines 2",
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

  @Mixin InputOptions input;

  @Option(
      names = "--attributes",
      split = ",",
      paramLabel = "NAME",
      description = "Further columns of non-negative numbers, such as km, to sum along routes.")
  @Nullable List<String> attributes;

  @Option(
      names = "--directed",
      description =
          "Each row is one-way, unless a reverse_weight or direction column says otherwise.")
  boolean directed;

  @Option(names = "--undirected", description = "Each row is a two-way edge.")
  boolean undirected;

  @Option(
      names = "--weight-type",
      paramLabel = "TYPE",
      description = "auto (default), or float64 to round after every addition.")
  @Nullable String weightType;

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
      names = "--allow-missing-fingerprint",
      description = "With --if-absent, accept a snapshot whose input was not recorded.")
  boolean allowMissingFingerprint;

  @Option(
      names = "--dry-run",
      description =
          "Print each column's role, the skipped lines and the first edges, and store nothing.")
  boolean dryRun;

  @Override
  public void run() {
    requireUsage(!(directed && undirected), "pass only one of --directed and --undirected");
    LoadOptions options =
        input
            .createOptions((directed || undirected) ? directed : null)
            .withAttributes(attributes)
            .withWeightType(weightType)
            .withIgnoreFirstThruNode(ignoreFirstThruNode)
            .withExpectedEdgeCount(expectedEdgeCount);
    DeltaspanClient client = createClient();
    SnapshotLoad load =
        client.prepareLoad(
            files,
            input.vertices,
            input.serverSide,
            options,
            getConsole().createProgressListener("load"));
    if (!dryRun) {
      input.runLoad(this, client, load, allowMissingFingerprint);
      return;
    }
    try (load) {
      LoadPreview preview = load.previewInput();
      preview.files().forEach(file -> getConsole().printNotes(file.notes()));
      getConsole().printResult(preview, LoadPreviewFormat.formatPreview(preview));
    }
  }
}
