package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class CommandLineTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  @TempDir Path directory;

  @Test
  void printsTheDocumentedJsonFields() {
    JsonNode status = cluster.run("cluster", "status", "--json").decodeJson(JsonNode.class);
    assertThat(status.fieldNames()).toIterable().contains("nodes", "under_replicated_count");
    assertThat(status.at("/nodes/0").fieldNames())
        .toIterable()
        .contains("id", "machine", "state", "voter", "leader", "pid", "data_directory");
    String name = ProcessCluster.createName();
    JsonNode load =
        cluster
            .run("load", cluster.writeFile("0,1,2"), "--name", name, "--directed", "--json")
            .decodeJson(JsonNode.class);
    assertThat(load.fieldNames())
        .toIterable()
        .contains("snapshot", "vertex_count", "edge_count", "directed");
    JsonNode job = cluster.run("sssp", name, "--source=0", "--json").decodeJson(JsonNode.class);
    assertThat(job.fieldNames()).toIterable().contains("job_id", "state", "snapshot");
    assertThat(job.at("/summary/sources/0").toString())
        .isEqualTo(
            "{\"source\":\"0\",\"reached_count\":2,\"max_distance\":\"2\",\"distance_sum\":\"2\"}");
    assertThat(job.get("metrics").fieldNames())
        .toIterable()
        .contains(
            "superstep_count",
            "bytes_sent",
            "frame_count",
            "relaxations_per_arc",
            "work_imbalance",
            "attempt_count");
  }

  @Test
  void followsJobFromSubmissionToDeletion() {
    String name = cluster.loadText("0,1,2\n", "--undirected");
    String jobId = cluster.run("mst", name, "--no-wait").listLines().getFirst();
    Job job = cluster.runJob("job", "wait", jobId);
    assertThat(job.summary().totalWeight()).isEqualTo("2");
    assertThat(cluster.run("job", "list").listLines())
        .anyMatch(line -> line.startsWith(jobId + " "));
    assertThat(cluster.run("job", "show", jobId).listLines())
        .anyMatch(line -> line.matches("total_weight +2"));
    Path file = directory.resolve("tree.csv");
    cluster.run("export", jobId, "--output", file).requireSuccess();
    assertThat(file).hasContent("edge_id,source,target,weight\n0,0,1,2\n");

    cluster.run("snapshot", "delete", name).requireFailure(2, name);
    cluster.run("job", "delete", jobId).requireSuccess();
    cluster
        .run("export", jobId, "--output", directory.resolve("deleted.csv"))
        .requireFailure(2, jobId);
    assertThat(directory.toFile().list()).containsExactly("tree.csv");
    cluster.run("snapshot", "delete", name).requireSuccess();
    assertThat(cluster.run("snapshot", "list").listLines())
        .noneMatch(line -> line.startsWith(name + " "));
  }

  @Test
  void exitsWithTwoOnBadUsageOrInput() {
    Path file = cluster.writeFile("0,1,2\n");
    String name = cluster.loadFile(file, "--directed");
    cluster.run("load", file, "--name", name, "--directed").requireFailure(2, name);
    cluster.run("load", file, "--name=undecided").requireFailure(2, "--directed");
    cluster
        .run("load", directory.resolve("absent.csv"), "--name=absent", "--directed")
        .requireFailure(2, "absent.csv");
    cluster.run("sssp", name).requireFailure(2, "--source");
    cluster.run("sssp", name, "--source=0", "--delta=-1").requireFailure(2, "delta");
    cluster.run("mst", "no-such-graph").requireFailure(2, "no-such-graph");
    cluster.run("job", "show", "no such job?").requireFailure(2, "no such job?");
    cluster.run("generate", "roads", "--scale=12", "--name=roads").requireFailure(2, "roads");
    cluster.run("unknown-command").requireFailure(2, "unknown-command");
  }

  @Test
  void exitsWithThreeWhenLoadExceedsClusterMemory() {
    CommandResult refusal =
        cluster.run("generate", "transport", "--scale=30", "--name=oversized", "--json");
    refusal.requireFailure(5, "MiB of memory");
    assertThat(
            Json.decode(refusal.output().getBytes(StandardCharsets.UTF_8), ErrorResponse.class)
                .code())
        .isEqualTo(ErrorCode.INSUFFICIENT_CAPACITY);
    assertThat(cluster.run("job", "list").listLines())
        .noneMatch(line -> line.contains("oversized"));
  }

  @Test
  void refusesWrongToken() {
    Path file = directory.resolve("client.json");
    new ClientConfig(cluster.getClientConfig().addresses(), "wrong", null).write(file);
    CommandResult.runCommand("job", "list", "--config", file).requireFailure(2, "token");
  }

  @Test
  void keepsSecretsPrivate() throws IOException {
    LocalCluster launcher = cluster.getLauncher();
    for (Path file : List.of(launcher.getClientConfigFile(), launcher.getCredentialsFile())) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void confinesServerSideLoadsToImportDirectory() throws IOException {
    Path inside =
        Files.writeString(cluster.getImportDirectory().resolve("edges.csv"), "1,2,3\n0,1,2\n");
    String name = cluster.loadFile(inside, "--server-side", "--undirected");
    assertThat(cluster.runJob("mst", name).summary().totalWeight()).isEqualTo("5");

    Path outside = cluster.writeFile("0,1,2\n");
    Path link = Files.createSymbolicLink(cluster.getImportDirectory().resolve("link.csv"), outside);
    Path relative = cluster.getImportDirectory().resolve("..").resolve(outside.getFileName());
    for (Path path : List.of(outside, link, relative)) {
      cluster
          .run("load", path, "--server-side", "--name=outside", "--directed")
          .requireFailure(2, "import");
    }
  }

  @Test
  void repeatsNightlyRunWithoutRepeatingItsWork() {
    String name = cluster.loadText("0,1,2\n", "--undirected", "--if-absent");
    CommandResult reload =
        cluster.run(
            "load", cluster.writeFile("0,1,2\n"), "--name", name, "--undirected", "--if-absent");
    assertThat(reload.requireSuccess().error()).contains("already exists");
    Job first = cluster.runJob("sssp", name, "--source=0", "--idempotency-key=Nacht für Köln");
    assertThat(first.summary().sources().getFirst().maxDistance()).isEqualTo("2");
    assertThat(
            cluster.runJob("sssp", name, "--source=0", "--idempotency-key=Nacht für Köln").jobId())
        .isEqualTo(first.jobId());
    Job other = cluster.runJob("sssp", name, "--source=1", "--idempotency-key=Nacht für Köln");
    assertThat(other.summary().sources().getFirst().source()).isEqualTo("1");

    assertThat(cluster.run("job", "cancel", first.jobId()).requireSuccess().error())
        .contains("stays complete");
    cluster.run("job", "delete", first.jobId(), other.jobId()).requireSuccess();
    assertThat(cluster.run("job", "list", "--snapshot", name, "--json").decodeJson(Job[].class))
        .extracting(Job::kind)
        .contains("load")
        .doesNotContain("sssp");
    cluster.run("job", "list", "--state=done").requireFailure(2, "complete");
  }

  @Test
  void recomputesNightlyRunAfterItsFileIsCorrected() {
    String name = cluster.loadText("0,1,2\n", "--directed", "--if-absent");
    Object[] search = {"sssp", name, "--source=0", "--idempotency-key=night", "--json"};
    cluster.run(search).requireSuccess();
    Object[] load = {
      "load", cluster.writeFile("0,1,9\n"), "--name", name, "--directed", "--if-absent"
    };
    cluster.run(load).requireFailure(2, "other content");
    cluster
        .run("job", "delete", cluster.run(search).decodeJson(Job.class).jobId())
        .requireSuccess();
    cluster.run("snapshot", "delete", name).requireSuccess();
    cluster.run(load).requireSuccess();
    assertThat(
            cluster.run(search).decodeJson(Job.class).summary().sources().getFirst().maxDistance())
        .isEqualTo("9");
  }

  @Test
  void replacesFailedJobOfIdempotencyKey() {
    String name =
        cluster.loadText("0,1,9000000000000000000\n1,2,9000000000000000000\n", "--directed");
    for (int run = 0; run < 3; run++) {
      cluster
          .run("sssp", name, "--source=0", "--idempotency-key=night")
          .requireFailure(1, "failed");
    }
    assertThat(
            cluster
                .run("job", "list", "--snapshot", name, "--state=failed", "--json")
                .decodeJson(Job[].class))
        .filteredOn(job -> job.kind().equals("sssp"))
        .hasSize(3);
  }

  private JsonNode prune(Object... options) {
    return cluster
        .run(
            Stream.concat(Stream.of("prune", "--prefix=pruned-", "--json"), Stream.of(options))
                .toArray())
        .decodeJson(JsonNode.class);
  }

  @Test
  void prunesOnlyOldDataOfOneUser() {
    Path file = cluster.writeFile("0,1,2\n");
    for (String name : List.of("pruned-unused", "pruned-used", "not-pruned")) {
      cluster.run("load", file, "--name", name, "--directed", "--wait-for-index").requireSuccess();
    }
    String ownJobId = cluster.runJob("mst", "pruned-unused").jobId();
    String unmatchedJobId = cluster.runJob("mst", "not-pruned").jobId();
    DeltaspanClient other =
        new DeltaspanClient(cluster.getClientConfig(), Duration.ofMinutes(1), "ada");
    Job otherJob =
        other.awaitCompletion(other.submitMst(new MstRequest("pruned-used")), (_, _) -> {});

    assertThat(prune("--older-than=1d", "--snapshots")).allMatch(JsonNode::isEmpty);
    assertThat(prune("--keep-latest=2", "--snapshots")).allMatch(JsonNode::isEmpty);
    JsonNode allButLatest = prune("--keep-latest=1", "--dry-run").get("jobs");
    assertThat(allButLatest).extracting(JsonNode::asText).hasSize(2).doesNotContain(ownJobId);
    JsonNode plan = prune("--older-than=0s", "--snapshots", "--dry-run");
    assertThat(plan.get("snapshots")).extracting(JsonNode::asText).containsExactly("pruned-unused");
    JsonNode jobsOnly = prune("--older-than=0s");
    assertThat(jobsOnly.get("jobs"))
        .isEqualTo(plan.get("jobs"))
        .extracting(JsonNode::asText)
        .contains(ownJobId);
    assertThat(jobsOnly.get("snapshots")).isEmpty();
    assertThat(cluster.runJob("mst", "pruned-unused").summary().totalWeight()).isEqualTo("2");
    assertThat(prune("--older-than=0s", "--snapshots").get("snapshots"))
        .isEqualTo(plan.get("snapshots"));

    assertThat(other.listJobs())
        .extracting(Job::jobId)
        .contains(otherJob.jobId(), unmatchedJobId)
        .doesNotContain(ownJobId);
    assertThat(other.listSnapshots())
        .extracting(Snapshot::snapshot)
        .contains("pruned-used", "not-pruned")
        .doesNotContain("pruned-unused");
    cluster.run("prune", "--older-than=30").requireFailure(2, "30d");
    cluster.run("prune").requireFailure(2, "--older-than, --keep-latest or both");
  }

  @Test
  void showsFirstSourcesOfLargeJob() {
    Object[] sources = IntStream.range(0, 12).mapToObj(Integer::toString).toArray();
    String name =
        cluster.loadText(
            Stream.of(sources).map(id -> id + ",0,1\n").collect(Collectors.joining()),
            "--directed");
    Path file =
        cluster.writeFile(Stream.of(sources).map(id -> id + "\n").collect(Collectors.joining()));
    assertThat(cluster.run("sssp", name, "--sources-file", file).listLines())
        .map(line -> line.replaceAll(" +", " "))
        .containsSubsequence(
            "state complete", "(2 more sources; --json lists all)", "step_count 1");
  }

  @Test
  void reportsCertificateForClusterWithoutTls() {
    Path file = directory.resolve("client.json");
    ClientConfig config = cluster.getClientConfig();
    new ClientConfig(
            config.addresses().subList(0, 1),
            config.token(),
            ClusterCredentials.generate().certificatePem())
        .write(file);
    CommandResult.runCommand("job", "list", "--config", directory)
        .requireFailure(4, "does not use TLS");
  }

  /** The manual tells a script to run a command again later if it exits with 3. */
  @Test
  void refusesAGraphThatCanNeverFitWithAnotherCodeThanBusy() {
    CommandResult refusal = cluster.run("generate", "transport", "--scale=30", "--name=too-large");
    assertThat(refusal.error()).contains("the job needs about");
    assertThat(refusal.exitCode()).as("exit code of a permanent refusal").isEqualTo(5);
  }
}
