package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.ServerExport;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.testing.S3Server;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Exports, loads, derives, backs up and restores through a server that throttles and cuts
 * connections.
 */
@Timeout(300)
class ObjectStorageTest {
  static final String SHARED_URL = S3Server.BUCKET_URL + "/shared";

  @Test
  void movesDataThroughObjectStorage(@TempDir Path directory) throws Exception {
    Path dataDirectory = Path.of("target/clusters/object-storage").toAbsolutePath();
    TemporaryCluster.deleteRecursively(dataDirectory);
    try (S3Server server = new S3Server(directory);
        ProcessCluster cluster = new ProcessCluster(dataDirectory)) {
      startNodes(server, dataDirectory, 3, 1);
      StringBuilder edges = new StringBuilder("edge_id,source,target,weight\n");
      for (int vertex = 0; vertex < 300_000; vertex++) {
        edges.append("%d,%d,%d,%d\n".formatted(vertex, vertex, vertex + 1, 1 + vertex % 7));
      }
      String original = cluster.loadText(edges.toString(), "--undirected", "--wait-for-index");
      Job tree = cluster.runJob("mst", original);
      List<String> expected = cluster.exportLines(tree).stream().sorted().toList();
      server.injectFaults(true);

      for (String format : List.of("csv", "parquet")) {
        ServerExport export =
            cluster
                .run(
                    "export",
                    tree.jobId(),
                    "--server-output=trees/" + format,
                    "--format=" + format,
                    "--json")
                .decodeJson(ServerExport.class);
        assertThat(export.directory()).isEqualTo(SHARED_URL + "/trees/" + format);
        assertThat(export.partCount()).isGreaterThan(1);
        for (String location : List.of(export.directory(), "trees/" + format + "/")) {
          cluster
              .run(
                  "load",
                  location,
                  "--server-side",
                  "--undirected",
                  "--name",
                  format,
                  "--if-absent")
              .requireSuccess();
        }
        assertThat(cluster.exportLines(cluster.runJob("mst", format)).stream().sorted().toList())
            .isEqualTo(expected);
      }
      cluster
          .run(
              "snapshot",
              "derive",
              original,
              "--name=derived",
              "--server-side",
              "--update-weights",
              SHARED_URL + "/trees/csv/part-0000000.csv",
              "--columns=edge_id=edge_id,weight=target")
          .requireSuccess();
      assertThat(cluster.runJob("mst", "derived").summary().totalWeight())
          .isNotEqualTo(tree.summary().totalWeight());

      cluster.runJob("backup", "create", SHARED_URL + "/backups");
      assertThat(
              cluster
                  .runJob("backup", "create", "backups", "--snapshot", original)
                  .summary()
                  .backup()
                  .transferredPartCount())
          .isZero();
      cluster.run("job", "delete", tree.jobId()).requireSuccess();
      cluster.run("snapshot", "delete", original).requireSuccess();
      cluster.runJob("backup", "verify", "backups");
      cluster.runJob("backup", "restore", SHARED_URL + "/backups");
      assertThat(cluster.exportLines(tree).stream().sorted().toList()).isEqualTo(expected);
      assertThat(server.countThrottledRequests()).isPositive();
      assertThat(server.countCutConnections()).isPositive();

      cluster
          .run(
              "load",
              S3Server.BUCKET_URL + "/shared-other/a.csv",
              "--server-side",
              "--directed",
              "--name=a")
          .requireFailure(2, "inside the import directories [" + SHARED_URL + "]");
      cluster
          .run("load", SHARED_URL + "/../a.csv", "--server-side", "--directed", "--name=a")
          .requireFailure(2, "'..'");
      cluster.run("backup", "create", "s3://other/shared").requireFailure(2, "--export-dir");
      cluster
          .run("export", tree.jobId(), "--server-output=trees")
          .requireFailure(2, "already exists");
      for (Path file : ProcessCluster.listFiles(dataDirectory)) {
        if (file.toString().matches(".*(\\.log|\\.json|/log_inprogress.*)")) {
          assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
              .as("%s", file)
              .doesNotContain(S3Server.SECRET_KEY, S3Server.ACCESS_KEY);
        }
      }
    }
  }

  /** The nodes inherit the SDK's settings from the environment of the launcher. */
  static void startNodes(S3Server server, Path dataDirectory, int nodeCount, int faultTolerance)
      throws Exception {
    ProcessBuilder launcher =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "io.deltaspan.cli.Main",
            "cluster",
            "start",
            "--data-dir=" + dataDirectory,
            "--nodes=" + nodeCount,
            "--fault-tolerance=" + faultTolerance,
            "--threads-per-node=1",
            "--memory-per-node=400m",
            "--import-dir=" + SHARED_URL,
            "--export-dir=" + SHARED_URL + "/");
    launcher.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    server.configureSdk(launcher.environment());
    Process process = launcher.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
