package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Commands with several arguments, and the advice for mistaken ones. */
class BulkCommandsTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final String snapshot = cluster.loadText("1,2,3\n2,3,4\n", "--directed");

  @Test
  void cancelsSeveralJobsAndDeletesSeveralSnapshots() {
    String first = cluster.runJob("sssp", snapshot, "--source=1", "--no-wait").jobId();
    String second = cluster.runJob("sssp", snapshot, "--source=2", "--no-wait").jobId();
    assertThat(cluster.run("job", "cancel", first, second, "--json").decodeJson(Job[].class))
        .allMatch(Job::hasFinished)
        .extracting(Job::jobId)
        .containsExactly(first, second);
    cluster.run("job", "delete", first, second).requireSuccess();

    String other = cluster.loadText("1,2,3\n", "--directed");
    cluster.run("snapshot", "delete", snapshot, other).requireSuccess();
    assertThat(cluster.run("snapshot", "list", "--json").decodeJson(Snapshot[].class))
        .extracting(Snapshot::snapshot)
        .doesNotContain(snapshot, other);
  }

  @Test
  void readsSourcesAndTargetsFromOneFile() {
    Path pairs = cluster.writeFile("depot,customer\n1,3\n");
    Job job = cluster.runJob("sssp", snapshot, "--sources-file", pairs, "--id-column=depot");
    cluster
        .run(
            "export",
            job.jobId(),
            "--output=-",
            "--targets-file",
            pairs,
            "--id-column=depot|customer")
        .requireFailure(2, "--target-id-column");
    assertThat(
            cluster.exportLines(
                job,
                "--sources-file",
                pairs,
                "--targets-file",
                pairs,
                "--id-column=depot",
                "--target-id-column=customer"))
        .containsExactly("source,vertex,distance", "1,3,7");
  }

  @Test
  void explainsASnapshotInPlaceOfAJobAndAnUnknownMachine() {
    cluster.run("path", snapshot, 1, 3).requireFailure(2, snapshot + " is a snapshot");
    cluster.run("cluster", "drain", "--machine=absent").requireFailure(2, "no machine 'absent'");
    cluster.run("cluster", "drain").requireFailure(2, "either NODE or --machine");
  }
}
