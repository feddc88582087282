package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.Snapshot;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.testing.SequentialPaths;
import io.deltaspan.testing.SequentialPaths.Step;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every export of pairs, routes, sums and flows, against the oracle's routes on seeded graphs. */
@Timeout(300)
class RouteExportTest {
  private static final int SIDE = 225;
  private static final long HUB = 1_000_000;
  private static final long ISLAND = 2_000_000;
  private static final String ROUTE_HEADER =
      "route_source,route_target,sequence,edge_id,source,target,weight,distance";

  private record Pair(long source, long vertex) {}

  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final Map<Long, SequentialPaths> oracles = new HashMap<>();
  private final Map<Long, SequentialPaths> baseOracles = new HashMap<>();
  private SplittableRandom random;
  private WeightFormat format;
  private String idPrefix;
  private boolean isInbound;
  private List<Long> sources;
  private List<Long> targets;
  private long[] vertexIds;
  private Job job;
  private Job baseJob;

  /** A grid of several cells with ties, zero weights and parallel edges, a hub, and an island. */
  private TestGraph createGraph(boolean directed, String weights) {
    LongArrayList triples = LongArrayList.of(ISLAND, ISLAND + 1, 1);
    for (int vertex = 0; vertex < SIDE * SIDE; vertex++) {
      for (int next : new int[] {vertex + 1, vertex + SIDE}) {
        triples.addAll(LongArrayList.of(vertex, next, random.nextInt(6)));
        if (random.nextInt(8) > (directed ? 0 : 6)) {
          triples.addAll(LongArrayList.of(next, vertex, random.nextInt(9)));
        }
      }
      if (vertex % 97 == 0) {
        triples.addAll(LongArrayList.of(vertex, HUB, 40 + random.nextInt(3), HUB, vertex, 50));
      }
    }
    TestGraph graph = TestGraph.fromTriples(directed, triples.toLongArray());
    long[] values = graph.edges().weights();
    if (!weights.equals("integer")) {
      Arrays.setAll(values, row -> Double.doubleToLongBits(values[row] / 70.0));
      graph = new TestGraph(graph.edges(), directed, WeightFormat.FLOAT64);
    }
    return weights.equals("exact") ? graph.withExactSums() : graph;
  }

  private static BigDecimal getKilometers(long edgeId) {
    return BigDecimal.valueOf(edgeId % 1013, 2);
  }

  private static double getToll(long edgeId) {
    return edgeId % 7 / 3000.0;
  }

  private Path writeTable(String header, Stream<String> rows) {
    return cluster.writeFile(rows.collect(Collectors.joining("\n", header + "\n", "\n")));
  }

  private Path writeIds(List<Long> ids) {
    return writeTable("vertex", ids.stream().map(id -> idPrefix + id));
  }

  private Path writeEdges(TestGraph graph, IntStream rows) {
    return writeTable(
        "edge_id,source,target,weight,km,toll",
        rows.mapToObj(
            row ->
                joinFields(
                    row,
                    idPrefix + graph.edges().sources()[row],
                    idPrefix + graph.edges().targets()[row],
                    format.format(graph.edges().weights()[row]),
                    getKilometers(row),
                    getToll(row))));
  }

  private static String joinFields(Object... fields) {
    return Stream.of(fields).map(String::valueOf).collect(Collectors.joining(","));
  }

  /** The job runs on a derivation with other weights, whose base has the other job. */
  private void runJobs(TestGraph graph, String... searchOptions) {
    int edgeCount = graph.edges().getEdgeCount();
    String base =
        cluster.loadFile(
            writeEdges(graph, IntStream.range(0, edgeCount)),
            graph.directed() ? "--directed" : "--undirected",
            "--weight-type=" + (format.equals(WeightFormat.FLOAT64) ? "float64" : "auto"),
            "--attributes=km,toll",
            "--wait-for-index");
    Snapshot snapshot = cluster.run("snapshot", "show", base, "--json").decodeJson(Snapshot.class);
    assertThat(snapshot.cellCount()).isGreaterThan(2);
    assertThat(snapshot.hubCount()).isEqualTo(1);
    sources.forEach(
        source ->
            baseOracles.put(
                source, new SequentialPaths(isInbound ? graph.reverseArcs() : graph, source)));
    long[] weights = graph.edges().weights();
    int[] changedRows = random.ints(0, edgeCount).distinct().limit(300).toArray();
    IntStream.of(changedRows).forEach(row -> weights[row] = weights[random.nextInt(edgeCount)]);
    sources.forEach(
        source ->
            oracles.put(
                source, new SequentialPaths(isInbound ? graph.reverseArcs() : graph, source)));
    Path updates =
        writeTable(
            "edge_id,weight",
            IntStream.of(changedRows).mapToObj(row -> row + "," + format.format(weights[row])));
    String name = ProcessCluster.createName();
    cluster
        .run(
            "snapshot",
            "derive",
            base,
            "--name",
            name,
            "--update-weights",
            updates,
            "--wait-for-index")
        .requireSuccess();
    List<Object> search =
        new ArrayList<>(List.of("sssp", base, "--sources-file", writeIds(sources)));
    search.addAll(List.of(searchOptions));
    baseJob = cluster.runJob(search.toArray());
    search.set(1, name);
    job = cluster.runJob(search.toArray());
    assertThat(job.indexed()).isEqualTo(!search.contains("--no-index"));
  }

