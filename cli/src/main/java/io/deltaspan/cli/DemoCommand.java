package io.deltaspan.cli;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.NodeResources;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LocalFiles;
import io.deltaspan.tables.generate.GraphGenerator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description =
        "Start a temporary cluster, run and verify both jobs on a generated graph, and stop.",
    footer = {"%nExample:", "  deltaspan demo --scale 18"})
final class DemoCommand extends BaseCommand implements Callable<Integer> {
  private static final String SNAPSHOT = "demo";
  private static final String MODEL = "transport";
  private static final long SEED = 1;
  private static final int NODE_COUNT = 5;
  private static final long BASE_HEAP_BYTES = 448L << 20;
  private static final long HEAP_BYTES_PER_THREAD = 48L << 20;
  private static final long HEAP_BYTES_PER_VERTEX = 256;

  @Option(names = "--scale", paramLabel = "S", description = "About 2^S vertices (default: 16).")
  int scale = 16;

  @Override
  public Integer call() {
    List<String> depots = GenerateCommand.drawDepots(GraphGenerator.create(MODEL, scale, SEED));
    Console console = getConsole();
    console.printNote("Starting a cluster");
    NodeResources share = NodeResources.divideHost(NODE_COUNT);
    long heapBytes =
        Math.min(
            share.heapBytes(),
            BASE_HEAP_BYTES
                + HEAP_BYTES_PER_THREAD * share.threadCount()
                + (HEAP_BYTES_PER_VERTEX << scale));
    ClusterOptions options = new ClusterOptions().setNodeCount(NODE_COUNT).setHeapBytes(heapBytes);
    try (TemporaryCluster temporary =
        new TemporaryCluster(LocalFiles.getTemporaryDirectory(), options)) {
      console.printNote(temporary.getCluster().describeNodes());
      DeltaspanClient client = temporary.getCluster().createClient();
      console.printNote("Generating and loading a transport graph");
      awaitCompletion(
          client, client.submitGenerate(new GenerateRequest(SNAPSHOT, MODEL, scale, SEED)));
      Snapshot snapshot = client.awaitIndex(SNAPSHOT, console.createProgressListener("index"));
      console.printNote("Computing all distances from " + depots.size() + " depots");
      Job sssp =
          awaitCompletion(
              client, client.submitSssp(new SsspRequest(SNAPSHOT, depots, null, false)));
      console.printNote("Computing the minimum spanning tree");
      Job mst = awaitCompletion(client, client.submitMst(new MstRequest(SNAPSHOT)));
      console.printNote("Verifying both results");
      boolean valid = verifyJob(client, sssp) && verifyJob(client, mst);
      console.printResult(
          Map.of("snapshot", snapshot, "sssp", sssp, "mst", mst, "valid", valid),
          formatReport(snapshot, sssp, mst, valid));
      return valid ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }
  }

  private boolean verifyJob(DeltaspanClient client, Job job) {
    return VerifyCommand.isValid(
        awaitCompletion(client, client.submitVerify(new VerifyRequest(job.jobId(), null))));
  }

  private static String formatReport(Snapshot snapshot, Job sssp, Job mst, boolean valid) {
    List<Job.SourceSummary> sources =
        Objects.requireNonNull(Objects.requireNonNull(sssp.summary()).sources());
    return String.format(
        Locale.ROOT,
        """

        Graph: %,d vertices, %,d edges

        Shortest paths from %d depots took %.2f s:
        %s

        The minimum spanning tree took %.2f s:
        %s

        %s""",
        snapshot.vertexCount(),
        snapshot.edgeCount(),
        sources.size(),
        sssp.metrics().elapsedSeconds(),
        TextFormats.formatSources(sources),
        mst.metrics().elapsedSeconds(),
        TextFormats.tabulateFields(Objects.requireNonNull(mst.summary())),
        valid ? "Both results are verified." : "VERIFICATION FAILED.");
  }
}
