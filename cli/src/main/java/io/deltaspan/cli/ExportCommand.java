package io.deltaspan.cli;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.client.ProgressListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Write a result as CSV. The file appears only when it is whole.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  deltaspan export JOB --output distances.csv",
      "  deltaspan export JOB --source 17 --max-distance 3600 --output -"
    })
final class ExportCommand extends BaseCommand implements Runnable {
  @Parameters(paramLabel = "JOB", description = "A complete sssp or mst job.")
  String jobId;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A file, or - for standard output.")
  Path outputFile;

  @Option(names = "--source", paramLabel = "ID", description = "Only this source. Repeatable.")
  @Nullable List<String> sources;

  @Option(
      names = "--targets-file",
      paramLabel = "FILE",
      description = "Only these vertices, one per line; unreachable ones get an empty distance.")
  @Nullable Path targetsFile;

  @Option(names = "--max-distance", paramLabel = "D", description = "Only distances up to D.")
  @Nullable String maxDistance;

  @Override
  public void run() {
    requireUsage(
        !outputFile.toString().toLowerCase(Locale.ROOT).matches(".*\\.(parquet|gz|zst)"),
        "--output is " + outputFile + ", but only uncompressed CSV can be written");
    Console console = getConsole();
    ExportRequest request =
        new ExportRequest(sources, collectVertexIds(null, targetsFile), maxDistance, null);
    ProgressListener listener = console.createProgressListener("job " + jobId);
    if (outputFile.toString().equals("-")) {
      requireUsage(!console.json(), "--json and --output - both use standard output");
      try {
        createClient().exportResult(jobId, request, console.output(), listener);
      } catch (IOException failure) {
        throw Console.describeOutputFailure(failure);
      }
    } else {
      createClient().exportResult(jobId, request, outputFile, listener);
      if (console.json()) {
        console.printResult(Map.of("output", outputFile.toString()), "");
      }
    }
  }
}
