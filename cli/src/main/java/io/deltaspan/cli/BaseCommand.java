package io.deltaspan.cli;

import io.deltaspan.api.Job;
import io.deltaspan.api.Search;
import io.deltaspan.api.Snapshot;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Spec;

/** What every command shares: the global options, and the handling of jobs. */
abstract class BaseCommand {
  /** A job that is expected to take this long says so when it is submitted. */
  private static final double MIN_ANNOUNCED_SECONDS = 30;

  @Spec CommandLine.Model.CommandSpec commandSpec;

  private final Set<String> printedNotes = new HashSet<>();

  final Main getMain() {
    return (Main) commandSpec.root().userObject();
  }

  final Console getConsole() {
    return getMain().getConsole();
  }

  final DeltaspanClient createClient() {
    return getMain().createClient();
  }

  final void printJob(Job job) {
    printNotes(job.notes());
    getConsole().printResult(job, TextFormats.formatJob(job));
  }

  final Job awaitCompletion(DeltaspanClient client, Job job) {
    return client.awaitCompletion(job, getConsole().createProgressListener(job.jobId()));
  }

  /** Submits a job, and prints it once it is complete or, with {@code --no-wait}, its id. */
  final void runJob(String kind, Object request, SubmissionOptions options) {
    DeltaspanClient client = createClient();
    Job job = options.submitJob(client, kind, request);
    printNotes(job.notes());
    Search search = job.search();
    if (search != null && search.expectedSeconds() >= MIN_ANNOUNCED_SECONDS) {
      getConsole()
          .printNote(
              "note: the job is expected to take about %d s with the method %s: %s"
                  .formatted(
                      Math.round(search.expectedSeconds()), search.method(), search.reason()));
    }
    if (options.noWait) {
      getConsole().printResult(job, job.jobId());
    } else {
      printJob(awaitCompletion(client, job));
    }
  }

  final void reportSnapshot(DeltaspanClient client, Snapshot current, boolean waitForIndex) {
    Snapshot snapshot =
        waitForIndex
            ? client.awaitIndex(current, getConsole().createProgressListener("index"))
            : current;
    printNotes(snapshot.notes());
    if (waitForIndex && snapshot.indexState().equals("failed")) {
      getConsole()
          .printNote(
              "note: the index build failed or was cancelled, and jobs run without an index until a retry or 'deltaspan snapshot reindex "
                  + snapshot.snapshot()
                  + "' builds it");
    }
    getConsole()
        .printResult(snapshot, TextFormats.tabulateFields(snapshot, snapshot.search()).toString());
  }

  /** Prints each note once per command. */
  private void printNotes(List<String> notes) {
    getConsole().printNotes(notes.stream().filter(printedNotes::add).toList());
  }

  static void requireUsage(boolean condition, String message) {
    if (!condition) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, message);
    }
  }
}
