package io.deltaspan.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(400)
class BenchmarkCommandTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path directory;

  private int runBenchmark(String options) {
    String common =
        "--nodes=1 --fault-tolerance=0 --memory-per-node=512m --threads-per-node=2 --repeats=2 --sources=9 ";
    return BenchmarkCommand.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(output, true))
        .execute((common + options + " --work-dir=" + directory).split(" "));
  }

  @Test
  void reportsCheckedJobsBesidePeer(@TempDir Path peerDirectory) throws IOException {
    Path peer =
        Files.writeString(
            peerDirectory.resolve("sssp"),
            "#!/bin/sh\necho 'Graph has 4096 nodes and 15000 undirected edges'\necho 'Average Time:  1.25'\n");
    assertThat(peer.toFile().setExecutable(true)).isTrue();
    int exitCode =
        runBenchmark(
            "--scale=12 --jobs=reads,tables,export,one-source,no-index,mst --gapbs-graph=unused --gapbs="
                + peer);
    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(output.toString())
        .contains(
            "depots s",
            "reads p99 ms",
            "path p99 ms",
            "table s",
            "nearest s",
            "export csv M rows/s",
            "server export M rows/s",
            "mst s",
            "speedup of depots")
        .contains("index core-us/vertex", "first night s", "speedup of first night")
        .containsPattern("GAPBS s/source +1.250");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void checksFullPrecisionWeightsAgainstExactSums() {
    int exitCode = runBenchmark("--model=float --scale=12 --jobs=reads,tables,export,no-index,mst");
    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(output.toString()).contains("depots s", "table s", "8 depots by Dijkstra");
  }

  @Test
  void reportsScaleFailuresWithOptimizationOnAndOff() {
    int exitCode =
        BenchmarkCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .execute(
                ("scale-failures --nodes=1 --fault-tolerance=0 --memory-per-node=512m --threads-per-node=2 --scale=12"
                        + " --sources=4 --no-index-sources=4 --failures=F2 --models=medium-hubs --work-dir="
                        + directory)
                    .split(" "));
    assertThat(exitCode).isZero();
    int adaptiveCount = parseSuperstepCount("-");
    assertThat(adaptiveCount).isLessThan(1000);
    assertThat(parseSuperstepCount("adaptive-delta")).isGreaterThan(10 * adaptiveCount);
  }

  /**
   * Returns the supersteps in the table's row with a delta of 1 and {@code disabledOptimization}.
   */
  private int parseSuperstepCount(String disabledOptimization) {
    Matcher row =
        Pattern.compile("no-index +1 +" + disabledOptimization + " +\\S+ +\\S+ +(\\d+) ")
            .matcher(output.toString());
    assertThat(row.find()).as(output.toString()).isTrue();
    return Integer.parseInt(row.group(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--repeats=0", "scale-failures --sources=0", "node-scaling --sources=0"})
  void refusesCountsBelowOne(String arguments) {
    int exitCode =
        BenchmarkCommand.createCommandLine()
            .setErr(new PrintWriter(output, true))
            .execute(arguments.split(" "));
    assertThat(exitCode).isEqualTo(2);
    assertThat(output.toString()).contains("'0' is not a positive integer");
  }

  @Test
  void failsOnUnexpectedAnswer(@TempDir Path inputDirectory) throws IOException {
    Path edges = Files.writeString(inputDirectory.resolve("edges.wel"), "0 1 2\n1 2 3");
    Path sources = Files.writeString(inputDirectory.resolve("sources.txt"), "0\n");
    int exitCode =
        runBenchmark(
            "--edges="
                + edges
                + " --sources-file="
                + sources
                + " --expected-distance-sum=7 --expected-forest-weight=6");
    assertThat(exitCode).isEqualTo(1);
    assertThat(output.toString()).contains("total_weight is 5, expected 6");
  }
}
