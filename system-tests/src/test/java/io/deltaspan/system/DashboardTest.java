package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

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
    browser.waitForElementCount(".panel:not([hidden])", 1);

    browser.typeText("#token", token + "\n");
    browser.waitForText("viewer");
    browser.waitForText("5 of 5");
    browser.waitForElementCount(".machine", 5);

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
    browser.waitForElementCount("td a", 1);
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
    browser.waitForElementCount(".chart", 7);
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
    browser.waitForElementCount(".chart", 2);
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
  void keepsTheFocusAndTheSelectionWhileJobsChange() {
    String name = cluster.loadText("1,2,3\n", "--directed");
    String jobId = cluster.runJob("mst", name).jobId();
    browser.driver.get(url);
    browser.waitForText(jobId);
    browser.driver.executeScript(
        """
        window.link = document.querySelector(`tr[data-key=${arguments[0]}] a`);
        link.focus();
        getSelection().selectAllChildren(link.closest("tr").cells[2]);
        """,
        jobId);
    browser.waitForText(cluster.runJob("mst", name).jobId());
    assertThat(browser.driver.executeScript("return document.activeElement === link"))
        .isEqualTo(true);
    assertThat(browser.driver.executeScript("return getSelection().toString()")).isEqualTo(name);

    // The same holds for a row that moves, in either direction.
    assertThat(
            browser.driver.executeScript(
                """
        const { createElement, createRegion, createTable } = await import("/dashboard/dom.js");
        const render = (key) => createElement("a", { href: key }, key);
        const region = createRegion("", (keys) => createTable([{ render }], [...keys], String));
        document.body.append(region.element);
        region.update("abc");
        region.element.querySelector("[href=b]").focus();
        return ["bca", "cadb", "db"].map((keys) => {
          region.update(keys);
          return `${region.element.textContent} ${document.activeElement.textContent}`;
        });
        """))
        .isEqualTo(List.of("bca b", "cadb b", "db b"));
  }

  @Test
  void findsAFailureByItsFileAndKeepsTheFilter() throws Exception {
    Path file = cluster.writeFile("source,target,weight\n1,2,3\n2,3,-4\n");
    cluster
        .run("load", file, "--directed", "--name", ProcessCluster.createName())
        .requireFailure(2, "negative");
    String word = file.getFileName().toString();
    Job[] found =
        Json.decode(
            cluster
                .sendAsRoot(
                    cluster.createRequest("GET", "/v1/jobs?search=" + word, ""),
                    HttpResponse.BodyHandlers.ofByteArray())
                .body(),
            Job[].class);
    assertThat(found).hasSize(1);
    browser.driver.get(url);
    browser.waitForText(found[0].error().message());
    browser.typeText("input[type=search]", word);
    browser.waitForElementCount("td a", 1);
    assertThat(
            browser.driver.executeScript(
                "const cell = document.querySelector('.failure').closest('td'); return cell.scrollWidth <= cell.clientWidth"))
        .isEqualTo(true);
    browser.clickElement("td a");
    browser.waitForText("submitted by");
    browser.driver.navigate().back();
    browser.waitForText("Machines up");
    browser.waitForElementCount("td a", 1);
  }

  @Test
  void looksUpRoutesDrawsCatchmentsAndDownloadsATable(@TempDir Path downloads) throws IOException {
    // The ids exceed 2^53, and the vertices lie on a line from west to east.
    String name =
        cluster.loadText(
            IntStream.range(0, 60)
                .mapToObj(
                    index ->
                        "90071992547409%d,90071992547409%d,2,0.5\n"
                            .formatted(index + 11, index + 12))
                .collect(Collectors.joining("", "from,to,minutes,km\n", "")),
            "--undirected",
            "--attributes=km",
            "--vertices",
            cluster.writeFile(
                IntStream.rangeClosed(0, 60)
                    .mapToObj(
                        index -> "90071992547409%d,%s,45\n".formatted(index + 11, index / 100.0))
                    .collect(Collectors.joining("", "id,lon,lat\n", ""))));
    Job job =
        cluster.runJob(
            "sssp",
            name,
            "--source=9007199254740911",
            "--source=9007199254740971",
            "--direction=inbound");
    browser.driver.get(url);
    browser.driver.get(origin + "/#/jobs/" + job.jobId());
    browser.waitForText("Colors show the nearest source");
    assertThat(List.of(browser.countElements(".map circle"), browser.countElements(".catchment")))
        .containsExactly(2, 2);

    browser.typeText("#lookup [name=vertex]", "7\n");
    browser.waitForText("vertex 7");
    // The view is 0.72° wide, so this is the 11th vertex from the east.
    // Unlike its content, the map element is never replaced.
    WebElement map = browser.driver.findElement(By.cssSelector(".map"));
    new Actions(browser.driver)
        .moveToElement(map, map.getSize().width * 20 / 72, 0)
        .click()
        .perform();
    browser.waitForText(
        "From 9007199254740961 to 9007199254740971: distance 20, km 5, over 10 edges");
    waitUntil(
        "the route is drawn",
        () -> browser.readAttribute(".route", "d").split("M", -1).length == 11);

    browser.driver.executeCdpCommand(
        "Browser.setDownloadBehavior",
        Map.of("behavior", "allow", "downloadPath", downloads.toString()));
    browser.typeText("#download [name=targets]", "9007199254740912\n9007199254740969");
    browser.clickElement("#download [name=nearest]");
    browser.clickElement("#download button");
    Path file = downloads.resolve(job.jobId() + ".csv");
    waitUntil("the table is saved", () -> file.toFile().length() > 0);
    OracleAssertions.assertRows(
        Files.readAllLines(file),
        "source,vertex,distance",
        List.of("9007199254740911,9007199254740912,2", "9007199254740971,9007199254740969,4"));
  }

  /** Opens the page of a search from the first of four vertices on both sides of 180°. */
  private Job openPacificRoutes() {
    String name =
        cluster.loadText(
            """
            from,to,minutes,distance
            -1234567890123456789,2,100.5,7
            2,3,14.49,8
            3,4,1,9
            """,
            "--undirected",
            "--columns=weight=minutes",
            "--attributes=distance",
            "--vertices",
            cluster.writeFile(
                "id,lon,lat\n-1234567890123456789,179.998,0\n2,179.999,0\n3,-179.999,0\n4,-179.998,0\n"));
    Job job = cluster.runJob("sssp", name, "--source=-1234567890123456789");
    browser.driver.get(url);
    browser.driver.get(origin + "/#/jobs/" + job.jobId());
    browser.waitForText("Colors show the nearest source");
    return job;
  }

  private void lookUpRoute(String vertex) {
    browser.driver.findElement(By.cssSelector("#lookup [name=vertex]")).clear();
    browser.typeText("#lookup [name=vertex]", vertex + "\n");
  }

  private int countDrawnEdges() {
    return browser.readAttribute(".route", "d").split("M", -1).length - 1;
  }

  private void assertUnclipped(String selector) {
    assertThat(
            browser.driver.executeScript(
                """
                const element = document.querySelector(arguments[0]);
                const panel = element.closest(".panel").getBoundingClientRect();
                return element.scrollWidth <= element.clientWidth
                  && element.getBoundingClientRect().right <= panel.right;
                """,
                selector))
        .as("%s is whole", selector)
        .isEqualTo(true);
  }

  @Test
  void showsAWholeRouteInANarrowDarkWindow() {
    openPacificRoutes();
    browser.driver.executeScript(
        """
        document.querySelector("main").style.width = "420px";
        document.documentElement.style.colorScheme = "dark";
        """);
    lookUpRoute("3");
    browser.waitForText("distance 114.99, distance_sum 15, over 2 edges");
    assertThat(browser.readText()).contains("Distance so far", "distance_sum so far");
    assertUnclipped("#lookup + div strong");
    assertUnclipped("#lookup [name=source]");
    waitUntil("the route is drawn", () -> countDrawnEdges() == 2);
    assertThat(
            browser.driver.executeScript(
                """
                const route = document.querySelector(".route");
                return [route.getBBox().width < 160, getComputedStyle(route).stroke];
                """))
        .isEqualTo(List.of(true, "rgb(227, 233, 243)"));
  }

  @Test
  void drawsOnlyTheRouteOfTheLatestLookup() {
    openPacificRoutes();
    lookUpRoute("4");
    waitUntil("the route is drawn", () -> countDrawnEdges() == 3);
    lookUpRoute("99");
    browser.waitForText("vertex 99");
    assertThat(countDrawnEdges()).isZero();

    holdNextExport();
    lookUpRoute("4");
    waitUntil("the geometry is held", this::isExportHeld);
    lookUpRoute("2");
    waitUntil("the route is drawn", () -> countDrawnEdges() == 1);
    releaseExport();
    assertThat(countDrawnEdges()).isEqualTo(1);

    browser.driver.executeScript(
        """
        const send = window.fetch;
        window.fetch = (path, options) =>
          path.endsWith("/export") ? Promise.reject(new Error()) : send(path, options);
        """);
    lookUpRoute("3");
    browser.waitForText("The map cannot show this route");
    assertThat(browser.readText()).contains("distance 114.99");
  }

  /** The response arrives whole, and only after {@link #releaseExport}. */
  private void holdNextExport() {
    browser.driver.executeScript(
        """
        const send = window.fetch;
        window.release = null;
        window.fetch = async (path, options) => {
          if (!path.endsWith("/export")) {
            return send(path, options);
          }
          window.fetch = send;
          const body = await (await send(path, options)).arrayBuffer();
          await new Promise((resolve) => { window.release = resolve; });
          return new Response(body);
        };
        """);
  }

  private boolean isExportHeld() {
    return Boolean.TRUE.equals(browser.driver.executeScript("return window.release !== null"));
  }

  /** The page reads the response from memory, which takes only a few turns of its event loop. */
  private void releaseExport() {
    browser.driver.executeScript(
        """
        release();
        for (let turn = 0; turn < 100; turn++) {
          await new Promise((resolve) => setTimeout(resolve));
        }
        """);
  }

  @Test
  void savesOnlyTheLatestDownloadAndRefusesALargeOneAtOnce() {
    Job job = openPacificRoutes();
    browser.driver.executeScript(
        """
        window.savedCount = 0;
        HTMLAnchorElement.prototype.click = () => savedCount++;
        """);
    holdNextExport();
    browser.clickElement("#download button");
    waitUntil("the download is held", this::isExportHeld);
    browser.clickElement("#download button");
    browser.waitForText("Saved " + job.jobId());
    releaseExport();
    assertThat(browser.driver.executeScript("return savedCount")).isEqualTo(1L);

    browser.driver.executeScript(
        """
        const { createResultPanels } = await import("/dashboard/result.js");
        const summary = { sources: [{ source: "1", reached_count: 1e9 }] };
        const job = { job_id: "absent", kind: "sssp", summary };
        document.querySelector(".result").replaceChildren(...createResultPanels(job, { attributes: [] }));
        """);
    browser.clickElement("#download button");
    browser.waitForText("The table exceeds 500 MB");
  }

  @Test
  void showsAMonitorTheHealthWithoutAnError() {
    String user = ProcessCluster.createName();
    String token = cluster.run("token", "create", user, "--role=monitor").listLines().getFirst();
    browser.driver.get(origin + "/#token=" + token);
    browser.waitForText("5 of 5");
    assertThat(browser.readText()).doesNotContain("role", "Jobs", "Snapshots");
  }

  @Test
  void showsTheTimeLeftOfALongPhase() {
    browser.driver.get(origin);
    browser.driver.executeScript(
        """
        const { createPanel } = await import("/dashboard/dom.js");
        const { renderJobs } = await import("/dashboard/jobs.js");
        const progress = {
          phase: "250 of 500 sources stored", fraction: 0.5, remaining_seconds: 30,
          restart: "attempt 2 started because node 7 at host-17:7400 is down",
        };
        const metrics = { elapsed_seconds: 1, superstep_count: 0, step_count: 0 };
        const job = { job_id: "job-1", state: "running", submitted_at: 0, progress, metrics };
        document.getElementById("page").append(createPanel("Jobs", renderJobs([job], "")));
        """);
    assertUnclipped("td:has(progress)");
  }

  @Test
  void explainsAFullQueueByItsCause() {
    browser.driver.get(url);
    browser.waitForText("accepting jobs");
    browser.driver.executeScript(
        """
        window.isReady = false;
        window.fetch = async (path) =>
          path === "/v1/ready" && isReady
            ? new Response()
            : Response.json({ code: "BUSY", message: "too many requests" }, { status: 503 });
        """);
    browser.waitForText("The cluster has no leader");
    browser.driver.executeScript("isReady = true");
    browser.waitForText("The cluster answers slowly");
    assertThat(browser.readText()).contains("Last updated").doesNotContain("too many requests");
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
      browser.waitForElementCount("#page.stale", 1);
      assertThat(browser.readText())
          .containsPattern("Last updated \\d+ s ago")
          .contains("Other nodes")
          .doesNotContain("Exception", "accepting jobs");
      browser.waitForElementCount("#error a", 2);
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
      browser.waitForElementCount("#page.stale", 1);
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
    browser.waitForElementCount(".machine", 400);
    browser.waitForElementCount(".machine[data-state=down]", 1);
    assertThat(browser.readText()).contains(MARKUP + "\t407\tdown");
  }
}
