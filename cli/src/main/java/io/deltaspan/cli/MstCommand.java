package io.deltaspan.cli;

import io.deltaspan.api.MstRequest;
import io.deltaspan.client.DeltaspanClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Compute the minimum spanning forest. Direction is ignored; ties go to the lower edge id.",
    footer = {"%nExample:", "  deltaspan mst roads --json"})
final class MstCommand extends BaseCommand implements Runnable {
  @Parameters(paramLabel = "SNAPSHOT", description = "The graph's name.")
  String snapshot;

  @Option(names = "--no-wait", description = "Print the job's id as soon as it is accepted.")
  boolean noWait;

  @Override
  public void run() {
    DeltaspanClient client = createClient();
    reportSubmission(client, client.submitMst(new MstRequest(snapshot)), noWait);
  }
}