  @ParameterizedTest
  @CsvSource({
    "1, true,  integer, '', --priority=normal",
    "2, true,  exact,   v,  --priority=normal",
    "3, false, rounded, '', --no-index",
    "4, false, integer, v,  --no-index",
    "5, true,  exact,   '', --direction=inbound"
  })
  void matchesTheOracle(long seed, boolean directed, String weights, String prefix, String option)
      throws IOException {
    random = new SplittableRandom(seed);
    idPrefix = prefix;
    isInbound = option.endsWith("inbound");
    TestGraph graph = createGraph(directed, weights);
    format = graph.weightFormat();
    vertexIds = graph.listVertexIds();
    sources = random.longs(0, SIDE * SIDE).distinct().limit(4).boxed().toList();
    targets =
        Stream.concat(
                Stream.of(HUB, ISLAND, sources.getFirst()),
                random.longs(60, 0, SIDE * SIDE).boxed())
            .distinct()
            .toList();
    runJobs(graph, option);
    assertThat(listPairs().flatMap(pair -> listSteps(pair).stream()))
        .anyMatch(step -> step.source() == HUB)
        .anyMatch(step -> step.weight() == 0);

    assertPairsAndRoutes();
    assertSums();
    assertPredecessors();
    assertNearestSources();
    assertDifferences();
    assertFlows();
  }

  private Stream<Pair> listPairs() {
    return sources.stream().flatMap(id -> targets.stream().map(vertex -> new Pair(id, vertex)));
  }

  private List<Step> listSteps(Pair pair) {
    return oracles.get(pair.source()).listSteps(pair.vertex());
  }

  /** Turns the oracle's route in the reversed graph around. */
  private List<Step> listTravelSteps(Pair pair) {
    if (!isInbound) {
      return listSteps(pair);
    }
    List<Step> steps = new ArrayList<>();
    BigDecimal sum = BigDecimal.ZERO;
    for (Step step : listSteps(pair).reversed()) {
      sum = sum.add(format.toExactDecimal(step.weight()));
      long distance = Double.doubleToLongBits(sum.doubleValue());
      steps.add(
          new Step(
              step.edgeId(),
              /* source= */ step.target(),
              /* target= */ step.source(),
              step.weight(),
              distance));
    }
    return steps;
  }

  private static long findDistance(Map<Long, SequentialPaths> trees, Pair pair) {
    List<Step> steps = trees.get(pair.source()).listSteps(pair.vertex());
    return pair.source() == pair.vertex()
        ? 0
        : steps.isEmpty() ? WeightFormat.UNREACHABLE : steps.getLast().distance();
  }

  private boolean isReached(Pair pair) {
    return findDistance(oracles, pair) != WeightFormat.UNREACHABLE;
  }

  private String formatDistance(long distance) {
    return distance == WeightFormat.UNREACHABLE ? "" : format.format(distance);
  }

  private String formatIds(Pair pair) {
    return idPrefix + pair.source() + "," + idPrefix + pair.vertex();
  }

  private String formatRow(Pair pair) {
    return formatIds(pair) + "," + formatDistance(findDistance(oracles, pair));
  }

  private static String formatSums(List<Step> steps) {
    return joinFields(
        WeightFormat.INTEGER.formatSum(sumValues(steps, RouteExportTest::getKilometers)),
        WeightFormat.FLOAT64.formatSum(sumValues(steps, id -> new BigDecimal(getToll(id)))));
  }

