package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs on which other systems have given wrong answers, through the whole product. */
@Timeout(300)
class EdgeCasesTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  /** Turns a space-separated list into lines. */
  private static String toLines(String rows) {
    return rows.replace(' ', '\n');
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          no final line feed   | 0,1,1 1,2,1 2,3,1                            | 3 | 3
          small delta          | 0,1,1 1,2,2000000000                         | 2 | 2000000001
          sum above 32 bits    | 0,1,2000000000 1,2,2000000000                | 2 | 4000000000
          losing wide sum      | 0,1,2000000000 1,2,2000000000 0,2,2100000000 | 2 | 2100000000
          parallel edges       | 0,1,3 0,1,1                                  | 1 | 1
          zero-weight cycle    | 0,1,1 0,2,1 1,2,0 2,1,0 1,1,0                | 2 | 1
          exact decimals       | 0,1,0.1 1,2,0.2                              | 2 | 0.3
          unreachable          | 0,1,30000 2,3,1                              | 3 | unreachable
          one-way edge         | 1,0,1                                        | 1 | unreachable
          id above 2^53        | 0,4294967296,1 4294967296,9007199254740993,1 | 9007199254740993 | 2
          """)
  void computesDistance(String description, String rows, String vertex, String expectedDistance) {
    Job job =
        cluster.runJob(
            "sssp", cluster.loadText(toLines(rows), "--directed"), "--source=0", "--delta=1");
    assertThat(cluster.run("distance", job.jobId(), 0, vertex).listLines())
        .containsExactly(expectedDistance);
  }

  @ParameterizedTest
  @CsvSource({"float64, 0.6000000000000001", "auto, 0.6"})
  void roundsEachSumOnlyWithWeightTypeFloat64(String weightType, String expectedDistance) {
    String rows = "0,1,0.1\n1,2,0.2\n2,3,0.3\n3,4,0.12345678901234566\n";
    String name = cluster.loadText(rows, "--directed", "--weight-type=" + weightType);
    Job job = cluster.runJob("sssp", name, "--source=0");
    assertThat(cluster.run("distance", job.jobId(), 0, 2).listLines())
        .containsExactly("0.30000000000000004");
    assertThat(cluster.run("distance", job.jobId(), 0, 3).listLines())
        .containsExactly(expectedDistance);
  }

  @ParameterizedTest
  @CsvSource({"float64", "auto"})
  void failsJobWhoseDistanceOverflows(String weightType) {
    String name =
        cluster.loadText("0,1,1e308\n1,2,1e308\n", "--directed", "--weight-type=" + weightType);
    CommandResult result = cluster.run("sssp", name, "--source=0", "--json");
    result.requireFailure(1, "failed");
    assertThat(result.output()).contains("DISTANCE_OVERFLOW").doesNotContain("summary");
    assertThat(cluster.runJob("sssp", name, "--source=1").state()).isEqualTo("complete");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ties by row     | 0,1,1 1,2,1 2,0,1                                       | 0,0,1,1 1,1,2,1   | 1
          ties by edge id | edge_id,source,target,weight 30,0,1,1 20,1,2,1 10,2,0,1 | 10,2,0,1 20,1,2,1 | 1
          zero weight     | 0,1,0 0,2,1 1,2,1                                       | 0,0,1,0 1,0,2,1   | 1
          disconnected    | 0,1,5 2,3,7 4,4,1                                       | 0,0,1,5 1,2,3,7   | 3
          """)
  void computesForest(
      String description, String rows, String expectedRows, long expectedComponentCount) {
    Job job = cluster.runJob("mst", cluster.loadText(toLines(rows), "--undirected"));
    assertThat(cluster.exportLines(job).stream().skip(1))
        .containsExactlyInAnyOrder(expectedRows.split(" "));
    assertThat(job.summary().componentCount()).isEqualTo(expectedComponentCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2,1,-2", "2,1,NaN", "2,1,inf", "2,1,", "2,1"})
  void refusesBadRowAndLeavesNoSnapshot(String badRow) {
    Path file = cluster.writeFile("0,1,3\n".repeat(100_000) + badRow + "\n0,2,3\n");
    String name = ProcessCluster.createName();
    cluster
        .run("load", file, "--name", name, "--directed")
        .requireFailure(2, file + ", line 100001");
    cluster.run("snapshot", "show", name).requireFailure(2, name);
    cluster.run("load", cluster.writeFile("0,1,1"), "--name", name, "--directed").requireSuccess();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          src,dst 0,1                                  | has no weight column
          edge_id,source,target,weight 7,0,1,1 7,1,2,1 | line 3: duplicate edge_id 7
          ''                                           | contains no edges
          """)
  void refusesBadFile(String rows, String expectedFragment) {
    cluster
        .run(
            "load",
            cluster.writeFile(toLines(rows)),
            "--name",
            ProcessCluster.createName(),
            "--directed")
        .requireFailure(2, expectedFragment);
  }

  @Test
  void readsSpreadsheetExportAndSelectedColumns() {
    String text = "\uFEFFMinutes;Note;To;From\r\n2;\"a;b\";1;0\r\n\r\n3;c;2;1";
    Job job =
        cluster.runJob(
            "sssp",
            cluster.loadText(text, "--directed", "--columns=From,To,Minutes"),
            "--source=0");
    assertThat(cluster.exportLines(job).stream().skip(1))
        .containsExactlyInAnyOrder("0,0,0", "0,1,2", "0,2,5");
  }

  @Test
  void numbersEdgesAcrossFilesInTheGivenOrder() {
    Path second = cluster.writeFile("1,2,5\n");
    Job job =
        cluster.runJob(
            "mst", cluster.loadFile(cluster.writeFile("0,1,9\n0,1,4\n"), second, "--undirected"));
    assertThat(cluster.exportLines(job).stream().skip(1))
        .containsExactlyInAnyOrder("1,0,1,4", "2,1,2,5");
  }

  @Test
  void filtersExports() {
    String name = cluster.loadText("u,v,w\n0,1,2\n1,2,3\n", "--directed");
    Job job = cluster.runJob("sssp", name, "--source=0", "--source=1", "--source=0");
    assertThat(job.summary().sources())
        .extracting(Job.SourceSummary::source)
        .containsExactly("0", "1");
    assertThat(cluster.exportLines(job, "--source=0", "--max-distance=2").stream().skip(1))
        .containsExactlyInAnyOrder("0,0,0", "0,1,2");
    assertThat(
            cluster.exportLines(job, "--targets-file", cluster.writeFile("0\n2\n")).stream()
                .skip(1))
        .containsExactlyInAnyOrder("0,0,0", "0,2,5", "1,0,", "1,2,3");
    cluster.run("sssp", name, "--source=0", "--source=777").requireFailure(2, "777");
    cluster.run("distance", job.jobId(), 2, 0).requireFailure(2, "2 is not a source");
    cluster.run("distance", job.jobId(), 0, 777).requireFailure(2, "777");
  }

  @Test
  void searchesLongChain() {
    String rows =
        IntStream.range(0, 100_000)
            .mapToObj(id -> id + " " + (id + 1) + " 1\n")
            .collect(Collectors.joining());
    Job job = cluster.runJob("sssp", cluster.loadText(rows, "--directed"), "--source=0");
    assertThat(job.summary().sources())
        .containsExactly(new Job.SourceSummary("0", 100_001, "100000", "5000050000"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          p sp 5 2~a 0 1 5~a 2 3 7      | 5      | 4
          p sp 300000 2~a 1 2 5~a 3 4 7 | 300000 | 300000
          %%MatrixMarket matrix coordinate integer symmetric~5 5 2~2 1 5~4 3 7 | 5 | 5
          """)
  void keepsDeclaredIsolatedVertices(String rows, long vertexCount, String isolatedId) {
    String name = cluster.loadText(rows.replace('~', '\n'), "--undirected", "--wait-for-index");
    assertThat(
            cluster
                .run("snapshot", "show", name, "--json")
                .decodeJson(Snapshot.class)
                .vertexCount())
        .isEqualTo(vertexCount);
    Job forest = cluster.runJob("mst", name);
    assertThat(forest.summary().componentCount()).isEqualTo(vertexCount - 2);
    assertThat(cluster.exportLines(forest)).hasSize(3);
    Job search = cluster.runJob("sssp", name, "--source", isolatedId, "--source=1");
    assertThat(cluster.exportLines(search, "--source", isolatedId).stream().skip(1))
        .containsExactly(isolatedId + "," + isolatedId + ",0");
    assertThat(cluster.run("distance", search.jobId(), 1, isolatedId).listLines())
        .containsExactly("unreachable");
    for (Job job : List.of(forest, search)) {
      assertThat(cluster.runJob("verify", job.jobId()).summary().valid()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"999999999999999, 1, MiB", "99999999999999999999, 2, line 1"})
  void refusesExcessiveDeclaredVertexCount(String vertexCount, int exitCode, String fragment) {
    Path file = cluster.writeFile("p sp " + vertexCount + " 1\na 1 2 1\n");
    cluster
        .run("load", file, "--name", ProcessCluster.createName())
        .requireFailure(exitCode, fragment);
  }

  @Test
  void returnsLargeSparseIdsUnchanged() {
    String name = cluster.loadText("0,4294967296,1\n4294967296,9007199254740993,1\n", "--directed");
    Snapshot snapshot = cluster.run("snapshot", "show", name, "--json").decodeJson(Snapshot.class);
    assertThat(snapshot.vertexCount()).isEqualTo(3);
    assertThat(snapshot.sizeBytes()).isLessThan(10_000);
    Job job = cluster.runJob("sssp", name, "--source=0");
    assertThat(cluster.exportLines(job).stream().skip(1))
        .containsExactlyInAnyOrder("0,0,0", "0,4294967296,1", "0,9007199254740993,2");
    assertThat(cluster.exportLines(cluster.runJob("mst", name)))
        .contains("1,4294967296,9007199254740993,1");
    // A JSON string, which a reader that parses numbers as doubles leaves intact.
    assertThat(
            cluster
                .run("path", job.jobId(), 0, "9007199254740993", "--json")
                .requireSuccess()
                .output())
        .contains("\"9007199254740993\"")
        .doesNotContainPattern("[^\"]9007199254740993");
  }
}
