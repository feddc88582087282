package io.deltaspan.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderTimeTest {
  @Test
  void allowsForClockSkewUntilTheFirstProbe(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.start(directory, 3, 1, TestCluster.TIMINGS)) {
      for (int index = 0; index < 3; index++) {
        cluster.killNode(index);
      }
      long restartMillis = System.currentTimeMillis();
      cluster.startNode(0);
      ControlPlane control = cluster.getControlPlane();
      assertThat(control.estimateLeaderMillis())
          .isBetween(0L, restartMillis - Duration.ofDays(365).toMillis());

      cluster.startNode(1);
      cluster.startNode(2);
      TestCluster.waitUntil(
          "node 0 has the leader's time", () -> control.estimateLeaderMillis() >= restartMillis);
    }
  }
}
