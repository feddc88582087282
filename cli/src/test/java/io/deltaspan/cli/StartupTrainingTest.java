package io.deltaspan.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupTrainingTest {
  /** A change of the API that the stub misses would otherwise only slow down the commands. */
  @Test
  void runsEveryCommandToItsEnd(@TempDir Path directory) throws IOException {
    assertThat(StartupTraining.runCommands(directory, null)).isEmpty();
  }
}
