package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loads files in the shapes that other tools export. Each line of the *.cases files has four
 * fields, separated by ¦:
 *
 * <ol>
 *   <li>The arguments of {@code load}. One with a slash is a path in the directory of the cases.
 *   <li>The job and its options; {@code sssp --source 1} if empty.
 *   <li>The result in any order: VERTEX:DISTANCE for sssp, the edge ids for mst, or {@code
 *       refused}.
 *   <li>Fragments of the error or of the notes, separated by …
 * </ol>
 */
@Timeout(300)
class InputCasesTest {
  private static final Path CASES = Path.of("src/test/resources/cases").toAbsolutePath();

  private final ProcessCluster cluster = ProcessCluster.getShared();

  static List<String> listCases() throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(CASES)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".cases")).sorted().toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines.stream().filter(line -> !line.isBlank() && !line.startsWith("#")).toList();
  }

  @Test
  void coversEveryDirectory() throws IOException {
    assertThat(CASES.toFile().listFiles(File::isDirectory))
        .extracting(File::getName)
        .isSubsetOf(listCases().stream().map(line -> line.split("/", 2)[0]).toList());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void givesTheExpectedResultOrRefusal(String line) {
    String[] fields = line.split("\\s*¦\\s*", -1);
    String[] fragments = fields[3].split("\\s*…\\s*");
    String name = ProcessCluster.createName();
    CommandResult load = runCommand("load " + fields[0] + " --name " + name);
    boolean isRefused = fields[2].equals("refused");
    if (isRefused && fields[1].isEmpty()) {
      load.requireFailure(2, fragments);
      return;
    }
    load.requireSuccess();
    String command = fields[1].isEmpty() ? "sssp --source 1" : fields[1];
    CommandResult job = runCommand(command + " " + name + " --json");
    if (isRefused) {
      job.requireFailure(2, fragments);
      return;
    }
    CommandResult export =
        cluster.run("export", job.decodeJson(Job.class).jobId(), "--output", "-");
    assertThat(
            export.listLines().stream()
                .skip(1)
                .map(
                    row ->
                        row.replaceFirst(
                            "(.*?),(.*),(.*)", command.startsWith("mst") ? "$1" : "$2:$3")))
        .as(line)
        .containsExactlyInAnyOrder(fields[2].split(" "));
    assertThat(load.error() + job.error() + export.error()).as(line).contains(fragments);
  }

  @Test
  void printsTheSchemaInADryRun() {
    CommandResult result =
        runCommand("load title-with-commas/edges.csv --dry-run").requireSuccess();
    assertThat(result.listLines())
        .map(line -> line.replaceAll(" +", " "))
        .containsSubsequence(
            "3 km weight", "1 title Road network, March, 2026", "by row 1 2 5", "by row 3 4 6");
    runCommand("load title-with-commas/edges.csv --directed").requireFailure(2, "--name");
  }

  private CommandResult runCommand(String arguments) {
    return cluster.run(
        Stream.of(arguments.split(" +"))
            .map(argument -> argument.contains("/") ? CASES.resolve(argument) : argument)
            .toArray());
  }
}
