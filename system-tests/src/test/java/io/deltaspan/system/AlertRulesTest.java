package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.testing.HostRequirements;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
  @Test
  void firesEachAlertOnlyAfterItsFault() throws Exception {
    Process promtool =
        new ProcessBuilder(
                "sh", "-c", "promtool test rules src/test/resources/prometheus-rules-test.yml")
            .redirectErrorStream(true)
            .start();
    String output = new String(promtool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    HostRequirements.requireFeature(promtool.waitFor() != 127, "promtool is installed");
    assertThat(promtool.exitValue()).as(output).isZero();
  }

  @Test
  void usesOnlyMetricsThatTheClusterServes() throws Exception {
    ProcessCluster cluster = ProcessCluster.getShared();
    Job job = cluster.runJob("sssp", cluster.loadText("1,2,3\n", "--directed"), "--source=1");
    String metrics =
        cluster
            .sendAsRoot(
                cluster.createRequest("GET", "/v1/metrics/cluster", ""),
                HttpResponse.BodyHandlers.ofString())
            .body();
    assertThat(
            Pattern.compile("deltaspan_\\w+")
                .matcher(Files.readString(Path.of("../deploy/prometheus-rules.yml")))
                .results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name.group() + "[ {]"));
    String series =
        "deltaspan_last_success_timestamp_seconds{kind=\"sssp\",user=\"" + job.user() + "\"} ";
    assertThat(
            metrics
                .lines()
                .filter(line -> line.startsWith(series))
                .map(line -> Double.valueOf(line.substring(series.length()))))
        .containsExactly(Instant.parse(job.submittedAt()).toEpochMilli() / 1000.0);
  }
}
