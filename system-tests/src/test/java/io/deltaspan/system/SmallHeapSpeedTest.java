package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A depot run near the least memory takes a small multiple of its usual processor time. */
@Timeout(400)
class SmallHeapSpeedTest {
  private record SearchCost(Duration processorTime, long waveCount) {}

  @Test
  @ExpectedFailure("waves, each of which decodes every cell")
  void keepsItsSpeedNearTheLeastMemory() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "small-heap-speed",
            "--nodes=1",
            "--fault-tolerance=0",
            "--threads-per-node=1",
            "--memory-per-node=512m")) {
      cluster
          .run("generate", "float", "--scale=18", "--name=g", "--wait-for-index")
          .requireSuccess();
      SearchCost ample = measureSearch(cluster, "512m");
      SearchCost small = measureSearch(cluster, "96m");
      // The ratio is 2 to 3, and about 11 if a cell is decoded for each source.
      assertThat(small.processorTime())
          .as("processor time in the small heap")
          .isLessThan(ample.processorTime().multipliedBy(7));
      assertThat(small.waveCount())
          .as("waves, each of which decodes every cell")
          .isLessThan(3 * ample.waveCount());
    }
  }

  /** Restarts the node, so that every search includes the warm-up of the JVM. */
  private static SearchCost measureSearch(ProcessCluster cluster, String heap) {
    cluster.getLauncher().kill();
    cluster.startNodes("--memory-per-node=" + heap);
    Path sources =
        cluster.writeFile(
            IntStream.range(0, 1024)
                .mapToObj(vertex -> vertex + "\n")
                .collect(Collectors.joining()));
    Duration startTime = cluster.measureProcessorTime();
    Job job = cluster.runJob("sssp", "g", "--sources-file=" + sources);
    return new SearchCost(
        cluster.measureProcessorTime().minus(startTime), job.metrics().stepCount());
  }
}
