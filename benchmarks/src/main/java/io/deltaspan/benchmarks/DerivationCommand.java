package io.deltaspan.benchmarks;

import io.deltaspan.api.Change;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times a chain of derived snapshots with their indexes, and checks a depot run on each. */
@Command(
    name = "derive",
    description = "Time derivations that change every weight, and 1,000 edges in five districts.",
    sortOptions = false,
    footer = {"%nExample:", "  bin/benchmark derive --scale 24 --nodes 8"})
final class DerivationCommand implements Callable<Integer> {
  private static final int DISTRICT_COUNT = 5;
  private static final int EDGES_PER_DISTRICT = 200;

  /** A district does not grow through a vertex with more edges, since that may be a hub. */
  private static final int MAX_LOCAL_DEGREE = 32;

  private static final int ROWS_PER_FILE = 1 << 21;

  @Mixin Workload workload;

  @Option(
      names = "--repeats",
      converter = RunOptions.PositiveCountConverter.class,
      paramLabel = "R",
      description = "Derivations of each kind (default: 3).")
  int repeatCount = 3;

  @Mixin ClusterOptions clusterOptions;
  @Mixin AnswerChecker checker;
  @Spec CommandLine.Model.CommandSpec commandSpec;

  private final Measurements measurements = new Measurements();
  private String latestName = Workload.SNAPSHOT;
  private long fullSizeBytes;

