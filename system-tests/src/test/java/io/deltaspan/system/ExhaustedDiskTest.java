package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.testing.ExpectedFailure;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** Deletions after a restart on disks that the reserve of blocks does not help. */
@Timeout(400)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExhaustedDiskTest {
  private static final int INODE_COUNT = 1000;

  private ProcessCluster cluster;
  private TmpfsDisks disks;
  private List<Job> jobs;

  @BeforeAll
  void startCluster() throws Exception {
    TmpfsDisks.requireNamespaces();
    cluster = new ProcessCluster("exhausted-disk", "--memory-per-node=256m");
    String snapshot = cluster.loadText("0 1 5\n1 2 7\n", "--undirected", "--wait-for-index");
    jobs = Stream.generate(() -> cluster.runJob("mst", snapshot)).limit(3).toList();
    disks = new TmpfsDisks(cluster.getLauncher(), "size=100m,nr_inodes=" + INODE_COUNT);
  }

  @AfterAll
  void stopCluster() {
    try (TmpfsDisks _ = disks;
        ProcessCluster _ = cluster) {
      // The nodes stop before their disks go.
    }
  }

  @Test
  @Order(1)
  void deletesAfterARestartWithoutAFreeInode() throws Exception {
    for (LocalNode node : cluster.getLauncher().getNodes()) {
      assertThatIOException()
          .isThrownBy(
              () -> {
                for (int index = 0; index < INODE_COUNT; index++) {
                  Files.createFile(disks.resolveFile(node, "empty-" + index));
                }
              })
          .withMessageContaining("No space left");
    }
    disks.startNodes();
    cluster.run("job", "delete", jobs.getFirst().jobId()).requireSuccess();
    assertThat(cluster.run("cluster", "status").requireSuccess().output()).contains("full_disk");
  }

  @Test
  @Order(2)
  void deletesAfterARestartWithoutAFreeByteOrAReserve() throws Exception {
    cluster.getLauncher().kill();
    fillDisks();
    disks.startNodes();
    cluster.run("job", "delete", jobs.get(1).jobId()).requireSuccess();
  }

  /** The logs are cut to their entries, as when those have just used up the padding. */
  @Test
  @Order(3)
  @ExpectedFailure("the status of the deletion")
  void deletesWithoutAReserveOrPadding() throws Exception {
    cluster.getLauncher().kill();
    for (LocalNode node : cluster.getLauncher().getNodes()) {
      removePadding(disks.resolveFile(node, "raft"));
    }
    fillDisks();
    Process launcher = disks.startLauncher();
    try {
      HttpResponse<String> response;
      do {
        response = deleteJob(jobs.getLast());
      } while (response.statusCode() != 204 && !response.body().contains("No space left"));
      assertThat(response.statusCode()).as("the status of the deletion").isEqualTo(204);
    } finally {
      launcher.destroyForcibly().waitFor();
    }
  }

  private static void removePadding(Path logDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(logDirectory)) {
      for (Path file : files.filter(path -> path.toString().contains("log_inprogress")).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
          length--;
        }
        // The last checksum may end with zeros.
        Files.write(file, Arrays.copyOf(bytes, Math.min(bytes.length, length + Integer.BYTES)));
      }
    }
  }

  private void fillDisks() throws IOException {
    for (LocalNode node : cluster.getLauncher().getNodes()) {
      Files.deleteIfExists(disks.resolveFile(node, "reserve"));
      disks.fillDisk(node);
    }
  }

  private HttpResponse<String> deleteJob(Job job) throws IOException, InterruptedException {
    while (true) {
      try {
        return cluster.sendAsRoot(
            cluster.createRequest("DELETE", "/v1/jobs/" + job.jobId(), ""),
            HttpResponse.BodyHandlers.ofString());
      } catch (ConnectException _) {
        Thread.sleep(100);
      }
    }
  }
}
