package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The base of a difference needs neither coordinates nor, with nearest sources, every source. */
@Timeout(300)
class BaseExportTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  @Test
  void checksOnlyTheJobForCoordinatesAndNearestSources() {
    String roads = cluster.loadText("source,target,weight\n1,2,1\n2,3,2\n1,3,9\n", "--undirected");
    String closed = ProcessCluster.createName();
    cluster
        .run(
            "snapshot",
            "derive",
            roads,
            "--name",
            closed,
            "--remove-edges",
            cluster.writeFile("1\n"),
            "--vertices",
            cluster.writeFile("vertex,lon,lat\n1,0,0\n2,1,1\n3,2,2\n"))
        .requireSuccess();
    String base = "--base=" + cluster.runJob("sssp", roads, "--source=1").jobId();
    Job job = cluster.runJob("sssp", closed, "--source=1", "--source=3");

    assertThat(cluster.exportLines(job, base, "--nearest", "--geometry"))
        .hasSize(2)
        .last()
        .asString()
        .startsWith("3,3,3,0,1,")
        .contains("POINT");
    assertThat(cluster.exportLines(job, base, "--nearest", "--source=1", "--source=3"))
        .containsExactly("source,vertex,base_distance,distance,base_source", "3,3,3,0,1");
    assertThat(cluster.exportLines(job, base, "--nearest", "--source=3"))
        .hasSize(4)
        .contains("3,1,,9,", "3,2,,10,", "3,3,,0,");
    assertThat(cluster.exportLines(job, base, "--source=1", "--source=3", "--skip-unknown-ids"))
        .containsExactly("source,vertex,base_distance,distance", "1,3,3,9");
    cluster
        .run("export", job.jobId(), base, "--source=1", "--source=3", "--output=-")
        .requireFailure(2, "source 3 is not a source of job");
  }
}
