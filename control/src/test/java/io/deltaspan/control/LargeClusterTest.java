package io.deltaspan.control;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Clock;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the leader leaves to its probes, instead of calling all nodes at once. */
class LargeClusterTest {
  private static final int NODE_COUNT = 72;

  /** No node is declared down, and none collects its garbage without hearing of a tombstone. */
  private static final ControlTimings TIMINGS =
      new ControlTimings(
          Duration.ofMillis(200),
          Duration.ofMinutes(10),
          Duration.ofMinutes(10),
          Duration.ofSeconds(60),
          Duration.ofSeconds(60),
          Duration.ofMinutes(10),
          Duration.ofMillis(20),
          Duration.ofSeconds(60),
          Duration.ofMinutes(10),
          Clock.SYSTEM);

  @Test
  void endsACommittedStageAndCollectsItsDeletedResult(@TempDir Path directory) {
    try (ControlCluster cluster = ControlCluster.start(directory, NODE_COUNT, 1, TIMINGS)) {
      SnapshotRecord snapshot = cluster.loadSnapshot("roads");
      AtomicInteger openCount = new AtomicInteger();
      cluster.setTaskHook(
          new FakeTasks.Hook() {
            @Override
            public void interceptTask(
                StageAssignment assignment, int nodeIndex, int task, TaskContext context) {}

            @Override
            public void interceptStart(int nodeIndex) {
              openCount.incrementAndGet();
            }

            @Override
            public void interceptClose(StageNode node) {
              openCount.decrementAndGet();
            }
          });
      AtomicInteger fenceCount = new AtomicInteger();
      cluster.network.setSendHook(
          (_, method) ->
              fenceCount.addAndGet(method.equals(NodeProtocol.UPDATE_FENCE.name()) ? 1 : 0));

      JobRecord job = cluster.runJob(TestRequests.createQuery(FakeTasks.USER, snapshot, 1));
      assertThat(job.state()).isEqualTo(JobState.COMPLETE);
      waitUntil("all nodes have closed the stage", () -> openCount.get() == 0);
      assertThat(fenceCount).hasValue(0);

      long resultId = job.steps().getFirst().artifactId();
      assertThat(countBlobs(cluster, resultId)).isGreaterThan(2L * FakeTasks.TASK_COUNT);
      cluster.getControlPlane().deleteJob(job.jobId());
      waitUntil("the result is collected", () -> countBlobs(cluster, resultId) == 0);
    }
  }

  private static long countBlobs(ControlCluster cluster, long artifactId) {
    return cluster.listNodes().stream()
        .flatMap(node -> node.store().listBlobs().stream())
        .filter(blob -> blob.artifactId() == artifactId)
        .count();
  }
}
