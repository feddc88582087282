package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From coordinates to a forest over the snapped points, through the command line. */
@Timeout(300)
class BackboneTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  @ParameterizedTest
  @ValueSource(strings = {"", "n"})
  void connectsSnappedPointsOnADerivedSnapshot(String idPrefix) throws IOException {
    LocatedGraph located = new LocatedGraph(idPrefix.length(), idPrefix);
    List<Object> arguments = located.writeFiles(cluster);
    String base =
        cluster.loadFile(
            (Path) arguments.getFirst(), arguments.subList(1, arguments.size()).toArray());
    String name = ProcessCluster.createName();
    // The added edges are too heavy for the forest, and their new vertex has no coordinates.
    Snapshot derived =
        cluster
            .run(
                "snapshot",
                "derive",
                base,
                "--name",
                name,
                "--json",
                "--add-edges",
                cluster.writeFile(
                    "from,to,minutes,km\n%1$s3,%1$s47000,99999,1\n%1$s9,%1$s99999,99999,1\n"
                        .formatted(idPrefix)),
                "--update-attributes",
                cluster.writeFile("edge_id,km\n5,0.125\n"))
            .decodeJson(Snapshot.class);
    assertThat(derived.cellCount()).isGreaterThan(2);
    assertThat(derived.attributes()).containsExactly("km");
    assertThat(derived.hasCoordinates()).isTrue();
    cluster.run("snapshot", "delete", base).requireSuccess();

    Path snapped = located.assertSnappedPoints(cluster, name);
    Job job = cluster.runJob("mst", name, "--terminals-file", snapped);
    located.assertTerminalForest(cluster, job, snapped);
    assertThat(cluster.runJob("verify", job.jobId()).summary().valid()).isTrue();

    Path parquet = snapped.resolveSibling(name + ".parquet");
    cluster
        .run("snap", name, snapped, "--max-snap-distance=2000", "--output", parquet)
        .requireSuccess();
    assertThat(
            cluster
                .run("snap", name, parquet, "--max-snap-distance=2000", "--output=-")
                .listLines())
        .isEqualTo(Files.readAllLines(snapped));
    assertThat(cluster.runJob("mst", name, "--terminals-file", parquet).summary())
        .isEqualTo(job.summary());
  }

  @Test
  void namesTheCauseOfEachRefusal() {
    String name = cluster.loadText("1,2,3\n", "--directed");
    Path points = cluster.writeFile("lon,lat\n1,2\n");
    cluster.run("snap", name, points, "--output=-").requireFailure(2, "load it with --vertices");
    cluster
        .run("snap", name, cluster.writeFile("lon,lat\n1,2\n894833.5,6265743.5\n"), "--output=-")
        .requireFailure(2, "line 3: the point", "WGS 84");
    cluster
        .run("snap", name, cluster.writeFile("east,north\n1,2\n"), "--output=-")
        .requireFailure(2, "line 1", "--columns longitude=NAME");
    cluster
        .run("snap", name, cluster.writeFile("1,2\n3,4\n"), "--output=-")
        .requireFailure(2, "no header");
    cluster
        .run("snap", name, cluster.writeFile(""), "--output=-")
        .requireFailure(2, "contains no points");
    cluster
        .run("mst", name, "--terminals-file", cluster.writeFile("1\n7\n"))
        .requireFailure(2, "terminal", "7");
    cluster
        .run("snapshot", "derive", name, "--name", name + "-2", "--update-attributes", points)
        .requireFailure(2, "has no attributes");

    cluster
        .run(
            "snapshot",
            "derive",
            name,
            "--name",
            name + "-3",
            "--vertices",
            cluster.writeFile("id,x,y\n2,1,2.001\n"))
        .requireSuccess();
    assertThat(cluster.run("snap", name + "-3", points, "--output=-").listLines())
        .containsExactly("lon,lat,vertex,snap_distance", "1,2,2,111.195");
  }
}
