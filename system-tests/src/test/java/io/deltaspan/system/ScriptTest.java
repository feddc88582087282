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
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the release archive's scripts, through a symbolic link, in a directory with no sources. */
@Timeout(400)
class ScriptTest {
  private static final Path JAR = Path.of("../cli/target/deltaspan.jar");

  @TempDir static Path directory;

  private static Path release;

  @BeforeAll
  static void unpackRelease() throws IOException {
    assumeTrue(Files.exists(JAR), "the jar is built in the package phase");
    String archive =
        runProcess(
                createProcess(
                    Path.of("../bin/package").toAbsolutePath().toString(),
                    "archives",
                    JAR.toAbsolutePath().toString()),
                "")
            .requireSuccess()
            .output()
            .strip();
    assertThat(archive).matches("archives/deltaspan-\\d+\\.\\d+\\.\\d+.*\\.tar\\.gz");
    release = Files.createDirectory(directory.resolve("release with spaces"));
    runProcess(
            createProcess("tar", "xzf", archive, "--strip-components=1", "-C", release.toString()),
            "")
        .requireSuccess();
    Files.createSymbolicLink(directory.resolve("link"), release.resolve("bin/deltaspan"));
  }

  private static ProcessBuilder createProcess(String... command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("DELTASPAN_JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("DELTASPAN_CONFIG", "root/var/lib/deltaspan/client.json");
    return builder;
  }

  private static ProcessBuilder createCommand(String arguments) {
    return createProcess(("./link " + arguments).split(" "));
  }

  private static CommandResult runScript(String arguments, String input) {
    return runProcess(createCommand(arguments), input);
  }

  private static CommandResult installNode(String destination, String arguments, String input) {
    ProcessBuilder builder = createProcess(release.resolve("deploy/install-node").toString());
    Stream.of(arguments.split(" ")).filter(word -> !word.isEmpty()).forEach(builder.command()::add);
    builder.environment().put("DESTDIR", destination);
    return runProcess(builder, input);
  }

  /** Runs the installed unit's {@code ExecStart} with its {@code EnvironmentFile}. */
  private static Process startService(String destination) throws IOException {
    String command =
        Files.readAllLines(directory.resolve(destination + "/etc/systemd/system/deltaspan.service"))
            .stream()
            .filter(line -> line.startsWith("ExecStart="))
            .findFirst()
            .orElseThrow()
            .replace("ExecStart=", "exec ")
            .replace(" /", " " + destination + "/");
    return createProcess(
            "bash", "-ac", "source " + destination + "/etc/deltaspan/node.env; " + command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(destination + ".log").toFile())
        .start();
  }

  private static CommandResult runProcess(ProcessBuilder builder, String input) {
    Path errorFile = directory.resolve("error.txt");
    try {
      Process process = builder.redirectError(errorFile.toFile()).start();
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
  void installsAndRunsTwoNodes() throws Exception {
    int port = LoopbackPorts.findFreeRange(4);
    String options =
        "--join 127.0.0.1:%d --memory 512m --threads 1 --fault-tolerance 0 --listen 127.0.0.1:"
            .formatted(port);
    runScript("node --data-dir empty " + options + port, "").requireFailure(2, "cluster init");
    installNode("root", options + port, "").requireFailure(2, "--credentials");
    installNode("root", "--init --machine a " + options + port, "").requireSuccess();
    installNode("root", "--init --machine a " + options + port, "").requireFailure(2, "already");
    String credentials =
        Files.readString(directory.resolve("root/var/lib/deltaspan/credentials.json"));
    String joinOptions = "--credentials /dev/stdin --machine b " + options + (port + 2);
    installNode("second", joinOptions, credentials).requireSuccess();
    installNode("second", joinOptions, "{}").requireFailure(2, "another cluster");
    installNode("second", "", "").requireSuccess();
    Process firstNode = startService("root");
    Process secondNode = startService("second");
    try {
      TestCluster.waitUntil(
          "both nodes accept work",
          () ->
              runScript("cluster status", "")
                  .output()
                  .matches("(?s)(?!.*write_refusal)(.* up .*){2}"));
      assertThat(runScript("cluster status --json", "").decodeJson(ClusterStatus.class).nodes())
          .extracting(ClusterStatus.Node::pid)
          .containsExactlyInAnyOrder(firstNode.pid(), secondNode.pid());
      runScript("load - --name piped --undirected", "0 1 2\n1 2 3\n").requireSuccess();
      Job job = runScript("sssp piped --source 2 --json", "").decodeJson(Job.class);
      assertThat(runScript("distance " + job.jobId() + " 2 0", ""))
          .isEqualTo(new CommandResult(0, "5\n", ""));
    } finally {
      firstNode.destroyForcibly().waitFor();
      secondNode.destroyForcibly().waitFor();
    }
  }
}
