package io.deltaspan.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeCommandTest {
  @ParameterizedTest
  @CsvSource({
    "--listen=0.0.0.0:7400, true",
    "--listen=0.0.0.0:7400 --memory=8g, false",
    "--listen=127.0.0.1:7400, false"
  })
  void touchesTheHeapOnlyOnADedicatedMachine(
      String options, boolean expectsTouch, @TempDir Path directory) throws IOException {
    Files.createFile(directory.resolve("credentials.json"));
    String command = "node --print-java-options --machine=a --advertise=127.0.0.1:7400 ";
    String[] arguments = (command + options + " --data-dir=" + directory).split(" ");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    assertThat(Main.runCommand(output, System.err, arguments)).isZero();
    String javaOptions = output.toString(StandardCharsets.UTF_8);
    assertThat(javaOptions).contains("-Xmx");
    assertThat(javaOptions.contains("-XX:+AlwaysPreTouch")).isEqualTo(expectsTouch);
  }
}
