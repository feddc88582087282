package io.deltaspan.cli;

import picocli.CommandLine.Parameters;

/** The arguments of a command that asks about one source and one vertex of a result. */
final class VertexQuery {
  @Parameters(index = "0", paramLabel = "JOB", description = "A complete sssp job.")
  String jobId;

  @Parameters(index = "1", paramLabel = "SOURCE", description = "One of the job's sources.")
  String source;

  @Parameters(index = "2", paramLabel = "VERTEX", description = "Any vertex of the snapshot.")
  String vertex;
}
