package io.deltaspan.benchmarks;

import io.deltaspan.api.Distance;
import io.deltaspan.api.Job;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SequentialKruskal;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Checks every timed job, outside the timed part: against the sequential oracles and the expected
 * values, against every earlier run, and by certificate on the cluster.
 */
final class AnswerChecker {
  private static final int POINT_SAMPLE_COUNT = 1000;
  private static final int TARGET_COUNT = 10_000;

  @Option(
      names = "--oracle-sources",
      paramLabel = "N",
      description =
          "Depots checked by sequential Dijkstra (default: ${DEFAULT-VALUE}). 0 also skips Kruskal.")
  int oracleSourceCount;

  @Option(
      names = "--verify-sources",
      paramLabel = "N",
      description =
          "Depots of each run checked by certificate (default: ${DEFAULT-VALUE}). 0 also skips the tree.")
  int verifiedSourceCount;

  @Option(
      names = "--expected-distance-sum",
      paramLabel = "SUM",
      description = "Of the first depot.")
  @Nullable String expectedDistanceSum;

  @Option(names = "--expected-forest-weight", paramLabel = "WEIGHT", description = "Of the tree.")
  @Nullable String expectedForestWeight;

  private final Map<String, Job.SourceSummary> summariesBySource = new ConcurrentHashMap<>();
  private List<Distance> tableSamples = List.of();
  private Job.@Nullable Summary forestSummary;
  private List<String> targets = List.of();
  private String firstDepot = "";
  private SplittableRandom random = new SplittableRandom(0);

  AnswerChecker() {
    this(8, 16);
  }

  /** Takes the defaults of the options. */
  AnswerChecker(int oracleSourceCount, int verifiedSourceCount) {
    this.oracleSourceCount = oracleSourceCount;
    this.verifiedSourceCount = verifiedSourceCount;
  }

  /** Runs the oracles. The first depot, which every job includes, is always in the sample. */
  void computeExpectations(Workload workload, List<String> depots, boolean includesForest)
      throws IOException {
    random = new SplittableRandom(workload.options.seed);
    firstDepot = depots.getFirst();
    if (oracleSourceCount == 0) {
      return;
    }
    TestGraph graph = logDuration("reading the graph", workload::readGraph);
    CompletableFuture<Job.@Nullable Summary> forest =
        CompletableFuture.supplyAsync(() -> includesForest ? summarizeForest(graph) : null);
    SequentialDijkstra dijkstra =
        logDuration("building the adjacency arrays", () -> new SequentialDijkstra(graph));
    List<String> sample = drawSample(depots.subList(1, depots.size()), oracleSourceCount - 1);
    sample.add(firstDepot);
    long[] vertexIds = dijkstra.getVertexIds();
    int[] targetIndexes =
        random
            .ints(2L * TARGET_COUNT, 0, vertexIds.length)
            .distinct()
            .limit(TARGET_COUNT)
            .toArray();
    targets =
        IntStream.of(targetIndexes).mapToObj(index -> Long.toString(vertexIds[index])).toList();
    tableSamples =
        logDuration(
            "running Dijkstra's algorithm",
            () ->
                sample.parallelStream()
                    .flatMap(source -> recordDistances(dijkstra, source, targetIndexes).stream())
                    .toList());
    forestSummary = forest.join();
  }

  void refuseExpectedValues() {
    ReportCommand.requireUsage(
        expectedDistanceSum == null && expectedForestWeight == null,
        "--expected-distance-sum and --expected-forest-weight do not apply to a changed graph");
  }

  /** Checks a depot run on a snapshot of its own by certificate. */
  void verifyChangedGraph(DeltaspanClient client, Job job, List<String> depots) {
    summariesBySource.clear();
    checkDistances(client, job, depots);
  }

  /** Compares the summaries of a new sample of the depots of {@code job} with {@code oracle}. */
  void checkChangedGraph(SequentialDijkstra oracle, Job job) {
    drawSample(Objects.requireNonNull(getSummary(job).sources()), oracleSourceCount)
        .parallelStream()
        .forEach(
            summary ->
                requireEqual(
                    "summary", runOracle(oracle, summary.source(), new int[0]).summary(), summary));
  }

  private interface OracleStep<T> {
    T computeResult() throws IOException;
  }

  private static <T> T logDuration(String description, OracleStep<T> step) throws IOException {
    long startNanos = System.nanoTime();
    T result = step.computeResult();
    System.err.println(
        description
            + ": "
            + Measurements.formatValue(Measurements.getSecondsSince(startNanos))
            + " s");
    return result;
  }

  private static Job.Summary summarizeForest(TestGraph graph) {
    SequentialKruskal.Forest forest = SequentialKruskal.computeForest(graph);
    String weight = graph.weightFormat().formatSum(forest.totalWeight());
    return new Job.Summary(
        null, (long) forest.edgeIds().length, weight, forest.componentCount(), null, null);
  }

  /** Records the summary of {@code source}, and returns its distances to the targets. */
  private List<Distance> recordDistances(
      SequentialDijkstra dijkstra, String source, int[] targetIndexes) {
    OracleAnswer answer = runOracle(dijkstra, source, targetIndexes);
    summariesBySource.put(source, answer.summary());
    return answer.distances();
  }

  /** The summary of one source, and its distances to some targets. */
  record OracleAnswer(Job.SourceSummary summary, List<Distance> distances) {}

