package io.deltaspan.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.DeltaspanClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Timeout(400)
class NightAndDayTest {
  private static final String DAY = "day --what-ifs=10 --rate=600 --warm-up=0 --keep=2 ";

  @TempDir static Path directory;
  private static TemporaryCluster temporary;

  private final StringWriter output = new StringWriter();

  @BeforeAll
  static void startCluster() {
    temporary =
        new TemporaryCluster(
            directory,
            CommandLine.populateCommand(
                new ClusterOptions(),
                "--nodes=1",
                "--fault-tolerance=0",
                "--memory-per-node=512m",
                "--threads-per-node=2",
                "--import-dir=" + directory));
  }

  @AfterAll
  static void stopCluster() {
    temporary.close();
  }

  @BeforeEach
  void deleteBase() {
    DeltaspanClient client = temporary.getCluster().createClient();
    if (client.hasSnapshot(Workload.SNAPSHOT)) {
      client.deleteSnapshot(Workload.SNAPSHOT);
    }
  }

  private void assertExitCode(int expected, String arguments) {
    output.getBuffer().setLength(0);
    String command =
        "%s --sources=5 --work-dir=%s --config=%s"
            .formatted(arguments, directory, temporary.getCluster().getClientConfigFile());
    int exitCode =
        BenchmarkCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(output, true))
            .execute(command.split(" +"));
    assertThat(exitCode).as(output.toString()).isEqualTo(expected);
  }

  /** Writes a directed graph of doubles, in which only the last weight depends on the argument. */
  private static Path writeRoads(double lastWeight) throws IOException {
    SplittableRandom random = new SplittableRandom(3);
    StringBuilder text = new StringBuilder("from,to,weight\n");
    for (int row = 0; row < 900; row++) {
      text.append(
          row / 3 + "," + (row / 3 + 1 + row % 3) % 300 + "," + random.nextDouble(1, 9) + "\n");
    }
    return Files.writeString(directory.resolve("roads.csv"), text + "7,300," + lastWeight + "\n");
  }

  @Test
  void checksNightsFromSeparatelyWrittenParts() throws IOException {
    Path changes = directory.resolve("changes");
    String night = "night --scale=12 --nights=2 --parts=2 --changes-dir=" + changes;
    assertExitCode(0, night + " --part=1");
    assertExitCode(0, night + " --part=0");
    assertExitCode(0, night + " --written --server-side");
    assertThat(output.toString().lines().toList().getLast())
        .matches("night: .*refresh_s=[0-9.]+ .*upload_s=0.000 .*index_bytes_per_edge=[0-9.]+");

    Files.delete(changes.resolve("night-1/weights/part-00001-of-00002.csv"));
    assertExitCode(1, night + " --written");
    assertThat(output.toString()).contains("wrong answer");
    assertExitCode(1, night + " --written --oracle-sources=0");
    assertThat(output.toString()).contains("wrong answer: weight of edge");
  }

  @Test
  void checksADayByCertificate() {
    assertExitCode(0, DAY + "--scale=12 --oracle-sources=0 --verify-sources=1");
    assertThat(output.toString().lines().toList().getLast())
        .matches("day: p50_local_s=[0-9.]+ .*p95_scattered_s=[0-9.]+ .* misses=0");
  }

  @Test
  void detectsOneWrongWeightInADirectedGraphOfDoubles() throws IOException {
    assertExitCode(0, "night --nights=1 --directed --edges=" + writeRoads(1));
    assertExitCode(0, DAY + "--directed --edges=" + writeRoads(1));
    assertThat(output.toString()).contains("2 depots by Dijkstra", "misses=0");

    // The cluster keeps the base with the former weight.
    assertExitCode(
        1, "day --one-at-a-time --what-ifs=1 --warm-up=0 --directed --edges=" + writeRoads(2));
    assertThat(output.toString()).contains("wrong answer: summary");
  }
}
