package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.tables.generate.GraphGenerator;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Lists of jobs, idempotency keys and the rebuilding of indexes. */
class JobCatalogTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());

  @Test
  void pagesAndFiltersJobsAndSnapshots() throws Exception {
    String name = cluster.loadText("0,1,2\n", "--directed", "--wait-for-index");
    List<String> jobIds =
        Stream.generate(() -> cluster.runJob("mst", name).jobId()).limit(3).toList();
    assertThat(listJobIds("--snapshot", name, "--limit=2")).isEqualTo(jobIds.subList(1, 3));
    assertThat(listJobIds("--snapshot", name, "--limit=1", "--before", jobIds.get(1)))
        .containsExactly(jobIds.getFirst());
    assertThat(listJobIds("--snapshot", name, "--state=complete"))
        .hasSize(5)
        .endsWith(jobIds.getLast());
    assertThat(listJobIds("--snapshot", name, "--user=nobody")).isEmpty();
    assertThat(
            getValues(
                "/v1/jobs?snapshot="
                    + name
                    + "&search=MsT+compl&limit=1&after="
                    + jobIds.getFirst(),
                "job_id"))
        .containsExactly(jobIds.get(1));
    assertThat(getValues("/v1/snapshots?limit=1&prefix=" + name, "snapshot")).containsExactly(name);
    assertThat(getValues("/v1/snapshots?after=" + name, "snapshot"))
        .allMatch(other -> other.compareTo(name) > 0);
    for (String query : List.of("limit=0", "limit=-1", "state=done", "before=3", "kind=tree")) {
      assertThat(sendGet("/v1/jobs?" + query).statusCode()).as(query).isEqualTo(400);
    }
  }

  @Test
  void refusesAKeyWithAnotherRequestOrADeletedJob() {
    String name = cluster.loadText("0,1,2\n", "--directed");
    String otherName = cluster.loadText("0,1,9\n", "--directed");
    SsspRequest request = new SsspRequest(name, List.of("0"), null, false);
    Job first = awaitJob(client.submitJob("sssp", request, name));
    assertThat(
            client
                .submitJob("sssp", Map.of("sources", List.of("0"), "snapshot", name), name)
                .summary())
        .isEqualTo(first.summary());
    assertConflict("sssp", new SsspRequest(otherName, List.of("0"), null, false), name, first);
    assertConflict("sssp", new SsspRequest(name, List.of("1"), null, false), name, first);
    assertConflict("mst", new MstRequest(name), name, first);
    client.deleteJob(first.jobId());
    assertConflict("sssp", request, name, first);
  }

  @Test
  void returnsTheFirstJobAfterItsInputIsGone() throws IOException {
    String name = ProcessCluster.createName();
    Path file = Files.writeString(cluster.getImportDirectory().resolve(name + ".csv"), "0,1,2\n");
    Object request =
        Map.of("name", name, "directed", true, "files", List.of(Map.of("name", file.toString())));
    Job load = awaitJob(client.submitJob("load", request, name));
    Files.delete(file);
    assertThat(client.submitJob("load", request, name).jobId()).isEqualTo(load.jobId());
  }

  @Test
  void computesADeletedJobOnceAgainFromTheCommandLine() {
    Object[] command = {
      "mst", cluster.loadText("0,1,2\n", "--directed"), "--idempotency-key=night"
    };
    client.deleteJob(cluster.runJob(command).jobId());
    String replacementId = cluster.runJob(command).jobId();
    assertThat(cluster.runJob(command).jobId()).isEqualTo(replacementId);
  }

  @Test
  void reportsAMissingIndexAndKeepsOldResultsAcrossRebuilds() {
    String name = generateWithoutIndex();
    String source = "--source=" + GraphGenerator.create("transport", 14, 1).drawDepots(1)[0];
    CommandResult unindexed = cluster.run("sssp", name, source, "--json").requireSuccess();
    assertThat(unindexed.error()).containsOnlyOnce("deltaspan snapshot reindex " + name);
    Job plain = unindexed.decodeJson(Job.class);
    assertThat(plain.indexed()).isFalse();

    assertThat(
            cluster
                .run("snapshot", "reindex", name, "--json")
                .decodeJson(Snapshot.class)
                .indexState())
        .isEqualTo("ready");
    Job indexed = cluster.runJob("sssp", name, source);
    assertThat(indexed.indexed()).isTrue();
    assertThat(indexed.notes()).isEmpty();

    cluster.run("snapshot", "reindex", name).requireSuccess();
    assertThat(cluster.runJob("verify", indexed.jobId()).summary().valid()).isTrue();
    assertThat(cluster.exportLines(indexed)).isEqualTo(cluster.exportLines(plain));
    assertThat(cluster.runJob("sssp", name, source).summary()).isEqualTo(plain.summary());
  }

  @Test
  void answersEachConcurrentReindexWithABuild() {
    String name = cluster.loadText("0,1,2\n", "--directed", "--wait-for-index");
    List<Job> builds =
        Stream.generate(() -> name)
            .limit(32)
            .gather(Gatherers.mapConcurrent(32, each -> client.submitReindex(each, null)))
            .toList();
    assertThat(builds).hasSize(32).extracting(Job::kind).containsOnly("index");
  }

  /** The build may end before its cancellation arrives. */
  private String generateWithoutIndex() {
    return Stream.generate(ProcessCluster::createName)
        .limit(10)
        .filter(name -> generateAndCancelIndex(name).state().equals("cancelled"))
        .findFirst()
        .orElseThrow();
  }

  /** Builds take turns, so the long loads around this one delay its index build. */
  private Job generateAndCancelIndex(String name) {
    Job before = client.submitGenerate(new GenerateRequest(name + "-before", "transport", 19, 1));
    Job load = client.submitGenerate(new GenerateRequest(name, "transport", 14, 1));
    Job after = client.submitGenerate(new GenerateRequest(name + "-after", "transport", 19, 1));
    client.cancelJob(before.jobId());
    awaitJob(load);
    Job build = client.cancelJob(client.getSnapshot(name).indexJobId());
    assertThat(build.state()).isIn("cancelled", "complete");
    client.cancelJob(after.jobId());
    return build;
  }

  private Job awaitJob(Job job) {
    return client.awaitCompletion(job, ProgressListener.NONE);
  }

  private void assertConflict(String kind, Object request, String key, Job first) {
    assertThatThrownBy(() -> client.submitJob(kind, request, key))
        .hasMessageContaining("key " + key + " created " + first.jobId())
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CONFLICT));
  }

  private List<String> listJobIds(Object... options) {
    Object[] arguments =
        Stream.concat(Stream.of("job", "list", "--json"), Stream.of(options)).toArray();
    return Stream.of(cluster.run(arguments).decodeJson(Job[].class)).map(Job::jobId).toList();
  }

  private List<String> getValues(String path, String field) throws Exception {
    HttpResponse<String> response = sendGet(path);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body()).findValuesAsText(field);
  }

  private HttpResponse<String> sendGet(String path) throws Exception {
    return cluster.sendAsRoot(
        cluster.createRequest("GET", path, ""), HttpResponse.BodyHandlers.ofString());
  }
}
