package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.JobTrace;
import io.deltaspan.api.MstRequest;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.Json;
import io.deltaspan.testing.RandomGraphs;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The dashboard in a real browser. */
@Timeout(400)
class DashboardTest {
  private static final String MARKUP = "<img/src=x><b/id='markup'>&amp;</b>";

  @AutoClose private static Browser browser;

  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final String url = cluster.run("dashboard").listLines().getFirst();
  private final String origin = url.substring(0, url.indexOf("/#"));

  @BeforeAll
  static void startBrowser() {
    browser = new Browser();
  }

  @BeforeEach
  void resetTab() {
    browser.driver.get(origin + "/v1/health");
    browser.driver.executeScript("sessionStorage.clear()");
  }

  @Test
  void showsDataOnlyWhileTheTokenIsValid() {
    String token = cluster.run("token", "create", "viewer").listLines().getFirst();
    browser.driver.get(origin);
    browser.waitForText("Sign in");
    browser.typeText("#token", "wrong\n");
    browser.waitForText("token is not valid");
    assertThat(browser.countElements(".panel:not([hidden])")).isEqualTo(1);

    browser.typeText("#token", token + "\n");
    browser.waitForText("viewer");
    browser.waitForText("5 of 5");
    assertThat(browser.countElements(".machine")).isEqualTo(5);

    cluster.run("token", "revoke", "viewer").requireSuccess();
    browser.waitForText("revoked");
    assertThat(browser.countElements(".machine")).isZero();
  }

  @Test
  void plotsJobAndShowsUsersTextAsText() throws IOException {
    String name = cluster.loadGraph(RandomGraphs.createGraph(3, 40_000));
    DeltaspanClient client =
        new DeltaspanClient(
            cluster.getClientConfig(), DeltaspanClient.DEFAULT_RETRY_TIMEOUT, MARKUP);
    Job job = client.awaitCompletion(client.submitMst(new MstRequest(name)), (_, _) -> {});
    browser.driver.get(url);
    browser.waitForText(MARKUP);
    assertThat(browser.driver.getCurrentUrl()).doesNotContain("token");
    assertThat(browser.readText())
        .contains(String.format(Locale.ROOT, "%,d", client.getSnapshot(name).edgeCount()));
    assertThat(browser.countElements("main img, #markup")).isZero();

    browser.typeText("input[type=search]", "MST markup");
    assertThat(browser.countElements("td a")).isEqualTo(1);
    browser.clickElement("td a");
    browser.waitForText("total weight " + job.summary().totalWeight());
    assertThat(browser.readText())
        .contains(MARKUP, "Work per worker", "Work per superstep", "Barrier wait", "Bytes received")
        .doesNotContain("NaN", "undefined");
    assertThat(browser.countElements("main img, #markup, path[d*=NaN]")).isZero();
    assertThat(
            (List<?>)
                browser.driver.executeScript(
                    "return performance.getEntriesByType('resource').map(entry => entry.name)"))
        .isNotEmpty()
        .allMatch(resource -> resource.toString().startsWith(origin + "/"));
  }

  @Test
  void plotsTheSameWorkAsTheJobsMetrics() {
    String rows =
        IntStream.range(0, 3000)
            .mapToObj(vertex -> vertex + "," + (vertex + 1) + ",1\n")
            .collect(Collectors.joining());
    Job job =
        cluster.runJob("sssp", cluster.loadText(rows, "--directed"), "--source", 0, "--no-index");
    browser.driver.get(url);
    browser.driver.get(origin + "/#/jobs/" + job.jobId());
    browser.waitForText("Re-relaxation");
    assertThat(browser.countElements(".chart")).isEqualTo(6);
    Number imbalance =
        (Number)
            browser.driver.executeScript(
                """
                const { fetchJson } = await import("/dashboard/api.js");
                const { sumValues } = await import("/dashboard/format.js");
                const { intervals } = await fetchJson(`jobs/${arguments[0]}/trace`);
                return sumValues(intervals, (each) => each.busiest_work)
                  / sumValues(intervals, (each) => each.work / each.worker_count);
                """,
                job.jobId());
    assertThat(imbalance.doubleValue())
        .isCloseTo(job.metrics().workImbalance(), org.assertj.core.data.Offset.offset(1e-6));

    browser.driver.get(origin + "/#/jobs/job-999999");
    browser.waitForText("job job-999999 does not exist");
  }

  @Test
  void showsOnlyThePlotsOfAnIndexedRunAndThenItsDeletion() {
    String name = ProcessCluster.createName();
    cluster
        .run("generate", "transport", "--scale=12", "--name", name, "--wait-for-index")
        .requireSuccess();
    Job job = cluster.runJob("sssp", name, "--source", 0);
    assertThat(job.indexed()).isTrue();
    browser.driver.get(url);
    browser.driver.get(origin + "/#/jobs/" + job.jobId());
    browser.waitForText("do not apply");
    assertThat(browser.countElements(".chart")).isEqualTo(1);
    assertThat(browser.readText()).doesNotContain("NaN", "0.00×", "Barrier wait");

    cluster.run("job", "delete", job.jobId()).requireSuccess();
    browser.waitForText("job " + job.jobId() + " does not exist");
    assertThat(browser.readText()).doesNotContain("complete", "Elapsed");
  }

