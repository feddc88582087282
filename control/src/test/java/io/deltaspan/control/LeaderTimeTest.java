package io.deltaspan.control;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.control.model.AgeBounds;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderTimeTest {
  @ParameterizedTest
  @ValueSource(ints = {-400, 8})
  void ignoresTheWrongClockOfTheLeader(int errorDays, @TempDir Path directory) {
    try (ControlCluster cluster = startCluster(directory, Duration.ofDays(errorDays))) {
      long startMillis = System.currentTimeMillis();
      long[] times = {
        cluster.loadSnapshot("roads").createdAtMillis(),
        cluster.getControlPlane().estimateClusterMillis()
      };
      for (long timeMillis : times) {
        assertThat(timeMillis).isBetween(startMillis - 60_000, System.currentTimeMillis() + 60_000);
      }
      ControlPlane control = cluster.getNode(0).control().getControlPlane();
      waitUntil(
          "node 0 has the cluster time",
          () -> Math.abs(control.estimateClusterMillis() - System.currentTimeMillis()) < 60_000);
    }
  }

  @Test
  void keepsADeadlineExpiredUnderALeaderWithAnEarlierClock(@TempDir Path directory) {
    try (ControlCluster cluster = startCluster(directory, Duration.ofHours(1))) {
      ControlPlane control = cluster.getControlPlane();
      long deadlineMillis = System.currentTimeMillis() + 1_800_000;
      waitUntil("the deadline has passed", () -> control.estimateLeaderMillis() > deadlineMillis);
      cluster.killNode(0);
      assertThatThrownBy(() -> control.bindDeadline(deadlineMillis).cancelJob("job-1"))
          .hasMessageContaining("Deltaspan-Deadline has passed");
    }
  }

  /** The three running machines could be a partition of five, two of which are wrong. */
  @ParameterizedTest
  @ValueSource(ints = {-400, 400})
  void boundsAgesUnderALeaderThatReachesMostlyWrongClocks(int errorDays, @TempDir Path directory) {
    try (ControlCluster cluster = new ControlCluster(directory, 2, ControlCluster.TIMINGS)) {
      cluster.setClockError(3, Duration.ofDays(errorDays));
      cluster.setClockError(4, Duration.ofDays(errorDays));
      IntStream.range(0, 5).forEach(cluster::startNode);
      cluster.waitUntilHealthy();
      long earlierMillis = cluster.loadSnapshot("earlier").createdAtMillis();
      cluster.killNode(0);
      cluster.killNode(1);
      // A new term has no samples of the stopped machines.
      IntStream.range(2, 5).forEach(cluster::killNode);
      IntStream.range(2, 5).forEach(cluster::startNode);
      waitUntil(
          "writes are accepted",
          () -> cluster.getControlPlane().getClusterView().writeRefusal() == null);
      long laterMillis = cluster.loadSnapshot("later").createdAtMillis();
      assertNew(cluster.getControlPlane().fetchAgeBounds(), earlierMillis, laterMillis);

      IntStream.range(2, 5).forEach(cluster::killNode);
      cluster.setClockError(3, Duration.ZERO);
      cluster.setClockError(4, Duration.ZERO);
      IntStream.range(0, 5).forEach(cluster::startNode);
      cluster.waitUntilHealthy();
      AgeBounds bounds = cluster.getControlPlane().fetchAgeBounds();
      assertNew(bounds, earlierMillis, laterMillis);
      assertThat(bounds.earliestNowMillis()).isCloseTo(System.currentTimeMillis(), within(60_000L));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-400, 400})
  void ignoresTheWrongClockOfARebuildsSource(int errorDays, @TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, ControlCluster.TIMINGS)) {
      cluster.loadSnapshot("roads");
      IntStream.range(0, 3).forEach(cluster::killNode);
      cluster.setPort(2);
      IntStream.range(0, 3).forEach(cluster::startNode);
      int sourceIndex = ControlCluster.getIndex(awaitRebuildSource(cluster).replace(":2", ""));
      cluster.killNode(sourceIndex);
      cluster.setClockError(sourceIndex, Duration.ofDays(errorDays));
      cluster.startNode(sourceIndex);
      awaitRebuildSource(cluster);
      ControlNode source = cluster.getNode(sourceIndex).control();
      CompletableFuture<?> rebuild = CompletableFuture.runAsync(() -> source.rebuildCatalog(false));
      // The first reading of the term precedes the registration of the other nodes.
      NodeProtocol.LeaderTimes[] times = {null};
      RpcEndpoint endpoint = cluster.getNode(sourceIndex).endpoint();
      waitUntil(
          "the source leads",
          () -> {
            times[0] =
                endpoint
                    .call(
                        endpoint.getAddress(),
                        LeaderProtocol.GET_TIME,
                        true,
                        Duration.ofSeconds(10))
                    .exceptionally(_ -> null)
                    .join();
            return times[0] != null;
          });
      rebuild.join();
      // The deadline time never decreases, so it also shows an earlier reading that was ahead.
      for (long millis : new long[] {times[0].clusterMillis(), times[0].deadlineClockMillis()}) {
        assertThat(millis).isCloseTo(System.currentTimeMillis(), within(3_600_000L));
      }
    }
  }

  private static String awaitRebuildSource(ControlCluster cluster) {
    ControlNode node = cluster.getNode(0).control();
    waitUntil("all logs are found", () -> VoterLossTest.countLogs(node) == 3);
    return node.rebuildCatalog(true).sourceAddress();
  }

  /** Two voters with wrong clocks restart while the three other machines are unreachable. */
  @Test
  void boundsAgesUnderALeaderThatReachesOnlyWrongClocks(@TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, ControlCluster.TIMINGS)) {
      IntStream.range(3, 5).forEach(cluster::startNode);
      cluster.waitUntilHealthy();
      cluster.loadSnapshot("earlier");
      IntStream.range(0, 5).forEach(cluster::killNode);
      for (int index = 0; index < 2; index++) {
        cluster.setClockError(index, Duration.ofDays(-400));
        cluster.startNode(index);
      }
      waitUntil("a commit has an uncertain date", () -> hasOpenPeriod(cluster));
      AgeBounds bounds = cluster.getControlPlane().fetchAgeBounds();
      assertThat(bounds.isConfirmed()).isFalse();
      assertThat(bounds.computeLatestMillis(bounds.periods().getLast().lastMillis()))
          .isCloseTo(System.currentTimeMillis(), within(3_600_000L));
    }
  }

  private static boolean hasOpenPeriod(ControlCluster cluster) {
    try {
      return cluster.getControlPlane().fetchAgeBounds().periods().stream()
          .anyMatch(period -> period.endedAtMillis() == null);
    } catch (DeltaspanException _) {
      return false;
    }
  }

  private static void assertNew(AgeBounds bounds, long... dates) {
    for (long dateMillis : dates) {
      assertThat(bounds.computeMinAgeMillis(dateMillis)).isLessThan(3_600_000);
    }
  }

  private static ControlCluster startCluster(Path directory, Duration firstLeaderError) {
    ControlCluster cluster = new ControlCluster(directory, 1, ControlCluster.TIMINGS);
    cluster.setClockError(0, firstLeaderError);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.waitUntilHealthy();
    return cluster;
  }

  @Test
  void allowsForClockSkewUntilTheFirstProbe(@TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, ControlCluster.TIMINGS)) {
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
      waitUntil(
          "node 0 has the leader's time", () -> control.estimateLeaderMillis() >= restartMillis);
    }
  }
}
