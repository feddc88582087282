package io.deltaspan.cli;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.Snapshot;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Write a result as CSV or Parquet. The output appears only when it is whole.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  deltaspan export JOB --output distances.parquet",
      "  deltaspan export JOB --targets-file customers.txt --output table.csv",
      "  deltaspan export JOB --source 17 --max-distance 3600 --output -",
      "  deltaspan export JOB --nearest --output catchments.parquet",
      "  deltaspan export JOB --server-output monday --format parquet"
    })
final class ExportCommand extends BaseCommand implements Runnable {
  static final String VERBATIM_IDS_DESCRIPTION =
      "In CSV, write text ids such as =A1 without the apostrophe that stops a spreadsheet from running them.";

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
      names = "--format",
      paramLabel = "csv|parquet",
      description =
          "The format (default: parquet if the output ends in .parquet or .pq, else csv).")
  @Nullable String format;

  @Option(names = "--source", paramLabel = "ID", description = "Only this source. Repeatable.")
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

  @Option(names = "--max-distance", paramLabel = "D", description = "Only distances up to D.")
  @Nullable String maxDistance;

  @Option(
      names = "--nearest",
      description = "Only each vertex's nearest source; of equally near ones, the job's first.")
  boolean nearest;

  @Option(names = "--verbatim-ids", description = VERBATIM_IDS_DESCRIPTION)
  boolean verbatimIds;

  @Override
  public void run() {
    requireUsage(
        (outputFile == null) != (serverOutput == null), "pass either --output or --server-output");
    Console console = getConsole();
    ProgressListener listener = console.createProgressListener(jobId);
    if (serverOutput != null) {
      ServerExport export =
          createClient().exportOnServer(jobId, serverOutput, createRequest(serverOutput), listener);
      console.printResult(export, export.directory());
    } else if (outputFile != null) {
      exportToClient(outputFile, createRequest(outputFile.toString()), listener);
    }
  }

  private void exportToClient(Path file, ExportRequest request, ProgressListener listener) {
    Console console = getConsole();
    if (file.toString().equals("-")) {
      requireUsage(!console.json(), "--json and --output - both use standard output");
      try {
        createClient().exportResult(jobId, request, console.output(), listener);
      } catch (IOException failure) {
        throw Console.describeOutputFailure(failure);
      }
    } else {
      createClient().exportResult(jobId, request, file, listener);
      if (console.json()) {
        console.printResult(Map.of("output", file.toString()), "");
      }
    }
  }

  private ExportRequest createRequest(String outputName) {
    String lowerCaseName = outputName.toLowerCase(Locale.ROOT);
    requireUsage(
        !lowerCaseName.matches(".*\\.(gz|zst|zip|xlsx?|json)"),
        "the output is " + outputName + ", but only Parquet and uncompressed CSV can be written");
    String impliedFormat = lowerCaseName.matches(".*\\.(parquet|pq)") ? "parquet" : "csv";
    List<String> sourceIds = collectVertexIds(sources, sourcesFile, this::fetchSnapshot);
    requireUsage(sourceIds == null || !sourceIds.isEmpty(), sourcesFile + " lists no source");
    return new ExportRequest(
        sourceIds,
        collectVertexIds(null, targetsFile, this::fetchSnapshot),
        maxDistance,
        nearest,
        Objects.requireNonNullElse(format, impliedFormat),
        verbatimIds);
  }

  private Snapshot fetchSnapshot() {
    DeltaspanClient client = createClient();
    return client.getSnapshot(client.getJob(jobId).snapshot());
  }
}
