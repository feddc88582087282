package io.deltaspan.control;

import static io.deltaspan.control.TestRequests.createIndexBuild;
import static io.deltaspan.control.TestRequests.createQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReindexRaceTest {
  @TempDir Path directory;

  @Test
  void pinsTheIndexThatAStageUses() {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, ControlCluster.TIMINGS)) {
      SnapshotRecord snapshot = cluster.loadSnapshot("roads");
      Set<Long> unpinnedIds = ConcurrentHashMap.newKeySet();
      cluster.setHook(
          (assignment, _, _) -> {
            CommittedStage index = assignment.snapshot().index();
            if (assignment.job().request().kind() == JobKind.SSSP
                && index != null
                && !assignment.plan().inputIds().contains(index.artifactId())) {
              unpinnedIds.add(index.artifactId());
            }
          });
      List<JobRecord> queries =
          IntStream.range(0, 8)
              .mapToObj(user -> createQuery("user" + user, snapshot, 100_000, true, 0, 0))
              .map(cluster.getControlPlane()::submitJob)
              .toList();
      JobRecord previous = queries.getFirst();
      for (int build = 0; build < 200; build++) {
        previous =
            cluster.runJob(
                createIndexBuild().followJob(previous.status(), snapshot.load().artifactId()));
        assertThat(previous.state()).isEqualTo(JobState.COMPLETE);
      }
      assertThat(unpinnedIds).isEmpty();
    }
  }
}
