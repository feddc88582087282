package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RepeatedJobTest {
  @Test
  @Timeout(300)
  void readsTheNewResultOfAJobWhoseCompletionTheCatalogHasLost() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster("repeated-job", "--nodes=2", "--fault-tolerance=0")) {
      String snapshot = cluster.loadText("1,2,3\n2,3,4\n", "--undirected", "--wait-for-index");
      LocalNode voter = cluster.getLauncher().getNodes().getFirst();
      LocalNode reader = cluster.getLauncher().getNodes().getLast();
      DeltaspanClient voterClient = createClient(cluster, voter);
      DeltaspanClient readerClient = createClient(cluster, reader);
      Path log = voter.getDataDirectory().resolve("raft");
      Path backup = cluster.getImportDirectory().resolve("raft");

      List<File> snapshotBlobs = listBlobs(cluster);
      reader.setPaused(true);
      Job job = voterClient.submitMst(new MstRequest(snapshot));
      voter.kill();
      reader.setPaused(false);
      FileUtils.copyDirectory(log.toFile(), backup.toFile());
      Path identity = voter.getDataDirectory().resolve("node.json");
      byte[] identityBackup = Files.readAllBytes(identity);
      cluster.startNodes();
      readerClient.awaitCompletion(job, ProgressListener.NONE);
      assertThat(exportForest(cluster, reader, job)).contains(",1,2,3", ",2,3,4");

      voter.kill();
      TemporaryCluster.deleteRecursively(log);
      Files.move(backup, log);
      Files.write(identity, identityBackup);
      // Garbage collection deletes the first result, which the catalog does not know.
      listBlobs(cluster).stream()
          .filter(blob -> !snapshotBlobs.contains(blob))
          .forEach(File::delete);
      cluster.getLauncher().startNode(voter);
      waitUntil(
          "the reader is reported", () -> voterClient.getClusterStatus().suspensionId() != null);
      voterClient.resumeCluster();
      cluster.startNodes();
      voterClient.awaitCompletion(job, ProgressListener.NONE);
      for (LocalNode node : List.of(reader, voter)) {
        assertThat(exportForest(cluster, node, job)).contains(",1,2,3", ",2,3,4");
      }
    }
  }

  private static String exportForest(ProcessCluster cluster, LocalNode node, Job job)
      throws IOException, InterruptedException {
    String path = "/v1/jobs/" + job.jobId() + "/export";
    HttpResponse<String> response;
    do {
      response =
          cluster.sendAsRoot(
              ProcessCluster.createRequest(node.getHttpAddress(), "POST", path, "{}"),
              HttpResponse.BodyHandlers.ofString());
    } while (response.statusCode() == 503);
    return response.body();
  }

  private static List<File> listBlobs(ProcessCluster cluster) {
    return cluster.getLauncher().getNodes().stream()
        .flatMap(node -> Stream.of(node.getDataDirectory().resolve("blobs").toFile().listFiles()))
        .toList();
  }

  private static DeltaspanClient createClient(ProcessCluster cluster, LocalNode node) {
    return new DeltaspanClient(
        new ClientConfig(List.of(node.getHttpAddress()), cluster.getClientConfig().token(), null));
  }
}
