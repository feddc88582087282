package io.deltaspan.cli;

import io.deltaspan.api.Distance;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "Print one distance of a complete sssp job, or \"unreachable\".",
    footer = {"%nExample:", "  deltaspan distance JOB 17 90210"})
final class DistanceCommand extends BaseCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "JOB", description = "A complete sssp job.")
  String jobId;

  @Parameters(index = "1", paramLabel = "SOURCE", description = "One of the job's sources.")
  String source;

  @Parameters(index = "2", paramLabel = "VERTEX", description = "Any vertex of the snapshot.")
  String vertex;

  @Override
  public void run() {
    Distance distance = createClient().getDistance(jobId, source, vertex);
    getConsole()
        .printResult(distance, Objects.requireNonNullElse(distance.distance(), "unreachable"));
  }
}
