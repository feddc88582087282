package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.testing.SequentialTerminalForest;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A directed grid of several cells across the antimeridian, with kilometers and coordinates, and
 * its oracles.
 */
final class LocatedGraph {
  private static final int SIDE = 300;

  final TestGraph graph;

  private final String idPrefix;
  private final SplittableRandom random;

  LocatedGraph(long seed, String idPrefix) {
    this.idPrefix = idPrefix;
    random = new SplittableRandom(seed);
    graph =
        TestGraph.fromTriples(
            true,
            LongStream.range(0, SIDE * (SIDE - 1L))
                .flatMap(
                    vertex ->
                        LongStream.of(
                            vertex,
                            vertex + 1,
                            random.nextInt(7),
                            vertex + SIDE,
                            vertex,
                            random.nextInt(7),
                            vertex,
                            vertex + SIDE,
                            random.nextInt(30)))
                .toArray());
  }

  private static double getLongitude(double column) {
    double longitude = (17_950 + column) / 100;
    return longitude > 180 ? (17_950 - 36_000 + column) / 100 : longitude;
  }

  private static double getLatitude(double row) {
    return (row - 1700) / 100;
  }

  /** Returns the arguments of a load. */
  List<Object> writeFiles(ProcessCluster cluster) {
    EdgeBatch edges = graph.edges();
    String rows =
        IntStream.range(0, edges.getEdgeCount())
            .mapToObj(
                row ->
                    idPrefix
                        + edges.sources()[row]
                        + ","
                        + idPrefix
                        + edges.targets()[row]
                        + ","
                        + edges.weights()[row]
                        + ","
                        + row % 100 / 4.0
                        + "\n")
            .collect(Collectors.joining("", "from,to,minutes,km\n", ""));
    String vertices =
        IntStream.range(0, SIDE * SIDE)
            .mapToObj(
                vertex ->
                    idPrefix
                        + vertex
                        + ","
                        + getLongitude(vertex % SIDE)
                        + ","
                        + getLatitude(Math.floorDiv(vertex, SIDE))
                        + "\n")
            .collect(Collectors.joining("", "id,lon,lat\n", ""));
    return List.of(
        cluster.writeFile(rows),
        "--directed",
        "--attributes=km",
        "--vertices=" + cluster.writeFile(vertices));
  }

  /**
   * Snaps points of which many are halfway between vertices and some beyond the limit; returns the
   * output.
   */
  Path assertSnappedPoints(ProcessCluster cluster, String name) throws IOException {
    List<String> input = new ArrayList<>(List.of("name;Lat;Lon"));
    List<String> expected = new ArrayList<>(List.of("name,Lat,Lon,vertex,snap_distance"));
    for (int point = 0; point < 300; point++) {
      double longitude = getLongitude(random.nextInt(-10, 2 * SIDE + 10) / 2.0);
      double latitude = getLatitude(random.nextInt(-10, 2 * SIDE + 10) / 2.0);
      input.add("site, %d;%s;%s".formatted(point, latitude, longitude));
      expected.add(
          "\"site, %d\",%s,%s,%s"
              .formatted(point, latitude, longitude, findNearest(longitude, latitude, 2000)));
    }
    Path output = cluster.writeFile("").resolveSibling(ProcessCluster.createName() + ".csv");
    CommandResult result =
        cluster
            .run(
                "snap",
                name,
                cluster.writeFile(String.join("\r\n", input)),
                "--max-snap-distance=2000",
                "--output",
                output)
            .requireSuccess();
    assertThat(Files.readAllLines(output)).isEqualTo(expected);
    assertThat(result.error())
        .contains(
            expected.stream().filter(row -> row.endsWith(",,")).count()
                + " of 300 points have no vertex");
    return output;
  }

  /** Measures the angle between unit vectors. */
  private String findNearest(double longitude, double latitude, double maxMeters) {
    double[] point = toVector(longitude, latitude);
    double[] chords = new double[SIDE * SIDE];
    for (int vertex = 0; vertex < chords.length; vertex++) {
      double[] other =
          toVector(getLongitude(vertex % SIDE), getLatitude(Math.floorDiv(vertex, SIDE)));
      chords[vertex] =
          Math.hypot(Math.hypot(point[0] - other[0], point[1] - other[1]), point[2] - other[2]);
    }
    double min = Arrays.stream(chords).min().orElseThrow();
    BigDecimal meters =
        BigDecimal.valueOf(2 * 6_371_008.8 * Math.asin(min / 2)).setScale(3, RoundingMode.HALF_UP);
    Stream<Integer> nearest =
        IntStream.range(0, chords.length).filter(vertex -> chords[vertex] < min + 1e-13).boxed();
    int vertex =
        nearest
            .min(
                idPrefix.isEmpty()
                    ? Comparator.<Integer>naturalOrder()
                    : Comparator.comparing(String::valueOf))
            .orElseThrow();
    return meters.doubleValue() > maxMeters
        ? ","
        : idPrefix + vertex + "," + meters.stripTrailingZeros().toPlainString();
  }

  private static double[] toVector(double longitude, double latitude) {
    double radius = Math.cos(Math.toRadians(latitude));
    return new double[] {
      radius * Math.cos(Math.toRadians(longitude)),
      radius * Math.sin(Math.toRadians(longitude)),
      Math.sin(Math.toRadians(latitude))
    };
  }

  /** Checks the forest over the vertices in the output of {@code snap}. */
  void assertTerminalForest(ProcessCluster cluster, Job job, Path snappedFile) throws IOException {
    long[] terminalIds =
        Files.readAllLines(snappedFile).stream()
            .skip(1)
            .filter(row -> !row.endsWith(",,"))
            .mapToLong(row -> Long.parseLong(row.split(",", -1)[4].substring(idPrefix.length())))
            .distinct()
            .toArray();
    SequentialTerminalForest expected = new SequentialTerminalForest(graph, terminalIds);
    assertThat(job.summary())
        .extracting(
            Job.Summary::edgeCount,
            Job.Summary::totalWeight,
            Job.Summary::componentCount,
            Job.Summary::terminalCount,
            Job.Summary::lowerBound)
        .containsExactly(
            (long) expected.edgeIds.size(),
            expected.totalWeight.toPlainString(),
            1L,
            terminalIds.length,
            expected.linkLength.divide(BigDecimal.TWO).toPlainString());
    EdgeBatch edges = graph.edges();
    OracleAssertions.assertRows(
        cluster.exportLines(job),
        "edge_id,source,target,weight",
        expected.edgeIds.stream()
            .map(Long::intValue)
            .map(
                row ->
                    row
                        + ","
                        + idPrefix
                        + edges.sources()[row]
                        + ","
                        + idPrefix
                        + edges.targets()[row]
                        + ","
                        + edges.weights()[row])
            .toList());
  }
}
