package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.assertj.core.api.Assertions.tuple;

import io.deltaspan.api.AuditEvent;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.Token;
import io.deltaspan.api.Usage;
import io.deltaspan.cli.launcher.LocalNode;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Quotas, expiry and the audit log. */
@Timeout(200)
class AccountabilityTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();
  private final String user = ProcessCluster.createName();
  @TempDir Path directory;

  private void createUser(Object... options) {
    cluster
        .run(
            Stream.concat(
                    Stream.of(
                        "token", "create", user, "--output", directory.resolve("client.json")),
                    Stream.of(options))
                .toArray())
        .requireSuccess();
  }

  private CommandResult runAsUser(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--json", "--config", directory)).toArray());
  }

  private Usage getUsage() {
    return Stream.of(runAsUser("usage").decodeJson(Usage[].class))
        .filter(usage -> usage.user().equals(user))
        .findFirst()
        .orElseThrow();
  }

  private List<AuditEvent> listEvents(Object... options) {
    return List.of(
        cluster
            .run(Stream.concat(Stream.of("audit", "list", "--json"), Stream.of(options)).toArray())
            .decodeJson(AuditEvent[].class));
  }

  @Test
  void refusesJobsBeyondTheQuotaUntilDataIsDeleted() {
    createUser("--max-storage=3m");
    Supplier<CommandResult> generate =
        () ->
            runAsUser(
                "generate",
                "random",
                "--scale=14",
                "--name",
                ProcessCluster.createName(),
                "--wait-for-index");
    List<Snapshot> snapshots = new ArrayList<>(List.of(generate.get().decodeJson(Snapshot.class)));
    long resultBytes =
        runAsUser("mst", snapshots.getFirst().snapshot())
            .decodeJson(Job.class)
            .metrics()
            .resultBytes();
    CommandResult result = generate.get();
    for (; result.exitCode() == 0 && snapshots.size() < 20; result = generate.get()) {
      snapshots.add(result.decodeJson(Snapshot.class));
    }
    result.requireFailure(3, user + " has used", "quota of 3 MiB");
    long expectedBytes =
        resultBytes
            + snapshots.stream().mapToLong(each -> each.sizeBytes() + each.indexSizeBytes()).sum();
    // Manifests count too.
    assertThat(getUsage().storedBytes())
        .isBetween(expectedBytes, expectedBytes + 2000)
        .isLessThan(3 << 20);
    assertThat(getUsage())
        .extracting(Usage::snapshotCount, Usage::resultCount)
        .containsExactly(snapshots.size(), 1);
    cluster
        .run("generate", "random", "--scale=14", "--name", ProcessCluster.createName())
        .requireSuccess();

    runAsUser("prune", "--older-than=0s").requireSuccess();
    runAsUser("snapshot", "delete", snapshots.getFirst().snapshot()).requireSuccess();
    generate.get().requireSuccess();
  }

  @Test
  void refusesAnExpiredToken() {
    Path lasting = directory.resolve("lasting.json");
    cluster
        .run("token", "create", user + "-lasting", "--expires-after=1h", "--output", lasting)
        .requireSuccess();
    assertThat(cluster.run("token", "list", "--json").decodeJson(Token[].class))
        .filteredOn(token -> token.name().equals(user + "-lasting"))
        .extracting(
            token ->
                Duration.between(
                    Instant.parse(token.createdAt()), Instant.parse(token.expiresAt())))
        .containsExactly(Duration.ofHours(1));
    createUser("--expires-after=1s");
    waitUntil(
        "the token has expired",
        () -> runAsUser("snapshot", "list").error().contains("the token of " + user + " expired"));
    CommandResult.runCommand("snapshot", "list", "--config", lasting).requireSuccess();
    assertThat(listEvents("--since=1m"))
        .anyMatch(event -> event.outcome().equals("UNAUTHORIZED") && event.detail().contains(user));
    cluster
        .run("token", "create", "never", "--expires-after=0s")
        .requireFailure(2, "lifetime_seconds");
  }

  @Test
  void recordsChangesExportsAndRefusalsOnThreeMachines() {
    String base = cluster.loadText("1,2,3\n", "--undirected");
    createUser();
    String jobId = runAsUser("mst", base).decodeJson(Job.class).jobId();
    runAsUser("export", jobId, "--output", directory.resolve("tree.csv")).requireSuccess();
    runAsUser("job", "delete", jobId).requireSuccess();
    runAsUser("snapshot", "delete", base).requireFailure(2, "belongs to");
    runAsUser("audit", "list").requireFailure(2, "administrator");

    List<AuditEvent> events = listEvents("--user", user);
    assertThat(events)
        .filteredOn(event -> !event.request().contains("/export"))
        .extracting(AuditEvent::action, AuditEvent::outcome)
        .containsExactlyInAnyOrder(
            tuple("submitMst", "OK"),
            tuple("deleteJob", "OK"),
            tuple("deleteSnapshot", "FORBIDDEN"),
            tuple("listAuditEvents", "FORBIDDEN"));
    assertThat(events)
        .anyMatch(event -> event.request().contains(jobId + "/export"))
        .anyMatch(event -> event.detail().equals(jobId + " " + base));
    assertThat(listEvents("--user", user, "--limit=2"))
        .isEqualTo(events.subList(events.size() - 2, events.size()));
    for (AuditEvent event : events) {
      waitUntil("three machines have the event", () -> countCopies(event) >= 3);
    }
  }

  @Test
  void recordsEveryRequestOfARepeatedIdWithItsPath() throws Exception {
    String name = ProcessCluster.createName();
    String paddedName = name + "x".repeat(100);
    String encodedName = name + "%78".repeat(100);
    List<String> expected = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      cluster
          .run(
              "load",
              cluster.writeFile("1,2,3\n"),
              "--undirected",
              "--name",
              paddedName,
              "--wait-for-index")
          .requireSuccess();
      long snapshotId =
          cluster
              .run("snapshot", "show", paddedName, "--json")
              .decodeJson(Snapshot.class)
              .snapshotId();
      for (String request : List.of("POST %s/export", "POST %s/export", "DELETE %s")) {
        String target = request + "?snapshot_id=" + snapshotId;
        String[] sent = target.formatted("/v1/snapshots/" + encodedName).split(" ", -1);
        HttpResponse<String> response =
            cluster.sendAsRoot(
                cluster
                    .createRequest(sent[0], sent[1], "")
                    .header("Deltaspan-Request-Id", "constant")
                    .header("Deltaspan-User", user),
                HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isBetween(200, 204);
        expected.add(target.formatted("/v1/snapshots/" + paddedName));
      }
    }
    waitUntil("all events are stored", () -> listEvents("--user", user).size() >= expected.size());
    assertThat(listEvents("--user", user))
        .allMatch(event -> Boolean.TRUE.equals(event.rootToken()))
        .extracting(AuditEvent::request)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private int countCopies(AuditEvent event) {
    int copyCount = 0;
    for (LocalNode node : cluster.getLauncher().getNodes()) {
      Path file = node.getDataDirectory().resolve("audit.jsonl");
      copyCount += Files.exists(file) && contentOf(file.toFile()).contains(event.eventId()) ? 1 : 0;
    }
    return copyCount;
  }
}
