package io.deltaspan.cli;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of a command that asks about one source and one vertex of a result. */
final class VertexQuery {
  static final String SUM_DESCRIPTION = "Add the sum of each of these attributes along the route.";

  @Parameters(index = "0", paramLabel = "JOB", description = "A complete sssp job.")
  String jobId;

  @Parameters(index = "1", paramLabel = "SOURCE", description = "One of the job's sources.")
  String source;

  @Parameters(index = "2", paramLabel = "VERTEX", description = "Any vertex of the snapshot.")
  String vertex;

  @Option(names = "--sum", split = ",", paramLabel = "NAME", description = SUM_DESCRIPTION)
  List<String> sumNames = List.of();

  /** Returns a comma before each of {@code sums}. */
  static String formatSums(@Nullable Map<String, String> sums) {
    return sums == null ? "" : "," + String.join(",", sums.values());
  }
}
