package io.deltaspan.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.testing.SequentialDijkstra;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EdgeListReaderTest {
  @Test
  void readsDecimalsAsFixedPoint(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("edges.csv"), "from,to,weight\n0,1,0.1\n1,2,0.20\n2,3,4");
    SequentialDijkstra oracle = new SequentialDijkstra(EdgeListReader.readGraph(file, true, false));
    assertThat(AnswerChecker.runOracle(oracle, "0", new int[0]).summary())
        .isEqualTo(new Job.SourceSummary("0", 4, "4.3", "4.7"));
  }
}
