package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.cli.Main;
import io.deltaspan.common.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** What a command line produced. */
record CommandResult(int exitCode, String output, String error) {
  /** Runs a command in this JVM, which saves a process start per command. */
  static CommandResult runCommand(Object... arguments) {
    // This command changes its process's umask, which the nodes of later tests would inherit.
    if (Stream.of(arguments).limit(2).toList().equals(List.of("cluster", "detach"))) {
      return runProcess(arguments);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ByteArrayOutputStream error = new ByteArrayOutputStream();
    int exitCode =
        Main.runCommand(
            output,
            new PrintStream(error, true, StandardCharsets.UTF_8),
            Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(
        exitCode, output.toString(StandardCharsets.UTF_8), error.toString(StandardCharsets.UTF_8));
  }

  private static CommandResult runProcess(Object... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    Stream.of(arguments).map(String::valueOf).forEach(builder.command()::add);
    try {
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      String error = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
      return new CommandResult(process.onExit().join().exitValue(), output, error);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  CommandResult requireSuccess() {
    assertThat(exitCode).as(error).isZero();
    return this;
  }

  void requireFailure(int expectedExitCode, String... expectedFragments) {
    assertThat(exitCode).as(output + error).isEqualTo(expectedExitCode);
    assertThat(error).contains(expectedFragments).doesNotContain("\tat ");
  }

  List<String> listLines() {
    return requireSuccess().output.lines().toList();
  }

  <T> T decodeJson(Class<T> type) {
    return Json.decode(requireSuccess().output.getBytes(StandardCharsets.UTF_8), type);
  }
}
