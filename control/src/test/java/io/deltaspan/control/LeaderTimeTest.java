package io.deltaspan.control;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderTimeTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @ParameterizedTest
  @ValueSource(ints = {-400, 400})
  void refusesThePreviousLeadersDeadlineAndAcceptsTheNextOne(
      int errorDays, @TempDir Path directory) {
    try (ControlCluster cluster = startCluster(directory, 1, Duration.ofDays(errorDays))) {
      cluster.restartLeadersUntilElected(0);
      ControlPlane control = cluster.getControlPlane();
      String jobId = control.submitJob(TestRequests.createLoad("roads", null)).jobId();
      long deadlineMillis = control.estimateDeadlineClockMillis() + 100;
      waitUntil(
          "the deadline has passed", () -> control.estimateDeadlineClockMillis() > deadlineMillis);
      ControlPlane late = control.bindDeadline(deadlineMillis);
      assertThatThrownBy(() -> late.cancelJob(jobId)).hasMessageContaining("Deadline has passed");
      cluster.killNode(cluster.getLeaderIndex());
      assertThatThrownBy(() -> late.cancelJob(jobId)).hasMessageContaining("Deadline has passed");
      ControlPlane timely =
          control.bindDeadline(control.estimateDeadlineClockMillis() + HOUR_MILLIS);
      assertThat(timely.cancelJob(jobId).state().isTerminal()).isTrue();
    }
  }

  @Test
  void datesABuildAndItsSnapshotByTheClientOrElseByTheLatestNode(@TempDir Path directory) {
    // Node 0 is the only voter, so it leads in every term.
    try (ControlCluster cluster = startCluster(directory, 0, Duration.ofDays(-400))) {
      long startMillis = System.currentTimeMillis();
      SnapshotRecord undated = cluster.loadSnapshot("undated");
      assertThat(undated.createdAtMillis()).isLessThan(startMillis - HOUR_MILLIS);
      assertThat(undated.clientTimeMillis()).isCloseTo(startMillis, within(HOUR_MILLIS));

      ControlPlane control = cluster.getControlPlane();
      JobRequest load = TestRequests.createLoad("dated", TestRequests.createIndexBuild());
      control.awaitJob(control.bindClientTime(7).submitJob(load).jobId(), ControlCluster.TIMEOUT);
      SnapshotRecord dated = control.getSnapshot("dated");
      assertThat(dated.clientTimeMillis()).isEqualTo(7);
      assertThat(control.getJobStatus(dated.indexJobId()).clientTimeMillis()).isEqualTo(7);
    }
  }

  /** Starts three nodes, of which node 0 has {@code clockError}. */
  private static ControlCluster startCluster(
      Path directory, int faultTolerance, Duration clockError) {
    ControlCluster cluster = new ControlCluster(directory, faultTolerance, ControlCluster.TIMINGS);
    cluster.setClockError(0, clockError);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.waitUntilHealthy();
    return cluster;
  }
}