  @Test
  void tracesTheTotalsOfEveryKindOfJob() throws Exception {
    String name = ProcessCluster.createName();
    cluster
        .run("generate", "transport", "--scale=16", "--name", name, "--wait-for-index")
        .requireSuccess();
    cluster.runJob("sssp", name, "--source", 0);
    cluster.runJob("sssp", name, "--source", 0, "--no-index");
    cluster.runJob("verify", cluster.runJob("mst", name).jobId());
    Job[] jobs = cluster.run("job", "list", "--snapshot", name, "--json").decodeJson(Job[].class);
    assertThat(jobs).hasSize(6);
    for (Job job : jobs) {
      byte[] body =
          cluster
              .sendAsRoot(
                  cluster.createRequest("GET", "/v1/jobs/" + job.jobId() + "/trace", ""),
                  HttpResponse.BodyHandlers.ofByteArray())
              .body();
      List<JobTrace.Interval> intervals = Json.decode(body, JobTrace.class).intervals();
      assertThat(
              List.of(
                  intervals.stream().mapToLong(JobTrace.Interval::superstepCount).sum(),
                  intervals.stream().mapToLong(JobTrace.Interval::bytesSent).sum()))
          .as(job.kind())
          .containsExactly(job.metrics().superstepCount(), job.metrics().bytesSent());
    }
  }

  @Test
  void namesTheStepsThatTheTotalsOfTheWorkersCover() {
    browser.driver.get(origin);
    browser.driver.executeScript(
        """
        const { renderPlots } = await import("/dashboard/plots.js");
        const intervals = [5, 5, 4].map((worker_count, step_index) => ({
          step_index, worker_count, superstep_count: 0, work: 1,
        }));
        const worker_groups = [{ first_rank: 0, last_rank: 3, work: 1 }];
        document.getElementById("page").append(...renderPlots({ intervals, worker_groups }, "sssp"));
        """);
    assertThat(browser.readText()).contains("Totals over 1 of the job's 3 steps");
  }

  @Test
  void marksThePageAsStaleWithoutALeaderOrAnAnswer() throws Exception {
    try (ProcessCluster own =
        new ProcessCluster(
            "dashboard-outage", "--nodes=3", "--fault-tolerance=1", "--memory-per-node=192m")) {
      String ownUrl = own.run("dashboard").listLines().getFirst();
      browser.driver.get(ownUrl);
      browser.waitForText("3 of 3");
      ClusterStatus.Node serving =
          own.getStatus().nodes().stream()
              .filter(node -> ownUrl.contains(node.httpAddress()))
              .findFirst()
              .orElseThrow();
      LocalNode servingNode = own.getLauncher().findNode(serving);
      own.getLauncher().getNodes().stream()
          .filter(node -> !node.getDataDirectory().equals(servingNode.getDataDirectory()))
          .forEach(LocalNode::kill);
      browser.waitForText("The cluster has no leader");
      assertThat(browser.countElements("#page.stale")).isEqualTo(1);
      assertThat(browser.readText()).doesNotContain("Exception");
      // The manual's alert for a lost leader depends on a failing scrape.
      assertThat(
              own.sendAsRoot(
                      ProcessCluster.createRequest(
                          serving.httpAddress(), "GET", "/v1/metrics/cluster", ""),
                      HttpResponse.BodyHandlers.discarding())
                  .statusCode())
          .isEqualTo(503);

      own.getLauncher()
          .startNode(
              own.getLauncher().getNodes().stream()
                  .filter(node -> !node.isRunning())
                  .findFirst()
                  .orElseThrow());
      browser.waitForText("the cluster waits for the voters machine-");

      assertThat(new ProcessBuilder("kill", "-STOP", "" + serving.pid()).start().waitFor())
          .isZero();
      browser.waitForText("does not answer");
      assertThat(browser.countElements("#page.stale")).isEqualTo(1);
    }
  }

  @Test
  void fitsFourHundredMachinesOnOneScreenAndListsTheImpairedOnes() {
    browser.driver.get(origin);
    Number height =
        (Number)
            browser.driver.executeScript(
                """
                const { renderMachines } = await import("/dashboard/machines.js");
                const nodes = Array.from({ length: 1000 }, (_, id) => ({
                  id, machine: id % 400 === 7 ? arguments[0] : `host-${id % 400}`, address: "a:1",
                  state: id === 407 ? "down" : "up", thread_count: 1, memory_bytes: 1,
                }));
                const page = document.getElementById("page");
                page.append(...renderMachines(nodes).filter(Boolean));
                return page.offsetHeight;
                """,
                MARKUP);
    assertThat(height.intValue()).isBetween(100, 500);
    assertThat(browser.countElements(".machine")).isEqualTo(400);
    assertThat(browser.countElements(".machine[data-state=down]")).isEqualTo(1);
    assertThat(browser.readText()).contains(MARKUP + "\t407\tdown");
  }
}