  static OracleAnswer runOracle(SequentialDijkstra dijkstra, String source, int[] targetIndexes) {
    WeightFormat format = dijkstra.getWeightFormat();
    long[] distances = dijkstra.computeDistances(Long.parseLong(source));
    long reachedCount = 0;
    long maximum = 0;
    ExactSum sum = new ExactSum();
    for (long distance : distances) {
      if (distance != WeightFormat.UNREACHABLE) {
        reachedCount++;
        maximum = Math.max(maximum, distance);
        if (format.float64()) {
          sum.addDouble(Double.longBitsToDouble(distance));
        } else {
          sum.addInteger(distance);
        }
      }
    }
    return new OracleAnswer(
        new Job.SourceSummary(
            source,
            reachedCount,
            format.format(maximum),
            format.formatSum(sum.getValue().movePointLeft(format.decimalCount()))),
        IntStream.of(targetIndexes)
            .mapToObj(
                vertex ->
                    new Distance(
                        source,
                        Long.toString(dijkstra.getVertexIds()[vertex]),
                        distances[vertex] == WeightFormat.UNREACHABLE
                            ? null
                            : format.format(distances[vertex])))
            .toList());
  }

  private <T> List<T> drawSample(List<T> population, int count) {
    List<T> shuffled = new ArrayList<>(population);
    Collections.shuffle(shuffled, random);
    return new ArrayList<>(shuffled.subList(0, Math.min(count, shuffled.size())));
  }

  /** Returns random vertices. */
  List<String> listTargets() {
    return targets;
  }

  /** Returns the oracle's distances from each of its depots to each of {@link #listTargets}. */
  List<Distance> listTableSamples() {
    return tableSamples;
  }

  /** Returns a new random subset of {@link #listTableSamples}. */
  List<Distance> listPointSamples() {
    return drawSample(tableSamples, POINT_SAMPLE_COUNT);
  }

  void checkDistances(DeltaspanClient client, Job job, List<String> sources) {
    List<Job.SourceSummary> summaries = Objects.requireNonNull(getSummary(job).sources());
    requireEqual("sources", sources, summaries.stream().map(Job.SourceSummary::source).toList());
    checkSummaries(job);
    verifyCertificate(client, job, drawSample(sources, verifiedSourceCount));
  }

  /** Compares each source's summary with the oracle's, or else with that of the first run. */
  void checkSummaries(Job job) {
    for (Job.SourceSummary summary : Objects.requireNonNull(getSummary(job).sources())) {
      requireEqual(
          "summary", summariesBySource.computeIfAbsent(summary.source(), _ -> summary), summary);
      if (expectedDistanceSum != null && summary.source().equals(firstDepot)) {
        requireEqual("distance_sum", expectedDistanceSum, summary.distanceSum());
      }
    }
  }

  void checkForest(DeltaspanClient client, Job job) {
    forestSummary = Objects.requireNonNullElse(forestSummary, getSummary(job));
    requireEqual("forest", forestSummary, getSummary(job));
    if (expectedForestWeight != null) {
      requireEqual("total_weight", expectedForestWeight, getSummary(job).totalWeight());
    }
    verifyCertificate(client, job, null);
  }

  /** Compares an export's row count, and its sum if it has integers, with the checked summaries. */
  void checkExport(long rowCount, BigDecimal sum, List<String> sources) {
    List<Job.SourceSummary> summaries = sources.stream().map(summariesBySource::get).toList();
    requireEqual(
        "exported rows",
        summaries.stream().mapToLong(Job.SourceSummary::reachedCount).sum(),
        rowCount);
    if (sum.scale() == 0) {
      BigDecimal expectedSum =
          summaries.stream()
              .map(summary -> new BigDecimal(summary.distanceSum()))
              .reduce(BigDecimal.ZERO, BigDecimal::add);
      requireEqual("exported distance sum", expectedSum.toPlainString(), sum.toPlainString());
    }
  }

  private void verifyCertificate(DeltaspanClient client, Job job, @Nullable List<String> sources) {
    if (verifiedSourceCount > 0) {
      requireCertificate(client, job, sources);
    }
  }

  static void requireCertificate(DeltaspanClient client, Job job, @Nullable List<String> sources) {
    Job submitted = client.submitVerify(new VerifyRequest(job.jobId(), sources));
    Job.Summary verdict = getSummary(client.awaitCompletion(submitted, ProgressListener.NONE));
    requireEqual("certificate " + verdict.violations(), true, verdict.valid());
    client.deleteJob(submitted.jobId());
  }

  static Job.Summary getSummary(Job job) {
    return Objects.requireNonNull(job.summary());
  }

  static void requireEqual(String name, @Nullable Object expected, @Nullable Object actual) {
    if (!Objects.equals(expected, actual)) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL, "wrong answer: " + name + " is " + actual + ", expected " + expected);
    }
  }

  String describeSamples() {
    return "Each result was checked: %d depots by Dijkstra, and %d by certificate."
        .formatted(oracleSourceCount, verifiedSourceCount);
  }

  String describeChecks() {
    return "Every run was checked: %d depots by Dijkstra, the tree %s Kruskal, %d depots a run by certificate, all against the earlier runs."
        .formatted(
            oracleSourceCount, oracleSourceCount > 0 ? "by" : "without", verifiedSourceCount);
  }
}
