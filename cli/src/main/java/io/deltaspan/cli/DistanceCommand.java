package io.deltaspan.cli;

import io.deltaspan.api.Distance;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    description = "Print one distance of a complete sssp job, or \"unreachable\".",
    footer = {"%nExample:", "  deltaspan distance JOB 17 90210"})
final class DistanceCommand extends BaseCommand implements Runnable {
  @Mixin VertexQuery query;

  @Override
  public void run() {
    Distance distance =
        createClient().getDistance(query.jobId, query.source, query.vertex, query.sumNames);
    getConsole()
        .printResult(
            distance,
            Objects.requireNonNullElse(distance.distance(), "unreachable")
                + VertexQuery.formatSums(distance.sums()));
  }
}
