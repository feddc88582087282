package io.deltaspan.cli;

import io.deltaspan.api.MstRequest;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Compute the minimum spanning forest. Direction is ignored; ties go to the lower edge id.",
    footer = {
      "%nExamples:",
      "  deltaspan mst roads --json",
      "  deltaspan mst roads --terminals-file depots.txt"
    })
final class MstCommand extends BaseCommand implements Runnable {
  @Parameters(paramLabel = "SNAPSHOT", description = "The graph's name.")
  String snapshot;

  @Option(
      names = "--terminals-file",
      paramLabel = "FILE",
      description =
          "Connect only these vertices, by Mehlhorn's method. Not exact: the tree weighs at most twice the optimum.")
  @Nullable Path terminalsFile;

  @Mixin ListOptions lists;
  @Mixin SubmissionOptions submission;

  @Mixin PriorityOption priority;

  @Override
  public void run() {
    List<String> terminals =
        lists.collectVertexIds(
            null, terminalsFile, () -> createClient().getSnapshot(snapshot), getConsole());
    runJob("mst", new MstRequest(snapshot, priority.value).withTerminals(terminals), submission);
  }
}
