package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command takes effect once, however many of its attempts a node executes. */
class LostResponseTest {
  /** A search from vertex 1 fails, since its distance to 3 overflows. */
  private static final String EDGES = "1,2,%d\n2,3,%<d\n".formatted(1L << 62);

  private final ProcessCluster cluster = ProcessCluster.getShared();
  private InterceptingProxy proxy;
  private String snapshot;

  @BeforeEach
  void startProxy() throws IOException {
    proxy = new InterceptingProxy(cluster, cluster.getClientConfig().token());
    snapshot = cluster.loadText(EDGES, "--directed");
  }

  @AfterEach
  void stopProxy() {
    proxy.close();
  }

  @Test
  void keepsOwnFailedJobAndReplacesThatOfEarlierCommand() {
    dropSubmissionResponse(jobId -> cluster.run("job", "wait", jobId).requireFailure(1, jobId));
    runSearch().requireFailure(1, "");
    assertThat(listSearches()).extracting(Job::state).containsExactly("failed");
    dropSubmissionResponse(_ -> {});
    runSearch().requireFailure(1, "");
    assertThat(listSearches()).extracting(Job::state).containsExactly("failed", "failed");
  }

  @Test
  void replacesDeletedJobOnlyOfEarlierCommand() {
    dropSubmissionResponse(
        jobId -> {
          cluster.run("job", "wait", jobId).requireFailure(1, jobId);
          cluster.run("job", "delete", jobId).requireSuccess();
        });
    runSearch().requireFailure(2, "has since been deleted");
    assertThat(listSearches()).isEmpty();
    proxy.dropResponse("POST /v1/jobs/sssp");
    runSearch().requireFailure(1, "");
    assertThat(listSearches()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedStartDoesNotRepeatRemovedExport(boolean wasComplete) throws Exception {
    String jobId = cluster.runJob("sssp", snapshot, "--source", 3).jobId();
    String name = ProcessCluster.createName() + "-late";
    Object[] command = {"export", jobId, "--server-output", name, "--json"};
    if (wasComplete) {
      cluster.run(command).requireSuccess();
    }
    proxy.delayRequest("POST .*/server-export");
    Path directory = Path.of(proxy.run(command).decodeJson(ServerExport.class).directory());
    Files.move(directory, directory.resolveSibling(name + "-moved"));
    proxy.sendDelayedRequest();
    assertThat(cluster.run("server-export", "list", "--json").decodeJson(UnfinishedExport[].class))
        .extracting(UnfinishedExport::name)
        .doesNotContain(name);
    assertThat(directory).doesNotExist();
    cluster.run(command).requireSuccess();
    assertThat(directory.resolve("_SUCCESS")).exists();
  }

  private void dropSubmissionResponse(Consumer<String> action) {
    proxy.dropResponse(
        "POST /v1/jobs/sssp", body -> action.accept(Json.decode(body, Job.class).jobId()));
  }

  private CommandResult runSearch() {
    return proxy.run("sssp", snapshot, "--source", 1, "--idempotency-key", "monday");
  }

  private List<Job> listSearches() {
    return Stream.of(
            cluster.run("job", "list", "--snapshot", snapshot, "--json").decodeJson(Job[].class))
        .filter(job -> job.kind().equals("sssp"))
        .toList();
  }
}
