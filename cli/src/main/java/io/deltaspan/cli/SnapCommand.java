package io.deltaspan.cli;

import io.deltaspan.api.SnapRequest;
import io.deltaspan.api.SnappedPoints;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.schema.PointTable;
import io.deltaspan.tables.schema.TableOptions;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Add the nearest vertex, and its distance in meters, to a table of points. The output is a list of sources or targets.",
    sortOptions = false,
    footer = {
      "%nExample:",
      "  deltaspan snap roads depots.csv --max-snap-distance 500 --output snapped.csv"
    })
final class SnapCommand extends BaseCommand implements Runnable {
  @Parameters(
      index = "0",
      paramLabel = "SNAPSHOT",
      description = "A graph that was loaded with --vertices.")
  String snapshot;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "A CSV or Parquet table with longitude and latitude in WGS 84.")
  Path file;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A .csv or .parquet file, or - for standard output.")
  Path outputFile;

  @Option(
      names = "--max-snap-distance",
      paramLabel = "METERS",
      description = "A point that is farther from every vertex gets none.")
  @Nullable Double maxSnapDistance;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "ROLE=NAME",
      description = "The columns of the points, as in longitude=x,latitude=y.")
  @Nullable List<String> columns;

  @Option(names = "--skip-lines", paramLabel = "N", description = "Skip the first N lines of FILE.")
  int skipLineCount;

  @Option(
      names = "--decimal-separator",
      paramLabel = ".|,",
      description = "Whether a column of text has 1.250 for 1.25 or, with ',', for 1250.")
  @Nullable String decimalSeparator;

  @Option(names = "--keep-totals", description = "Read a row that is labelled like a total.")
  boolean keepTotals;

  @Option(names = "--allow-missing-newline", description = InputOptions.MISSING_NEWLINE_DESCRIPTION)
  boolean allowMissingNewline;

  @Option(names = "--verbatim-ids", description = ExportCommand.VERBATIM_IDS_DESCRIPTION)
  boolean verbatimIds;

  @Override
  public void run() {
    requireUsage(
        maxSnapDistance == null || (maxSnapDistance >= 0 && Double.isFinite(maxSnapDistance)),
        "--max-snap-distance must be a non-negative number");
    ExportCommand.requireKnownExtension(outputFile, null);
    TableFormat format = TableFormat.parse(ExportCommand.selectFormat(outputFile.toString(), null));
    requireUsage(
        format == TableFormat.CSV || format == TableFormat.PARQUET,
        "snap writes only CSV and Parquet");
    Console console = getConsole();
    PointTable table =
        new PointTable(
            file,
            columns,
            decimalSeparator,
            TableOptions.create(skipLineCount, keepTotals, allowMissingNewline),
            format);
    DeltaspanClient client = createClient();
    boolean hasTextIds = client.getSnapshot(snapshot).idType().equals("text");
    List<SnappedPoints.Point> points =
        client.snapPoints(
            snapshot,
            new SnapRequest(table.longitudes, table.latitudes, maxSnapDistance),
            console.createProgressListener(snapshot));
    List<String> vertices =
        points.stream().map(point -> Objects.requireNonNullElse(point.vertex(), "")).toList();
    List<String> distances =
        points.stream()
            .map(
                point ->
                    point.snapDistance() == null
                        ? ""
                        : BigDecimal.valueOf(point.snapDistance())
                            .stripTrailingZeros()
                            .toPlainString())
            .toList();
    int unsnappedCount = Collections.frequency(vertices, "");
    if (unsnappedCount > 0) {
      console.printNote(
          "note: %d of %d points have no vertex within --max-snap-distance"
              .formatted(unsnappedCount, points.size()));
    }
    byte[] content = table.encodeFile(vertices, hasTextIds, distances, verbatimIds);
    console.printNotes(table.notes);
    if (console.writeFile(
            outputFile, output -> TableFormat.writeRange(output, content, 0, content.length))
        && console.json()) {
      console.printResult(
          Map.of(
              "output",
              outputFile.toString(),
              "point_count",
              points.size(),
              "unsnapped_count",
              unsnappedCount),
          "");
    }
  }
}
