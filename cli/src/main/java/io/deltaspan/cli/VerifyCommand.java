package io.deltaspan.cli;

import io.deltaspan.api.Job;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.client.DeltaspanClient;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Check a stored result by certificate, on the cluster. Exits with 1 if it is wrong.",
    footer = {"%nExample:", "  deltaspan verify JOB --source 17"})
final class VerifyCommand extends BaseCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB", description = "A complete sssp or mst job.")
  String jobId;

  @Option(
      names = "--source",
      parameterConsumer = VertexIdConsumer.class,
      paramLabel = "ID",
      description = "Check only this source. Repeatable.")
  @Nullable List<String> sources;

  @Mixin PriorityOption priority;

  @Override
  public Integer call() {
    DeltaspanClient client = createClient();
    Job job =
        awaitCompletion(
            client, client.submitVerify(new VerifyRequest(jobId, sources, priority.value)));
    printJob(job);
    return isValid(job) ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  static boolean isValid(Job verification) {
    return verification.summary() != null && Boolean.TRUE.equals(verification.summary().valid());
  }
}
