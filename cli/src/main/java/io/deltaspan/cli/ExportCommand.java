package io.deltaspan.cli;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.cli.launcher.ByteSizeConverter;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Write a result as CSV, Parquet or GeoJSON. The output appears only when it is whole.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  deltaspan export JOB --output distances.parquet",
      "  deltaspan export JOB --targets-file customers.txt --output table.csv",
      "  deltaspan export JOB --source 17 --max-distance 3600 --output -",
      "  deltaspan export JOB --nearest --output catchments.parquet",
      "  deltaspan export JOB --pairs-file orders.csv --routes --output routes.parquet",
      "  deltaspan export JOB --targets-file customers.txt --sum km,toll --output costs.csv",
      "  deltaspan export JOB --server-output monday --format parquet"
    })
final class ExportCommand extends BaseCommand implements Runnable {
  static final String VERBATIM_IDS_DESCRIPTION =
      "In CSV, write text ids such as =A1 without the apostrophe that stops a spreadsheet from running them.";

  static final Pattern PARQUET_NAME = Pattern.compile("(?i).*\\.(parquet|pq)");
  static final Pattern UNSUPPORTED_NAME =
      Pattern.compile("(?i).*\\.(gz|zst|xz|bz2|zip|xlsx?|json)");

  /** An extension has a letter, so {@code run-1.5} has none. */
  private static final Pattern UNKNOWN_EXTENSION =
      Pattern.compile("(?i)[^/]\\.(?!(csv|parquet|pq|geojson)$)\\d*[a-z][a-z\\d]*$");

