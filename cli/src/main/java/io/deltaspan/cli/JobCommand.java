package io.deltaspan.cli;

import io.deltaspan.api.Job;
import io.deltaspan.api.JobQuery;
import io.deltaspan.api.JobTrace;
import io.deltaspan.client.DeltaspanClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "List, show, wait for, cancel and delete jobs.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", "  deltaspan mst roads --no-wait", "  deltaspan job wait job-3 --json"})
final class JobCommand extends BaseCommand {
  private static final String JOB_DESCRIPTION = "A job id, such as job-3.";
  private static final List<String> STATES =
      List.of("queued", "running", "complete", "failed", "cancelled");

  @Command(
      name = "list",
      description = "List jobs, oldest first.",
      footer = {
        "%nExample:",
        "  deltaspan job list --snapshot roads --state complete --limit 20 --json"
      })
  void listJobs(
      @Option(names = "--snapshot", paramLabel = "NAME", description = "Only this snapshot's jobs.")
          @Nullable String snapshot,
      @Option(
              names = "--state",
              paramLabel = "STATE",
              description = "Only queued, running, complete, failed or cancelled jobs.")
          @Nullable String state,
      @Option(names = "--user", paramLabel = "NAME", description = "Only this user's jobs.")
          @Nullable String user,
      @Option(names = "--limit", paramLabel = "N", description = "Only the latest N of those jobs.")
          @Nullable Integer limit,
      @Option(
              names = "--before",
              paramLabel = "JOB",
              description = "Only jobs older than JOB, for the previous page.")
          @Nullable String before) {
    requireUsage(limit == null || limit > 0, "--limit must be at least 1, but is " + limit);
    requireUsage(
        state == null || STATES.contains(state),
        "--state must be one of " + String.join(", ", STATES) + ", but is '" + state + "'");
    List<Job> jobs =
        createClient()
            .streamJobs(new JobQuery(state, null, snapshot, user, before, limit))
            .toList();
    getConsole().printResult(jobs, TextFormats.formatJobs(jobs));
  }

  @Command(
      name = "show",
      description = "Show a job's state, counters and summary.",
      footer = {"%nExample:", "  deltaspan job show job-3"})
  void showJob(@Parameters(paramLabel = "JOB", description = JOB_DESCRIPTION) String jobId) {
    DeltaspanClient client = createClient();
    Job job = client.getJob(jobId);
    printJob(job);
    if (job.metrics().stepCount() > 0 && !getConsole().json()) {
      Optional.ofNullable(client.getTrace(jobId).slowWorker())
          .ifPresent(note -> getConsole().printNote("note: " + note));
    }
  }

  @Command(
      name = "trace",
      description = "Show when the phases of a job's task stages ended.",
      footer = {"%nExample:", "  deltaspan job trace job-3"})
  void showTrace(@Parameters(paramLabel = "JOB", description = JOB_DESCRIPTION) String jobId) {
    JobTrace trace = createClient().getTrace(jobId);
    getConsole().printResult(trace, TextFormats.formatPhases(trace.phases()));
  }

  @Command(
      name = "wait",
      description = "Wait for a job. Fails unless the job completes.",
      footer = {
        "%nExample:",
        "  deltaspan job wait job-3 && deltaspan export job-3 --output distances.csv"
      })
  void waitForJob(@Parameters(paramLabel = "JOB", description = JOB_DESCRIPTION) String jobId) {
    DeltaspanClient client = createClient();
    printJob(awaitCompletion(client, client.getJob(jobId)));
  }

  @Command(
      name = "cancel",
      description = "Cancel jobs that have not finished.",
      footer = {"%nExample:", "  deltaspan job cancel job-3"})
  void cancelJobs(
      @Parameters(paramLabel = "JOB", arity = "1..*", description = JOB_DESCRIPTION)
          List<String> jobIds) {
    List<Job> jobs = jobIds.stream().distinct().map(createClient()::cancelJob).toList();
    for (Job job : jobs) {
      if (!job.state().equals("cancelled")) {
        getConsole()
            .printNote("note: " + job.jobId() + " had already finished; it stays " + job.state());
      }
    }
    if (jobIds.size() == 1) {
      printJob(jobs.getFirst());
    } else {
      getConsole().printResult(jobs, TextFormats.formatJobs(jobs));
    }
  }

  @Command(
      name = "delete",
      description =
          "Delete finished jobs and their results. Stops at the first that cannot be deleted.",
      footer = {"%nExample:", "  deltaspan job delete job-3 job-4"})
  void deleteJobs(
      @Parameters(paramLabel = "JOB", arity = "1..*", description = JOB_DESCRIPTION)
          List<String> jobIds) {
    List<String> distinctIds = jobIds.stream().distinct().toList();
    distinctIds.forEach(createClient()::deleteJob);
    getConsole()
        .printResult(Map.of("deleted", distinctIds), "deleted " + String.join(", ", distinctIds));
  }
}
