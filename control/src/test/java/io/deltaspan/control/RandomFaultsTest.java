package io.deltaspan.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Futures;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clients run and delete jobs while pairs of machines are killed, wiped or isolated. The properties
 * {@code deltaspan.seed} and {@code deltaspan.rounds} select another or a longer schedule.
 */
class RandomFaultsTest {
  private static final int CLUSTER_SIZE = 7;

  /** The clients' node, which is never faulty. */
  private static final int CLIENT_NODE = CLUSTER_SIZE - 1;

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(Long.getLong("deltaspan.seed", 1));
  private final List<JobRecord> retainedJobs = new CopyOnWriteArrayList<>();
  private volatile boolean stopped;

  @Test
  void completesEveryJobAndEndsWithExactlyTheListedCopies() throws IOException {
    try (ControlCluster cluster =
            ControlCluster.start(directory, CLUSTER_SIZE, 2, ControlCluster.TIMINGS);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      SnapshotRecord snapshot = cluster.loadSnapshot("roads");
      List<Future<?>> clients = new ArrayList<>();
      try {
        IntStream.range(0, 3)
            .forEach(
                index ->
                    clients.add(
                        threads.submit(() -> runClient(cluster, snapshot, "user" + index))));
        for (int round = 0; round < Integer.getInteger("deltaspan.rounds", 2); round++) {
          injectFaults(cluster);
          cluster.waitUntilHealthy();
        }
      } finally {
        stopped = true;
      }
      clients.forEach(Futures::awaitResult);
      cluster.waitUntilDisksMatch(
          ControlCluster.listArtifactIds(snapshot, retainedJobs.toArray(JobRecord[]::new)));
      ControlPlane control = cluster.getControlPlane();
      assertThat(control.streamJobs(JobFilter.ALL).filter(job -> job.kind() == JobKind.SSSP))
          .extracting(job -> control.getJob(job.jobId()).details())
          .containsExactlyInAnyOrderElementsOf(
              retainedJobs.stream().map(JobRecord::details).toList());
    }
  }

  private void runClient(ControlCluster cluster, SnapshotRecord snapshot, String user) {
    for (int jobCount = 0; !stopped; jobCount++) {
      JobRecord job = cluster.runJob(TestRequests.createQuery(user, snapshot, 2));
      assertThat(job.state()).as("%s", job).isEqualTo(JobState.COMPLETE);
      if (jobCount % 10 == 0) {
        retainedJobs.add(job);
      } else {
        cluster.getControlPlane().deleteJob(job.jobId());
      }
    }
  }

  private void injectFaults(ControlCluster cluster) throws IOException {
    int leader = cluster.getLeaderIndex();
    int first =
        random.nextBoolean() && leader != CLIENT_NODE ? leader : random.nextInt(CLIENT_NODE);
    int second = (first + random.nextInt(1, CLIENT_NODE)) % CLIENT_NODE;
    List<Integer> killedNodes = new ArrayList<>();
    for (int index : List.of(first, second)) {
      int kind = random.nextInt(3);
      if (kind == 0) {
        cluster.isolateNode(index);
      } else {
        cluster.killNode(index);
        killedNodes.add(index);
      }
      if (kind == 2) {
        cluster.wipeNode(index);
      }
      LockSupport.parkNanos(Duration.ofMillis(random.nextInt(3000)).toNanos());
    }
    cluster.network.healLinks();
    killedNodes.forEach(cluster::startNode);
  }
}
