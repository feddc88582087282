package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LoopbackPorts;
import io.deltaspan.common.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/deltaspan} through a symbolic link, from a directory with no sources. */
@Timeout(400)
class ScriptTest {
  private static final Path JAR = Path.of("../cli/target/deltaspan.jar");

  @TempDir static Path directory;

  @BeforeAll
  static void copyRelease() throws IOException {
    assumeTrue(Files.exists(JAR), "the jar is built in the package phase");
    Path release = directory.resolve("release with spaces");
    Files.copy(JAR, Files.createDirectories(release.resolve("lib")).resolve(JAR.getFileName()));
    Path scripts = Files.createDirectory(release.resolve("bin"));
    for (String name : List.of("deltaspan", "common.sh")) {
      Files.copy(
          Path.of("../bin", name), scripts.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Files.createSymbolicLink(directory.resolve("link"), scripts.resolve("deltaspan"));
  }

  private static ProcessBuilder createCommand(String arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(("./link " + arguments).split(" ")).directory(directory.toFile());
    builder.environment().put("DELTASPAN_JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("DELTASPAN_CONFIG", "node/client.json");
    return builder;
  }

  private static CommandResult runScript(String arguments, String input) {
    Path errorFile = directory.resolve("error.txt");
    try {
      Process process = createCommand(arguments).redirectError(errorFile.toFile()).start();
      try (OutputStream standardInput = process.getOutputStream()) {
        standardInput.write(input.getBytes(StandardCharsets.UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return new CommandResult(
          Futures.awaitResult(process.onExit()).exitValue(), output, Files.readString(errorFile));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Test
  void runsDemo() {
    JsonNode report = runScript("demo --scale 12 --json", "").decodeJson(JsonNode.class);
    assertThat(report.get("valid").asBoolean()).isTrue();
    assertThat(report.at("/sssp/summary/sources")).hasSize(500);
  }

  @Test
  void printsHelpWithoutWarnings() {
    CommandResult help = runScript("node --help", "").requireSuccess();
    assertThat(help.output()).contains("--advertise", "Example");
    assertThat(help.error()).isEmpty();
  }

  @Test
  void initializesAndRunsSingleNode() throws Exception {
    String address = "127.0.0.1:" + LoopbackPorts.findFreeRange(2);
    String nodeCommand =
        "node --data-dir node --machine only --memory 512m --fault-tolerance 0 --listen " + address;
    runScript(nodeCommand, "").requireFailure(2, "cluster init");
    runScript("cluster init --data-dir node --join " + address, "").requireSuccess();
    runScript("cluster init --data-dir node --join " + address, "").requireFailure(2, "already");
    Process node =
        createCommand(nodeCommand)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("node.log").toFile())
            .start();
    try {
      TestCluster.waitUntil(
          "the node accepts work",
          () ->
              runScript("cluster status", "").output().matches("(?s)(?!.*write_refusal).* up .*"));
      assertThat(runScript("cluster status --json", "").decodeJson(ClusterStatus.class).nodes())
          .extracting(ClusterStatus.Node::pid)
          .containsExactly(node.pid());
      runScript("load - --name piped --undirected", "0 1 2\n1 2 3\n").requireSuccess();
      Job job = runScript("sssp piped --source 2 --json", "").decodeJson(Job.class);
      assertThat(runScript("distance " + job.jobId() + " 2 0", ""))
          .isEqualTo(new CommandResult(0, "5\n", ""));
    } finally {
      node.destroyForcibly().waitFor();
    }
  }
}
