package io.deltaspan.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class CatalogGrowthCommandTest {
  /** With more jobs than a page, the command checks the whole list and a job after a restart. */
  @Test
  void keepsDepotRunsOutOfTheHeap(@TempDir Path directory) {
    StringWriter output = new StringWriter();
    int exitCode =
        BenchmarkCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(output, true))
            .execute("catalog-growth", "--jobs=1010", "--repeats=1", "--work-dir=" + directory);

    assertThat(exitCode).as(output.toString()).isZero();
    // As JSON trees, the details alone took 220 MiB.
    assertThat(output.toString()).containsPattern("largest live heap MiB +[1-5]\\d\\.");
  }
}
