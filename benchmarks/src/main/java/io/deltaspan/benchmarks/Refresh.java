package io.deltaspan.benchmarks;

import io.deltaspan.api.Change;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.JobFailedException;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.client.SnapshotLoad;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A snapshot that was derived and indexed, and its complete depot run. */
record Refresh(Snapshot snapshot, Job depotRun) {
  /** The changes that turn snapshot {@code base} into snapshot {@code name}. */
  record Request(
      String base,
      String name,
      Map<Change, List<Path>> files,
      boolean isServerSide,
      List<String> depots) {}

  /**
   * The depot run stores the table of {@code targets}. Passes {@code upload}, {@code derive},
   * {@code index} and {@code depots} to {@code phaseListener} as each phase ends. The upload ends
   * when its last byte is acknowledged.
   */
  static Refresh runRefresh(
      DeltaspanClient client,
      Request request,
      List<String> targets,
      Consumer<String> phaseListener) {
    ProgressListener uploadListener =
        (phase, fraction) -> {
          if (phase.equals("upload") && fraction >= 1) {
            phaseListener.accept(phase);
          }
        };
    LoadOptions options = new LoadOptions(request.name(), null).withDecimalSeparator(".");
    try (SnapshotLoad load =
        client.prepareDerivation(
            request.base(), request.files(), request.isServerSide(), options, uploadListener)) {
      load.createSnapshot();
    }
    phaseListener.accept("derive");
    Snapshot snapshot = awaitIndex(client, request.name());
    phaseListener.accept("index");
    Job depotRun = runDepots(client, request.name(), request.depots(), targets);
    phaseListener.accept("depots");
    return new Refresh(snapshot, depotRun);
  }

  static Snapshot awaitIndex(DeltaspanClient client, String name) {
    Snapshot snapshot = client.awaitIndex(name, ProgressListener.NONE);
    if (snapshot.indexState().equals("failed")) {
      throw new JobFailedException(client.getJob(Objects.requireNonNull(snapshot.indexJobId())));
    }
    return snapshot;
  }

  static Job runDepots(
      DeltaspanClient client, String name, List<String> depots, List<String> targets) {
    SsspRequest request = new SsspRequest(name, depots, null, false);
    try {
      request = targets.isEmpty() ? request : request.withTargets(targets);
    } catch (NoSuchMethodError _) {
      // The client of --build predates stored tables.
    }
    return client.awaitCompletion(client.submitSssp(request), ProgressListener.NONE);
  }

  void deleteData(DeltaspanClient client) {
    client.deleteJob(depotRun.jobId());
    client.deleteSnapshot(snapshot.snapshot());
  }
}
