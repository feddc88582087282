package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Accepted work never takes the disk space that repair needs. Each node has a small tmpfs. */
@Timeout(400)
class RoomForRepairTest {

  private static ProcessCluster startCluster(String name, int nodeCount) throws Exception {
    TmpfsDisks.requireNamespaces();
    return new ProcessCluster(
        name, "--nodes=" + nodeCount, "--threads-per-node=1", "--memory-per-node=256m");
  }

  private static TmpfsDisks mountDisks(ProcessCluster cluster, String size) throws Exception {
    List<LocalNode> nodes = cluster.getLauncher().getNodes();
    return new TmpfsDisks(cluster.getLauncher(), nodes.subList(0, 1), "size=" + size);
  }

  private static void generateGraph(ProcessCluster cluster, String model, int scale) {
    cluster
        .run("generate", model, "--scale", scale, "--name=g", "--wait-for-index")
        .requireSuccess();
  }

  private static Path writeSources(ProcessCluster cluster, int sourceCount) {
    return cluster.writeFile(
        IntStream.range(0, sourceCount).mapToObj(id -> id + "\n").collect(Collectors.joining()));
  }

  private static long measureFreeBytes(TmpfsDisks disks, LocalNode node) {
    return disks.resolveFile(node, "").toFile().getUsableSpace();
  }

  @Test
  void restoresThreeCopiesAfterAcceptedJobsHaveFilledTheCluster() throws Exception {
    ProcessCluster cluster = startCluster("room-for-repair", 7);
    try (TmpfsDisks disks = mountDisks(cluster, "128m");
        cluster) {
      disks.startNodes();
      generateGraph(cluster, "random", 15);
      Object[] search = {"sssp", "g", "--sources-file=" + writeSources(cluster, 128), "--json"};
      List<Job> jobs = new ArrayList<>();
      CommandResult submission = cluster.run(search);
      for (; submission.exitCode() == 0; submission = cluster.run(search)) {
        jobs.add(submission.decodeJson(Job.class));
      }
      assertThat(submission.exitCode()).as(submission.error()).isEqualTo(3);
      assertThat(submission.error())
          .containsPattern("'deltaspan job delete ID'.*: job-\\d+ \\(6 MiB\\)");
      assertThat(jobs).as("accepted jobs").hasSizeGreaterThan(5);
      List<String> lines = cluster.exportLines(jobs.getLast(), "--source=1");

      List<LocalNode> nodes = new ArrayList<>(cluster.getLauncher().getNodes());
      nodes.sort(Comparator.comparingLong(node -> measureFreeBytes(disks, node)));

      nodes.removeFirst().kill();
      nodes.removeFirst().kill();
      waitUntil("the loss is noticed", () -> cluster.getStatus().underReplicatedCount() > 0);
      waitUntil("three copies are restored", () -> cluster.getStatus().underReplicatedCount() == 0);
      cluster.run("cluster", "wait", "--timeout=2m").requireSuccess();

      assertThat(nodes).allMatch(node -> measureFreeBytes(disks, node) > 32 << 20);
      assertThat(cluster.exportLines(jobs.getLast(), "--source=1")).isEqualTo(lines);
      cluster.run(search).requireFailure(3, "room for repair", "deltaspan job delete");

      // Another program takes the rest, and 4 MiB of what the nodes keep for their logs.
      for (LocalNode node : nodes) {
        int fillerBytes = Math.toIntExact(measureFreeBytes(disks, node) - (60 << 20));
        Files.write(disks.resolveFile(node, "filler"), new byte[fillerBytes]);
      }
      waitUntil("all disks count as full", () -> cluster.getStatus().capacityBytes() == 0);
      assertThat(cluster.exportLines(jobs.getLast(), "--source=1")).isEqualTo(lines);
      cluster.run("mst", "g").requireFailure(3, "room for repair");
      jobs.forEach(job -> cluster.run("job", "delete", job.jobId()).requireSuccess());
      waitUntil("a job is accepted", () -> cluster.run("mst", "g").exitCode() == 0);
    }
  }

  /** Express links make the result about three times its estimate. */
  @Test
  void keepsTheRoomFromAJobBeyondItsEstimateAndFromUploads() throws Exception {
    ProcessCluster cluster = startCluster("room-beside-overrun", 5);
    try (TmpfsDisks disks = mountDisks(cluster, "128m");
        cluster) {
      disks.startNodes();
      generateGraph(cluster, "express", 14);

      CommandResult search =
          cluster.run("sssp", "g", "--sources-file=" + writeSources(cluster, 11_000));
      assertThat(search.error()).contains("at the size of its first results", "room for repair");
      assertThat(cluster.getStatus().headroomBytes()).isGreaterThan(30 << 20);

      // Text would be stored in fewer bytes. The upload is refused before anything is parsed.
      byte[] content = new byte[96_000_000];
      new SplittableRandom(1).nextBytes(content);
      Path edges = Files.write(cluster.writeFile(""), content);
      cluster
          .run("load", edges, "--name=large", "--undirected")
          .requireFailure(3, "an upload of", "'deltaspan snapshot delete NAME'", "g (");
      waitUntil("the uploads are deleted", () -> cluster.getStatus().headroomBytes() > 30 << 20);
      assertThat(cluster.runJob("mst", "g").error()).isNull();
    }
  }
}
