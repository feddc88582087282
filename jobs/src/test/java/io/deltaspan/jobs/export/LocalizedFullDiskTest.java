package io.deltaspan.jobs.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.filestore.LocalFileStore;
import io.deltaspan.testing.HostRequirements;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The C library translates its messages into the language of a process's environment. */
class LocalizedFullDiskTest {
  private static final Path FULL_DEVICE = Path.of("/dev/full");

  /** Prints the code and the message of an export's failure for ENOSPC. */
  static final class FullDeviceWriter {
    private FullDeviceWriter() {}

    public static void main(String[] arguments) {
      try {
        Files.write(FULL_DEVICE, new byte[1]);
      } catch (IOException failure) {
        ExportDirectory directory =
            new ExportDirectory(new LocalFileStore(Path.of("exports")), "monday", "0");
        System.out.println(directory.describeFailure(failure).getCode() + " " + failure);
      }
    }
  }

  @Test
  void reportsAFullDiskInAnotherLanguageAsInsufficientCapacity() throws Exception {
    HostRequirements.requireFeature(Files.exists(FULL_DEVICE), FULL_DEVICE + " exists");
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            FullDeviceWriter.class.getName());
    builder.environment().put("LC_ALL", "C.UTF-8");
    builder.environment().put("LANGUAGE", "fr");
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    HostRequirements.requireFeature(
        !output.contains("No space left"), "the C library has French messages");
    assertThat(output).contains("INSUFFICIENT_CAPACITY");
  }
}