  @Override
  public Integer call() throws IOException {
    TestGraph graph = workload.readGraph();
    // A snapshot numbers generated edges like those of a file.
    Arrays.parallelSetAll(graph.edges().edgeIds(), row -> row);
    List<String> depots = workload.listDepots(workload.options.sourceCount);
    SplittableRandom random = new SplittableRandom(workload.options.seed);
    try (TemporaryCluster temporary =
        new TemporaryCluster(workload.options.workDirectory, clusterOptions)) {
      LocalCluster cluster = temporary.getCluster();
      Snapshot loaded = new ScenarioRunner(cluster, checker, measurements).timeLoad(workload);
      fullSizeBytes = loaded.sizeBytes() + loaded.indexSizeBytes();
      DeltaspanClient client = cluster.createClient();
      Path directory = Files.createDirectory(cluster.getDirectory().resolve("changes"));
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        timeDerivation(
            client,
            "all weights",
            Map.of(Change.UPDATE_WEIGHTS, changeAllWeights(graph, directory, random.nextLong())));
        timeDerivation(client, "five districts", changeDistricts(graph, directory, random));
        checker.expectChangedGraph(graph, depots.getFirst());
        long startNanos = System.nanoTime();
        Job job =
            client.awaitCompletion(
                client.submitSssp(new SsspRequest(latestName, depots, null, false)),
                ProgressListener.NONE);
        measurements.addJob("depots", Measurements.getSecondsSince(startNanos), job);
        checker.checkDistances(client, job, depots);
        client.deleteJob(job.jobId());
      }
      commandSpec
          .commandLine()
          .getOut()
          .printf(
              "%s; %d cells%n%s%n%n%s%n",
              workload.getDescription(),
              loaded.cellCount(),
              cluster.describeNodes(),
              measurements.formatValues())
          .flush();
    }
    return CommandLine.ExitCode.OK;
  }

  /** Replaces the latest snapshot by one derived from it. */
  private void timeDerivation(
      DeltaspanClient client, String label, Map<Change, List<Path>> changes) {
    String name = "derived-" + UUID.randomUUID();
    long startNanos = System.nanoTime();
    client.deriveSnapshot(latestName, changes, new LoadOptions(name, null), ProgressListener.NONE);
    measurements.addValue(label + ", derive s", Measurements.getSecondsSince(startNanos));
    Snapshot derived = client.awaitIndex(name, ProgressListener.NONE);
    measurements.addValue(label + ", with index s", Measurements.getSecondsSince(startNanos));
    measurements.addValue(
        label + ", new bytes %",
        100.0 * (derived.sizeBytes() + derived.indexSizeBytes()) / fullSizeBytes);
    client.deleteSnapshot(latestName);
    latestName = name;
  }

  /**
   * Changes each weight of {@code graph} by up to a quarter, and returns the files of the new ones.
   */
  private static List<Path> changeAllWeights(TestGraph graph, Path directory, long seed) {
    EdgeBatch edges = graph.edges();
    return IntStream.range(0, Math.ceilDiv(edges.getEdgeCount(), ROWS_PER_FILE))
        .parallel()
        .mapToObj(
            index -> {
              SplittableRandom random = new SplittableRandom(seed + index);
              StringBuilder text = new StringBuilder("edge_id,weight\n");
              for (int row = index * ROWS_PER_FILE;
                  row < Math.min(edges.getEdgeCount(), (index + 1L) * ROWS_PER_FILE);
                  row++) {
                scaleWeight(graph, row, random.nextDouble(0.75, 1.25), text);
              }
              return writeFile(directory.resolve("weights-" + index + ".csv"), text);
            })
        .toList();
  }

  private static void scaleWeight(TestGraph graph, int row, double factor, StringBuilder updates) {
    long[] weights = graph.edges().weights();
    weights[row] =
        graph.weightFormat().float64()
            ? Double.doubleToLongBits(factor * Double.longBitsToDouble(weights[row]))
            : Math.round(factor * (double) weights[row]);
    updates
        .append(graph.edges().edgeIds()[row])
        .append(',')
        .append(graph.weightFormat().format(weights[row]))
        .append('\n');
  }

  /**
   * Of the changes in each district, a tenth remove an edge, a tenth add one, and the others triple
   * a weight.
   */
  private static Map<Change, List<Path>> changeDistricts(
      TestGraph graph, Path directory, SplittableRandom random) {
    EdgeBatch edges = graph.edges();
    StringBuilder updates = new StringBuilder("edge_id,weight\n");
    StringBuilder removals = new StringBuilder();
    StringBuilder additions = new StringBuilder("edge_id,source,target,weight\n");
    long nextEdgeId = Arrays.stream(edges.edgeIds()).parallel().max().orElseThrow() + 1;
    BitSet usedRows = new BitSet();
    for (int district = 0; district < DISTRICT_COUNT; district++) {
      int[] rows =
          findDistrict(edges, edges.targets()[random.nextInt(edges.getEdgeCount())], usedRows);
      for (int index = 0; index < rows.length; index++) {
        int row = rows[index];
        if (index % 9 != 8) {
          scaleWeight(graph, row, 3, updates);
        } else {
          removals.append(edges.edgeIds()[row]).append('\n');
          edges.edgeIds()[row] = nextEdgeId++;
          edges.targets()[row] = edges.targets()[rows[index - 1]];
          additions.append(
              "%d,%d,%d,%s\n"
                  .formatted(
                      edges.edgeIds()[row],
                      edges.sources()[row],
                      edges.targets()[row],
                      graph.weightFormat().format(edges.weights()[row])));
        }
      }
    }
    return Map.of(
        Change.UPDATE_WEIGHTS, List.of(writeFile(directory.resolve("updates.csv"), updates)),
        Change.REMOVE_EDGES, List.of(writeFile(directory.resolve("removals.csv"), removals)),
        Change.ADD_EDGES, List.of(writeFile(directory.resolve("additions.csv"), additions)));
  }

  /** Returns the unused rows that a breadth-first search from {@code center} finds first. */
  private static int[] findDistrict(EdgeBatch edges, long center, BitSet usedRows) {
    int rowCount = EDGES_PER_DISTRICT * 9 / 10;
    IntArrayList rows = new IntArrayList();
    LongOpenHashSet visited = new LongOpenHashSet();
    for (LongOpenHashSet next = LongOpenHashSet.of(center);
        !next.isEmpty() && rows.size() < rowCount; ) {
      LongOpenHashSet frontier = next;
      visited.addAll(frontier);
      Map<Long, List<Integer>> rowsOfVertex =
          IntStream.range(0, edges.getEdgeCount())
              .parallel()
              .filter(
                  row ->
                      frontier.contains(edges.sources()[row])
                          || frontier.contains(edges.targets()[row]))
              .boxed()
              .collect(
                  Collectors.groupingBy(
                      row ->
                          frontier.contains(edges.sources()[row])
                              ? edges.sources()[row]
                              : edges.targets()[row]));
      next = new LongOpenHashSet();
      for (List<Integer> vertexRows : rowsOfVertex.values()) {
        for (int row : vertexRows.size() > MAX_LOCAL_DEGREE ? List.<Integer>of() : vertexRows) {
          if (!usedRows.get(row) && rows.size() < rowCount) {
            usedRows.set(row);
            rows.add(row);
            next.add(edges.sources()[row]);
            next.add(edges.targets()[row]);
          }
        }
      }
      next.removeAll(visited);
    }
    return rows.toIntArray();
  }

  private static Path writeFile(Path file, CharSequence text) {
    try {
      return Files.writeString(file, text);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
