package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LoopbackPorts;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.common.Futures;
import io.deltaspan.testing.HostRequirements;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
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
    HostRequirements.requireFeature(Files.exists(JAR), "the jar is built in the package phase");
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
    for (String name : List.of("useradd", "runuser", "chown", "systemctl")) {
      writeMock(directory.resolve("mocks/" + name), "");
    }
    writeMock(directory.resolve("mocks/id"), "grep -q ^useradd \"$CALL_LOG\"");
  }

  /** Writes a program that records its call in {@code calls.log} and then runs {@code body}. */
  private static void writeMock(Path file, String body) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, "#!/bin/sh\necho \"${0##*/} $*\" >>\"$CALL_LOG\"\n" + body + "\n");
    assertThat(file.toFile().setExecutable(true)).isTrue();
  }

  @BeforeEach
  void clearCallLog() throws IOException {
    Files.writeString(directory.resolve("calls.log"), "");
  }

  private static List<String> listCalls() throws IOException {
    return Files.readAllLines(directory.resolve("calls.log"));
  }

  private static ProcessBuilder createProcess(String... command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("DELTASPAN_JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("DELTASPAN_CONFIG", "root/var/lib/deltaspan/client.json");
    builder.environment().put("CALL_LOG", directory.resolve("calls.log").toString());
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
    builder.environment().put("JAVA_HOME", builder.environment().remove("DELTASPAN_JAVA_HOME"));
    builder
        .environment()
        .merge("PATH", directory.resolve("mocks") + ":", (path, mocks) -> mocks + path);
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

  /** The JVM validates the jar of only some caches; not that of this one, or of release 0.1.0. */
  @Test
  void runsNoCachedClassesOfAReplacedJar() {
    String script =
        """
        install_jar() {
          echo "package io.deltaspan.cli; class Main { static void main() { IO.print($1); } }
            class StartupTraining { void main() { Main.main(); } }" >Main.java &&
            "$DELTASPAN_JAVA_HOME/bin/javac" -d classes Main.java &&
            "$DELTASPAN_JAVA_HOME/bin/jar" cf replaced/lib/deltaspan.jar -C classes .
        }
        mkdir -p replaced/lib && cp -R "$0/bin" replaced && install_jar 1 &&
          replaced/bin/deltaspan && [ -s replaced/lib/*.aot ] && install_jar 22
        """;
    runProcess(createProcess("sh", "-c", script, release.toString()), "").requireSuccess();
    for (String command : List.of("node", "load")) {
      assertThat(runProcess(createProcess("replaced/bin/deltaspan", command, "--help"), ""))
          .isEqualTo(new CommandResult(0, "22", ""));
    }
  }

  /** With this limit on headers, the stub closes every connection, so each command retries. */
  @Test
  void endsTheTrainingRunIfItsStubDoesNotRespond() throws IOException {
    Process training =
        createProcess(
                System.getProperty("java.home") + "/bin/java",
                "-Dsun.net.httpserver.maxReqHeaders=1",
                "-cp",
                JAR.toAbsolutePath().toString(),
                "io.deltaspan.cli.StartupTraining")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(training.onExit()).succeedsWithin(Duration.ofSeconds(90));
    } finally {
      training.destroyForcibly();
    }
  }

  @Test
  void installsAndRunsTwoNodes() throws Exception {
    int port = LoopbackPorts.findFreeRange(4);
    String options =
        "--join 127.0.0.1:%d --memory 512m --threads 1 --fault-tolerance 0 --tls --listen 127.0.0.1:"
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
      runScript("cluster wait --timeout 3m", "").requireSuccess();
      waitUntil(
          "both nodes are up",
          () ->
              runScript("cluster status", "")
                  .output()
                  .matches("(?s)(?!.*write_refusal)(.* up .*){2}"));
      assertThat(runScript("cluster status --json", "").decodeJson(ClusterStatus.class).nodes())
          .extracting(ClusterStatus.Node::pid)
          .containsExactlyInAnyOrder(firstNode.pid(), secondNode.pid());
      runScript("load - --name piped --undirected", "u v w\n0 1 2\n1 2 3\n").requireSuccess();
      Job job = runScript("sssp piped --source 2 --json", "").decodeJson(Job.class);
      assertThat(runScript("distance " + job.jobId() + " 2 0", ""))
          .isEqualTo(new CommandResult(0, "5\n", ""));
      assertUtf8ArgumentsWorkInAsciiLocale();
      ClientConfig config =
          ClientConfig.read(directory.resolve("root/var/lib/deltaspan/client.json"));
      new ClientConfig(config.addresses(), config.token(), null)
          .write(directory.resolve("plain.json"));
      runScript("job list --config plain.json", "").requireFailure(4, "the node uses TLS");
    } finally {
      firstNode.destroyForcibly().waitFor();
      secondNode.destroyForcibly().waitFor();
    }
  }

  private static void assertUtf8ArgumentsWorkInAsciiLocale() {
    ProcessBuilder shell = createProcess("sh");
    shell.environment().keySet().removeIf(name -> name.matches("LANG|LC_.*"));
    String script =
        """
        echo Köln,Bonn,30 >höhe.csv && ./link load höhe.csv --name rhine --directed >&2 &&
          ./link sssp rhine --source Köln &&
          LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8 ./link sssp rhine --source Köln
        """;
    assertThat(runProcess(shell, script).listLines())
        .filteredOn(line -> line.matches("Köln +2 +30 +30"))
        .hasSize(2);
  }

  @Test
  void exitsWithRestartableCodeWhileHostNameDoesNotResolve() throws IOException {
    Path data = Files.createDirectory(directory.resolve("unresolved"));
    ClusterCredentials.generate().write(data.resolve("credentials.json"));
    assertThat(release.resolve("deploy/deltaspan.service"))
        .content()
        .contains("RestartPreventExitStatus=2\n");
    for (String options : List.of("--listen=0.0.0.0:", "--machine=a --listen=node-a:")) {
      ProcessBuilder node =
          createCommand(
              "node --data-dir unresolved --memory=128m "
                  + options
                  + LoopbackPorts.findFreeRange(2));
      // With an empty hosts file the JVM resolves no name, and asks no server.
      node.environment().put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=/dev/null");
      runProcess(node, "").requireFailure(4, "resolve");
    }
  }

  @Test
  void keepsTheSettingsThatAReinstallationDoesNotName() throws IOException {
    Path credentials = directory.resolve("reinstalled.json");
    ClusterCredentials.generate().write(credentials);
    String join = "--join 127.0.0.1:" + LoopbackPorts.findFreeRange(2);
    String options =
        " --listen=127.0.0.1:%d --machine a --memory 512m --no-tls"
            .formatted(LoopbackPorts.findFreeRange(2));
    installNode("reinstalled", "--credentials " + credentials + " " + join + options, "")
        .requireSuccess();
    Path settings = directory.resolve("reinstalled/etc/deltaspan/node.env");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(settings)))
        .isEqualTo("rw-------");
    String ownSetting = "DELTASPAN_NODE_JAVA_OPTIONS=-Xss2m";
    Files.writeString(settings, Files.readString(settings) + ownSetting + "\n");

    installNode("reinstalled", join + " --memory=1g", "").requireSuccess();
    installNode("reinstalled", "--tls --zone z", "").requireSuccess();
    assertThat(settings)
        .content()
        .contains(
            join, "--listen=127.0.0.1:", "--machine a", "--memory=1g", "--tls --zone z", ownSetting)
        .doesNotContain("512m", "--no-tls", "0.0.0.0");

    Path ownJdk =
        Files.createSymbolicLink(
            directory.resolve("jdk"), Path.of(System.getProperty("java.home")));
    String jdkSetting = "DELTASPAN_JAVA_HOME=\"" + ownJdk + "\"";
    Files.writeString(
        settings, Files.readString(settings).replaceFirst("DELTASPAN_JAVA_HOME=.*", jdkSetting));
    installNode("reinstalled", join + " " + join, "").requireSuccess();
    assertThat(settings).content().contains(jdkSetting, join + "," + join.split(" ", -1)[1]);

    Files.writeString(
        settings,
        Files.readString(settings)
            .replace(" --zone", "\n--zone")
            .replace("--machine", "\\\n--machine"));
    ProcessBuilder upgrade = createProcess(release.resolve("deploy/install-node").toString());
    upgrade.environment().put("DESTDIR", "reinstalled");
    runProcess(upgrade, "").requireSuccess();
    assertThat(settings)
        .content()
        .contains(System.getProperty("java.home"), join, ownSetting)
        .containsPattern("--tls --zone z .* --machine a\"");
  }

  @Test
  void refusesDirectoriesThatTheServiceWouldNotFind() throws IOException {
    Path imports = directory.resolve("imports");
    String options =
        "--init --join 127.0.0.1:%d --listen 127.0.0.1:%<d --machine a "
            .formatted(LoopbackPorts.findFreeRange(2));
    installNode("importer", options + "--import-dir " + imports, "")
        .requireFailure(2, "is not a directory");
    Files.createDirectory(imports);
    for (String option : List.of("--import-dir=imports", "--export-dir imports")) {
      installNode("importer", options + option, "").requireFailure(2, "absolute path");
    }
    assertThat(directory.resolve("importer")).doesNotExist();

    installNode("importer", options + "--import-dir=%s --export-dir %<s/new".formatted(imports), "")
        .requireSuccess();
    Files.delete(imports);
    installNode("importer", "", "").requireSuccess();
  }

  @Test
  void createsUserAndStartsService() throws IOException {
    int port = LoopbackPorts.findFreeRange(2);
    String options =
        "--start --credentials=/dev/stdin --join=127.0.0.1:%d --advertise=127.0.0.1:%<d --machine=a --no-tls"
            .formatted(port);
    ClusterCredentials secrets = ClusterCredentials.generate();
    secrets.write(directory.resolve("credentials.json"));
    String credentials = Files.readString(directory.resolve("credentials.json"));
    installNode("service", options + " --memroy 2g", credentials).requireFailure(2, "--memory");
    installNode("service", options, "{}").requireFailure(2, "as cluster credentials");
    assertThat(listCalls()).isEmpty();
    assertThat(directory.resolve("service")).doesNotExist();

    installNode("service", options, credentials).requireSuccess();
    Path installedJar =
        Files.writeString(directory.resolve("service/opt/deltaspan/lib/deltaspan.jar"), "previous");
    installNode("service", "--start --memroy 2g", "").requireFailure(2, "--memory");
    assertThat(installedJar).hasContent("previous");
    installNode("service", "--start", "").requireSuccess();
    assertThat(listCalls())
        .filteredOn(call -> !call.matches("(id|runuser) .*"))
        .containsExactly(
            "useradd --system --home-dir /var/lib/deltaspan --shell /usr/sbin/nologin deltaspan",
            "chown -R deltaspan: service/var/lib/deltaspan",
            "systemctl daemon-reload",
            "systemctl enable deltaspan",
            "systemctl restart deltaspan",
            "systemctl daemon-reload",
            "systemctl enable deltaspan",
            "systemctl restart deltaspan");
    assertThat(Files.readSymbolicLink(directory.resolve("service/usr/local/bin/deltaspan")))
        .hasToString("/opt/deltaspan/bin/deltaspan");
  }

  @Test
  void installsPythonToolsWithPipOnce() throws IOException {
    Path script = Files.createDirectories(release.resolve("bin")).resolve("test-python");
    Files.copy(Path.of("../bin/test-python"), script);
    // PATH has only these programs, so micromamba is absent.
    Path programs = directory.resolve("pip-path");
    writeMock(programs.resolve("tool"), "");
    writeMock(
        programs.resolve("python3"),
        """
        [ "$2" = venv ] || exit 0
        mkdir -p "$3/bin"
        for name in python ruff mypy pytest; do cp "${0%/*}/tool" "$3/bin/$name"; done""");
    String command =
        """
        for name in bash readlink cat rm mkdir cp; do ln -s "$(command -v $name)" "$0"; done
        PATH=$0 && bash "$1" && bash "$1" -k load""";
    runProcess(createProcess("sh", "-c", command, programs.toString(), script.toString()), "")
        .requireSuccess();
    assertThat(listCalls())
        .filteredOn(call -> call.startsWith("python -m pip install "))
        .singleElement()
        .asString()
        .contains("duckdb", "pytest");
    assertThat(listCalls())
        .endsWith("ruff format --check", "ruff check", "mypy ", "pytest -k load");
    assertThat(release.resolve("clients/python/src/deltaspan/client.py")).exists();
  }
}
