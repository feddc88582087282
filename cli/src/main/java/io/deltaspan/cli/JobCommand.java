package io.deltaspan.cli;

import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "List, show, wait for, cancel and delete jobs.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", "  deltaspan mst roads --no-wait", "  deltaspan job wait job-3 --json"})
final class JobCommand extends BaseCommand {
  @Command(
      name = "list",
      description = "List all jobs.",
      footer = {"%nExample:", "  deltaspan job list --json"})
  void listJobs() {
    List<Job> jobs = createClient().listJobs();
    getConsole().printResult(jobs, TextFormats.formatJobs(jobs));
  }

  @Command(
      name = "show",
      description = "Show a job's state, counters and summary.",
      footer = {"%nExample:", "  deltaspan job show job-3"})
  void showJob(@Parameters(paramLabel = "JOB") String jobId) {
    printJob(createClient().getJob(jobId));
  }

  @Command(
      name = "wait",
      description = "Wait for a job. Fails unless the job completes.",
      footer = {
        "%nExample:",
        "  deltaspan job wait job-3 && deltaspan export job-3 --output distances.csv"
      })
  void waitForJob(@Parameters(paramLabel = "JOB") String jobId) {
    DeltaspanClient client = createClient();
    printJob(awaitCompletion(client, client.getJob(jobId)));
  }

  @Command(
      name = "cancel",
      description = "Cancel a job that has not finished.",
      footer = {"%nExample:", "  deltaspan job cancel job-3"})
  void cancelJob(@Parameters(paramLabel = "JOB") String jobId) {
    printJob(createClient().cancelJob(jobId));
  }

  @Command(
      name = "delete",
      description = "Delete a finished job and its result.",
      footer = {"%nExample:", "  deltaspan job delete job-3"})
  void deleteJob(@Parameters(paramLabel = "JOB") String jobId) {
    createClient().deleteJob(jobId);
    getConsole().printResult(Map.of("deleted", jobId), "deleted job " + jobId);
  }
}
