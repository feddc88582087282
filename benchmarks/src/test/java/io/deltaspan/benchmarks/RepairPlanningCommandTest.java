package io.deltaspan.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class RepairPlanningCommandTest {
  @Test
  void plansEveryLostCopyOfASmallCatalog() {
    StringWriter output = new StringWriter();
    int exitCode =
        BenchmarkCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute("repair-planning", "--nodes=20", "--snapshots=3", "--jobs=10", "--parts=200");
    assertThat(exitCode).isZero();
    assertThat(output.toString()).contains("10 jobs of 200 parts", "planning s");
  }
}