  @Parameters(paramLabel = "JOB", description = "A complete sssp or mst job.")
  String jobId;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "A file, or - for standard output.")
  @Nullable Path outputFile;

  @Option(
      names = "--server-output",
      paramLabel = "NAME",
      description =
          "A new directory in the nodes' export directory, to which all write part files.")
  @Nullable String serverOutput;

  @Option(
      names = "--max-size",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description =
          "Refuse a --server-output that is larger than SIZE, such as 2t (default: 256g).")
  @Nullable Long maxSizeBytes;

  @Option(
      names = "--format",
      paramLabel = "csv|parquet|geojson",
      description =
          "The format (default: by the extension .csv, .parquet, .pq or .geojson; csv without one).")
  @Nullable String format;

  @Option(
      names = "--source",
      parameterConsumer = VertexIdConsumer.class,
      paramLabel = "ID",
      description = "Only this source. Repeatable.")
  @Nullable List<String> sources;

  @Option(
      names = "--sources-file",
      paramLabel = "FILE",
      description = "Only these sources, one per line.")
  @Nullable Path sourcesFile;

  @Option(
      names = "--targets-file",
      paramLabel = "FILE",
      description = "Only these vertices, one per line; unreachable ones get an empty distance.")
  @Nullable Path targetsFile;

  @Option(
      names = "--pairs-file",
      paramLabel = "FILE",
      description = "Only the pairs in this table of source,vertex.")
  @Nullable Path pairsFile;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "COLUMN",
      description =
          "The columns of a pair's source and vertex, as ROLE=NAME or as these roles in order (default: by their names).")
  List<String> pairColumns = List.of();

  @Mixin ListOptions lists;

  @Option(
      names = "--skip-unknown-ids",
      description = "Skip unknown targets and pairs, with a note.")
  boolean skipUnknownIds;

  @Option(names = "--max-distance", paramLabel = "D", description = "Only distances up to D.")
  @Nullable String maxDistance;

  @Option(
      names = "--nearest",
      description = "Only each vertex's nearest source; of equally near ones, the job's first.")
  boolean nearest;

  @Option(
      names = "--nearest-count",
      paramLabel = "K",
      description = "Only each vertex's K nearest sources, with their rank.")
  @Nullable Integer nearestCount;

  @Option(names = "--omit-unreached", description = "Omit the rows that have no distance.")
  boolean omitUnreached;

  @Option(
      names = "--base",
      paramLabel = "JOB",
      description = "Only the rows whose distance differs from that in this job.")
  @Nullable String baseJobId;

  @Option(names = "--routes", description = "Write the edges of each row's route instead.")
  boolean routes;

  @Option(names = "--predecessors", description = "Add the last edge of each row's route.")
  boolean predecessors;

  @Option(
      names = "--sum",
      split = ",",
      paramLabel = "NAME",
      description = VertexQuery.SUM_DESCRIPTION)
  @Nullable List<String> sumNames;

  @Option(names = "--geometry", description = "Add each vertex's point, or each edge's line.")
  boolean geometry;

  @Option(names = "--verbatim-ids", description = VERBATIM_IDS_DESCRIPTION)
  boolean verbatimIds;

  @Override
  public void run() {
    requireUsage(
        (outputFile == null) != (serverOutput == null), "pass either --output or --server-output");
    requireUsage(maxSizeBytes == null || serverOutput != null, "--max-size needs --server-output");
    Console console = getConsole();
    ProgressListener listener = console.createProgressListener(jobId);
    if (serverOutput != null) {
      ServerExportRequest request =
          new ServerExportRequest(serverOutput, createRequest(serverOutput), maxSizeBytes, true);
      ServerExport export = createClient().exportOnServer(jobId, request, listener);
      console.printResult(export, export.directory());
    } else if (outputFile != null) {
      requireKnownExtension(outputFile, format);
      ExportRequest request = createRequest(outputFile.toString());
      DeltaspanClient client = createClient();
      console.writeOutput(
          outputFile, output -> client.exportResult(jobId, request, output, listener));
    }
  }

  static void requireKnownExtension(Path outputFile, @Nullable String format) {
    requireUsage(
        format != null || !UNKNOWN_EXTENSION.matcher(outputFile.toString()).find(),
        "the extension of "
            + outputFile
            + " names no format; end the name in .csv or .parquet, or pass --format");
  }

  /** Returns {@code format}, or else the one that the name implies. */
  static String selectFormat(String outputName, @Nullable String format) {
    requireUsage(
        !UNSUPPORTED_NAME.matcher(outputName).matches(),
        "the output is " + outputName + ", but only Parquet and uncompressed CSV can be written");
    String textFormat = outputName.matches("(?i).*\\.geojson") ? "geojson" : "csv";
    return Objects.requireNonNullElse(
        format, PARQUET_NAME.matcher(outputName).matches() ? "parquet" : textFormat);
  }

  private ExportRequest createRequest(String outputName) {
    String selectedFormat = selectFormat(outputName, format);
    List<String> sourceIds =
        lists.collectVertexIds(sources, sourcesFile, this::fetchSnapshot, getConsole());
    requireUsage(sourceIds == null || !sourceIds.isEmpty(), sourcesFile + " lists no source");
    requireUsage(pairColumns.isEmpty() || pairsFile != null, "--columns needs --pairs-file");
    ExportRequest filters =
        new ExportRequest(
            sourceIds,
            lists.readTargets(targetsFile, this::fetchSnapshot, getConsole()),
            maxDistance,
            nearest,
            selectedFormat,
            verbatimIds);
    return filters.withChanges(
        export -> {
          if (pairsFile != null) {
            export.pairs =
                lists.readPairs(
                    pairsFile, pairColumns, isInbound(), this::fetchSnapshot, getConsole());
          }
          export.nearestCount = nearestCount;
          export.base = baseJobId;
          export.omitUnreached = omitUnreached;
          export.skipUnknownIds = skipUnknownIds;
          export.routes = routes;
          export.predecessors = predecessors;
          export.sum = sumNames;
          export.geometry = geometry || selectedFormat.equals("geojson");
        });
  }

  private boolean isInbound() {
    Job.Summary summary = createClient().getJob(jobId).summary();
    return summary != null && summary.direction() == SsspRequest.Direction.INBOUND;
  }

  private Snapshot fetchSnapshot() {
    DeltaspanClient client = createClient();
    return client.getSnapshot(client.getJob(jobId).snapshot());
  }
}
