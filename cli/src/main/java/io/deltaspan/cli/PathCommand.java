package io.deltaspan.cli;

import io.deltaspan.api.ShortestPath;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.CsvText;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Print the edges of a shortest path as CSV, in the direction of travel.",
      "An unreachable vertex gives only the header, and a note on standard error."
    },
    footer = {"%nExample:", "  deltaspan path JOB 17 90210"})
final class PathCommand extends BaseCommand implements Runnable {
  @Mixin VertexQuery query;

  @Option(names = "--verbatim-ids", description = ExportCommand.VERBATIM_IDS_DESCRIPTION)
  boolean verbatimIds;

  @Override
  public void run() {
    ShortestPath path =
        createClient().getPath(query.jobId, query.source, query.vertex, query.sumNames);
    if (path.distance() == null) {
      getConsole()
          .printNote(
              "note: unreachable; the job has no path between the source %s and the vertex %s"
                  .formatted(query.source, query.vertex));
    }
    if (!getConsole().json() && !verbatimIds) {
      path.edges().stream()
          .flatMap(edge -> Stream.of(edge.source(), edge.target()))
          .filter(CsvText::needsApostrophe)
          .findFirst()
          .ifPresent(
              id -> getConsole().printNote("note: " + CsvIdNote.ESCAPED.describeExample(id)));
    }
    Stream<String> rows =
        path.edges().stream()
            .map(
                edge ->
                    String.join(
                        ",",
                        edge.edgeId(),
                        CsvText.encodeField(edge.source(), verbatimIds),
                        CsvText.encodeField(edge.target(), verbatimIds),
                        edge.weight(),
                        edge.distance() + VertexQuery.formatSums(edge.sums())));
    String header =
        Stream.concat(
                Stream.of("edge_id,source,target,weight,distance"),
                query.sumNames.stream()
                    .distinct()
                    .map(name -> name.matches("(?i)weight|distance") ? name + "_sum" : name))
            .collect(Collectors.joining(","));
    getConsole()
        .printResult(
            path, Stream.concat(Stream.of(header), rows).collect(Collectors.joining("\n")));
  }
}
