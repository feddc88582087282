package io.deltaspan.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class TimelineCommandTest {
  @Test
  void findsTheMachineThatLostHalfOfItsTime(@TempDir Path directory) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("--phase", "index=1970-01-01T00:00:00Z/1970-01-01T00:00:10Z"));
    for (int machine = 0; machine < 10; machine++) {
      // Each machine needs 400 ticks of user time and 100 in the kernel.
      String samples =
          machine == 3
              ? "0 0 0 0 0 0 0\n10000 400 500 500 0 0 100000000\n101"
              : "0 0 0 0 0 0 0\n5000 400 500 0 0 0 100000000\n10000 400 500 0 0 500 100000000\n101";
      arguments.add(Files.writeString(directory.resolve("m" + machine), samples).toString());
    }
    StringWriter output = new StringWriter();
    new CommandLine(new TimelineCommand())
        .setOut(new PrintWriter(output))
        .execute(arguments.toArray(String[]::new));
    assertThat(output.toString())
        .contains(
            "| index | 10.0 | 4.9; 4.9; 9.8 | 76% | 19% | 5% | 0% | 0% | 1.0 | m3: 1.00 of the mean work, 50% stolen |");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void samplesTheUserTimeOfAProcess() throws IOException {
    SampleCommand command = new SampleCommand();
    command.pid = ProcessHandle.current().pid();
    command.interfaceName = "lo";
    long[] sample = command.readSample().toArray();
    long totalTicks =
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 10;
    assertThat(sample).hasSize(SampleCommand.Counter.values().length);
    assertThat(sample[1]).isBetween(1L, totalTicks);
  }
}
