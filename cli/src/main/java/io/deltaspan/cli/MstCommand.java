package io.deltaspan.cli;

import io.deltaspan.api.MstRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Compute the minimum spanning forest. Direction is ignored; ties go to the lower edge id.",
    footer = {"%nExample:", "  deltaspan mst roads --json"})
final class MstCommand extends BaseCommand implements Runnable {
  @Parameters(paramLabel = "SNAPSHOT", description = "The graph's name.")
  String snapshot;

  @Mixin SubmissionOptions submission;

  @Mixin PriorityOption priority;

  @Override
  public void run() {
    runJob("mst", new MstRequest(snapshot, priority.value), submission);
  }
}
