package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A depot run near the least memory needs a small multiple of its usual number of source batches.
 */
@Timeout(400)
class SmallHeapTest {
  @Test
  @ExpectedFailure("waves, each of which decodes every cell")
  void keepsItsBatchCountNearTheLeastMemory() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "small-heap",
            "--nodes=1",
            "--fault-tolerance=0",
            "--threads-per-node=1",
            "--memory-per-node=512m")) {
      cluster
          .run("generate", "float", "--scale=18", "--name=g", "--wait-for-index")
          .requireSuccess();
      long ampleBatchCount = countBatches(cluster);
      cluster.getLauncher().kill();
      cluster.startNodes("--memory-per-node=96m");
      assertThat(countBatches(cluster))
          .as("waves, each of which decodes every cell")
          .isLessThan(3 * ampleBatchCount);
    }
  }

  private static long countBatches(ProcessCluster cluster) {
    Path sources =
        cluster.writeFile(
            IntStream.range(0, 1024)
                .mapToObj(vertex -> vertex + "\n")
                .collect(Collectors.joining()));
    return cluster.runJob("sssp", "g", "--sources-file=" + sources).metrics().stepCount();
  }
}