  private static BigDecimal sumValues(List<Step> steps, LongFunction<BigDecimal> valueOfEdge) {
    return steps.stream()
        .map(step -> valueOfEdge.apply(step.edgeId()))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** Returns the rows of {@code path}. */
  private List<String> formatEdges(Pair pair, boolean hasSums) {
    List<Step> steps = listTravelSteps(pair);
    return IntStream.range(0, steps.size())
        .mapToObj(
            index ->
                joinFields(
                        steps.get(index).edgeId(),
                        idPrefix + steps.get(index).source(),
                        idPrefix + steps.get(index).target(),
                        format.format(steps.get(index).weight()),
                        format.format(steps.get(index).distance()))
                    + (hasSums ? "," + formatSums(steps.subList(0, index + 1)) : ""))
        .toList();
  }

  private Stream<String> formatRoute(Pair pair, boolean hasSums) {
    List<String> edges = formatEdges(pair, hasSums);
    String ends =
        formatIds(
            isInbound ? new Pair(/* source= */ pair.vertex(), /* vertex= */ pair.source()) : pair);
    return isReached(pair)
        ? IntStream.range(0, edges.size())
            .mapToObj(index -> joinFields(ends, index + 1, edges.get(index)))
        : Stream.of(ends + ",".repeat(hasSums ? 8 : 6));
  }

  private void assertExport(String header, Stream<String> expectedRows, Object... options) {
    OracleAssertions.assertRows(cluster.exportLines(job, options), header, expectedRows.toList());
  }

  private void assertPairsAndRoutes() throws IOException {
    List<Pair> pairs = listPairs().filter(_ -> random.nextInt(3) > 0).toList();
    Path pairsFile =
        writeTable(
            "source,vertex",
            Stream.concat(pairs.reversed().stream(), pairs.stream().limit(5)).map(this::formatIds));
    assertExport(
        "source,vertex,distance", pairs.stream().map(this::formatRow), "--pairs-file", pairsFile);
    List<String> routes = cluster.exportLines(job, "--pairs-file", pairsFile, "--routes");
    OracleAssertions.assertRows(
        routes, ROUTE_HEADER, pairs.stream().flatMap(pair -> formatRoute(pair, false)).toList());
    ServerExport export =
        cluster
            .run(
                "export",
                job.jobId(),
                "--pairs-file=" + pairsFile,
                "--routes",
                "--server-output=" + ProcessCluster.createName(),
                "--json")
            .decodeJson(ServerExport.class);
    assertThat(
            new String(ProcessCluster.joinParts(export, TableFormat.CSV), StandardCharsets.UTF_8)
                .lines())
        .isEqualTo(routes);
    long limit = findDistance(oracles, new Pair(sources.getFirst(), HUB));
    List<Pair> inRange = listPairs().filter(pair -> findDistance(oracles, pair) <= limit).toList();
    String[] filters = {
      "--targets-file=" + writeIds(targets), "--max-distance=" + format.format(limit)
    };
    assertExport(
        "source,vertex,distance",
        inRange.stream().map(this::formatRow),
        filters[0],
        filters[1],
        "--omit-unreached");
    assertExport(
        ROUTE_HEADER,
        inRange.stream().flatMap(pair -> formatRoute(pair, false)),
        filters[0],
        filters[1],
        "--omit-unreached",
        "--routes");
  }

  private void assertSums() {
    String targetsOption = "--targets-file=" + writeIds(targets);
    assertExport(
        "source,vertex,distance,km,toll",
        listPairs()
            .map(
                pair ->
                    formatRow(pair) + "," + (isReached(pair) ? formatSums(listSteps(pair)) : ",")),
        targetsOption,
        "--sum=km,toll");
    assertExport(
        ROUTE_HEADER + ",km,toll",
        listPairs().flatMap(pair -> formatRoute(pair, true)),
        targetsOption,
        "--sum=km,toll",
        "--routes");
    Pair pair = new Pair(sources.getLast(), targets.getLast());
    String source = idPrefix + pair.source();
    String vertex = idPrefix + pair.vertex();
    List<String> path =
        cluster.run("path", job.jobId(), source, vertex, "--sum=km,toll").listLines();
    assertThat(path.getFirst()).isEqualTo("edge_id,source,target,weight,distance,km,toll");
    assertThat(path.subList(1, path.size())).isNotEmpty().isEqualTo(formatEdges(pair, true));
    assertThat(cluster.run("distance", job.jobId(), source, vertex, "--sum=km,toll").listLines())
        .containsExactly(
            formatDistance(findDistance(oracles, pair)) + "," + formatSums(listSteps(pair)));
  }

  private String formatPredecessor(Pair pair) {
    List<Step> steps = listSteps(pair);
    return steps.isEmpty()
        ? formatRow(pair) + ",,"
        : joinFields(
            formatRow(pair), idPrefix + steps.getLast().source(), steps.getLast().edgeId());
  }

  private void assertPredecessors() {
    long source = sources.get(1);
    assertExport(
        "source,vertex,distance,predecessor,edge_id",
        Arrays.stream(vertexIds)
            .mapToObj(vertex -> new Pair(source, vertex))
            .filter(this::isReached)
            .map(this::formatPredecessor),
        "--source=" + idPrefix + source,
        "--predecessors");
    assertExport(
        "source,vertex,distance,predecessor,edge_id,km,toll",
        listPairs()
            .filter(this::isReached)
            .map(pair -> formatPredecessor(pair) + "," + formatSums(listSteps(pair))),
        "--targets-file=" + writeIds(targets),
        "--omit-unreached",
        "--predecessors",
        "--sum=km,toll");
  }

  /** Of equally near sources, the stable sort keeps the job's earlier one first. */
  private List<Pair> sortSources(Map<Long, SequentialPaths> trees, long vertex) {
    return sources.stream()
        .map(source -> new Pair(source, vertex))
        .filter(this::isReached)
        .sorted(Comparator.comparingLong(pair -> findDistance(trees, pair)))
        .toList();
  }

  private void assertNearestSources() {
    String targetsOption = "--targets-file=" + writeIds(targets);
    List<String> rankedRows = new ArrayList<>();
    for (long vertex : targets) {
      List<Pair> nearest = sortSources(oracles, vertex);
      IntStream.range(0, Math.min(3, nearest.size()))
          .forEach(index -> rankedRows.add(formatRow(nearest.get(index)) + "," + (index + 1)));
      if (nearest.isEmpty()) {
        rankedRows.add("," + idPrefix + vertex + ",,");
      }
    }
    assertExport(
        "source,vertex,distance,rank", rankedRows.stream(), targetsOption, "--nearest-count=3");
    assertExport(
        ROUTE_HEADER,
        targets.stream()
            .flatMap(vertex -> sortSources(oracles, vertex).stream().limit(1))
            .flatMap(pair -> formatRoute(pair, false)),
        targetsOption,
        "--nearest",
        "--omit-unreached",
        "--routes");
  }

  private void assertDifferences() {
    long source = sources.get(2);
    List<String> changedRows =
        Arrays.stream(vertexIds)
            .mapToObj(vertex -> new Pair(source, vertex))
            .filter(pair -> findDistance(oracles, pair) != findDistance(baseOracles, pair))
            .map(pair -> formatChange(pair, pair))
            .toList();
    assertThat(changedRows).hasSizeBetween(100, vertexIds.length - 100);
    assertExport(
        "source,vertex,base_distance,distance",
        changedRows.stream(),
        "--source=" + idPrefix + source,
        "--base=" + baseJob.jobId());
    assertExport("source,vertex,base_distance,distance", Stream.of(), "--base=" + job.jobId());
    List<String> movedRows = new ArrayList<>();
    for (long vertex : targets) {
      for (Pair pair : sortSources(oracles, vertex).stream().limit(1).toList()) {
        Pair basePair = sortSources(baseOracles, vertex).getFirst();
        if (!pair.equals(basePair)
            || findDistance(oracles, pair) != findDistance(baseOracles, basePair)) {
          movedRows.add(formatChange(pair, basePair) + "," + idPrefix + basePair.source());
        }
      }
    }
    assertExport(
        "source,vertex,base_distance,distance,base_source",
        movedRows.stream(),
        "--targets-file=" + writeIds(targets),
        "--nearest",
        "--base=" + baseJob.jobId());
  }

  private String formatChange(Pair pair, Pair basePair) {
    return joinFields(
        formatIds(pair),
        formatDistance(findDistance(baseOracles, basePair)),
        formatDistance(findDistance(oracles, pair)));
  }

  /** A graph of doubles gets demands that are doubles too. Each pair has two rows. */
  private void assertFlows() {
    WeightFormat demandFormat =
        format.float64() ? WeightFormat.FLOAT64 : new WeightFormat(false, 1);
    List<String> rows = new ArrayList<>();
    Map<String, BigDecimal> flows = new HashMap<>();
    BigDecimal unreached = BigDecimal.ZERO;
    for (Pair pair : listPairs().flatMap(pair -> Collections.nCopies(2, pair).stream()).toList()) {
      int count = random.nextInt(1, 500);
      long demand = format.float64() ? Double.doubleToLongBits(count / 7e3) : count;
      rows.add(formatIds(pair) + "," + demandFormat.format(demand));
      BigDecimal exact = demandFormat.toExactDecimal(demand);
      unreached = unreached.add(isReached(pair) ? BigDecimal.ZERO : exact);
      for (Step step : listTravelSteps(pair)) {
        String arc = joinFields(step.edgeId(), idPrefix + step.source(), idPrefix + step.target());
        flows.merge(arc, exact, BigDecimal::add);
      }
    }
    Path demandFile = writeTable("source,vertex,demand", rows.stream());
    CommandResult result =
        cluster.run("flows", job.jobId(), "--demand-file", demandFile, "--output", "-");
    OracleAssertions.assertRows(
        result.listLines(),
        "edge_id,source,target,flow",
        flows.entrySet().stream()
            .map(arc -> arc.getKey() + "," + demandFormat.formatSum(arc.getValue()))
            .toList());
    assertThat(result.error())
        .contains("whose demand is " + demandFormat.formatSum(unreached) + ", are unreachable");
  }
}
