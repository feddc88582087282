package io.deltaspan.cli;

import io.deltaspan.api.FlowRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.tables.schema.LocalFile;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Sum a table of demands over their routes, and write the flow of each used arc.",
    sortOptions = false,
    footer = {
      "%nExample:",
      "  deltaspan flows JOB --demand-file orders.csv --output flows.parquet"
    })
final class FlowsCommand extends BaseCommand implements Runnable {
  @Parameters(paramLabel = "JOB", description = "A complete sssp job.")
  String jobId;

  @Option(
      names = "--demand-file",
      required = true,
      paramLabel = "FILE",
      description = "A CSV or Parquet table of source,vertex,demand.")
  Path demandFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A file, or - for standard output.")
  Path outputFile;

  @Option(
      names = "--format",
      paramLabel = "csv|parquet|geojson",
      description = "The format (default: by the extension).")
  @Nullable String format;

  @Option(names = "--geometry", description = "Add the line of each arc.")
  boolean geometry;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "COLUMN",
      description =
          "The columns of the source, vertex and demand, as ROLE=NAME or as these roles in order (default: by their names).")
  List<String> columns = List.of();

  @Option(
      names = "--skip-unknown-ids",
      description = "Skip the rows with unknown ids, with a note.")
  boolean skipUnknownIds;

  @Option(names = "--skip-lines", paramLabel = "N", description = "Skip the table's first N lines.")
  int skipLineCount;

  @Option(names = "--keep-totals", description = "Read a row that is labelled like a total.")
  boolean keepTotals;

  @Option(names = "--allow-missing-newline", description = InputOptions.MISSING_NEWLINE_DESCRIPTION)
  boolean allowMissingNewline;

  @Option(
      names = "--decimal-separator",
      paramLabel = ".|,",
      description = "The decimal mark of the demands (default: detected).")
  @Nullable String decimalSeparator;

  @Option(names = "--verbatim-ids", description = ExportCommand.VERBATIM_IDS_DESCRIPTION)
  boolean verbatimIds;

  @Override
  public void run() {
    ExportCommand.requireKnownExtension(outputFile, format);
    String selectedFormat = ExportCommand.selectFormat(outputFile.toString(), format);
    FlowRequest request =
        new FlowRequest(
            demandFile.toString(),
            columns,
            skipLineCount,
            keepTotals,
            decimalSeparator,
            skipUnknownIds,
            selectedFormat,
            verbatimIds,
            geometry || selectedFormat.equals("geojson"),
            allowMissingNewline,
            LocalFile.isPiped(demandFile));
    Console console = getConsole();
    ProgressListener listener = console.createProgressListener(jobId);
    DeltaspanClient client = createClient();
    console.writeOutput(
        outputFile, output -> client.exportFlows(jobId, request, demandFile, output, listener));
  }
}
