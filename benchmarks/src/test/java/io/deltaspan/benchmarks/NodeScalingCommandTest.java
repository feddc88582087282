package io.deltaspan.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The grid and the assignment tree need more nodes, so their own modules test them in one JVM. */
@Timeout(400)
@EnabledOnOs(OS.LINUX)
class NodeScalingCommandTest {
  private final StringWriter output = new StringWriter();

  @Test
  void boundsTheCountersOfEachNode(@TempDir Path directory) {
    int nodeCount = 11;
    String arguments =
        "node-scaling --node-counts=%d --total-memory=1g --scale=12 --sources=20 --work-dir=%s"
            .formatted(nodeCount, directory);
    int exitCode =
        BenchmarkCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(output, true))
            .execute(arguments.split(" "));

    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(readValue("all-to-all superstep ms")).isPositive();
    // At most three classes of connection in each direction, and the listening sockets.
    assertThat(readValue("after the jobs: sockets, median node")).isBetween(2.0, 6.0 * nodeCount);
    // 1,000 nodes must fit into 32,768 threads and 128 GiB.
    assertThat(readValue("idle: threads, median node")).isBetween(10.0, 32.0);
    assertThat(readValue("idle: MiB, median node")).isBetween(10.0, 128.0);
    assertThat(readValue("Raft log, bytes per registered node")).isBetween(100.0, 2000.0);
    assertThat(readValue("Raft log, bytes per depot step")).isBetween(100.0, 20_000.0);
  }

  private double readValue(String name) {
    String row =
        output
            .toString()
            .lines()
            .filter(line -> line.startsWith(name + " "))
            .findFirst()
            .orElseThrow();
    return Double.parseDouble(row.substring(name.length()).strip());
  }
}
