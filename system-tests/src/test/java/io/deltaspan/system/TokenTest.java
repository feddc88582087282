package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.Job;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.Token;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import io.deltaspan.common.Role;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Named tokens, and what their users may do. */
@Timeout(300)
class TokenTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  @TempDir Path directory;

  private void createToken(String name, Object... options) {
    Stream<Object> command = Stream.of("token", "create", name, "--output", getConfigFile(name));
    cluster.run(Stream.concat(command, Stream.of(options)).toArray()).requireSuccess();
  }

  private Path getConfigFile(String user) {
    return directory.resolve(user + ".json");
  }

  private CommandResult runAs(String user, Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--config", getConfigFile(user))).toArray());
  }

  @Test
  void writesTheClientConfigToStandardOutput() throws Exception {
    String name = ProcessCluster.createName();
    CommandResult result = cluster.run("token", "create", name, "--output", "-");
    assertThat(Path.of("-")).doesNotExist();
    Files.write(getConfigFile(name), result.listLines());
    runAs(name, "token", "list").requireFailure(2, "administrator");
    cluster.run("token", "revoke", name).requireSuccess();
  }

  @Test
  void sharesReadsAndReservesDeletionToOwnerAndAdministrators() {
    createToken("ada");
    createToken("bob");
    createToken("carol", "--admin");
    String name = ProcessCluster.createName();
    runAs("ada", "load", cluster.writeFile("0,1,2\n"), "--name", name, "--directed")
        .requireSuccess();
    Job job = runAs("bob", "sssp", name, "--source", "0", "--json").decodeJson(Job.class);
    assertThat(job.user()).isEqualTo("bob");
    assertThat(runAs("ada", "distance", job.jobId(), 0, 1).listLines()).containsExactly("2");

    runAs("ada", "job", "cancel", job.jobId()).requireFailure(2, "belongs to bob");
    runAs("ada", "job", "delete", job.jobId()).requireFailure(2, "belongs to bob");
    runAs("bob", "snapshot", "delete", name).requireFailure(2, "belongs to ada");
    runAs("bob", "cluster", "drain", 999).requireFailure(2, "administrator");
    runAs("bob", "token", "list").requireFailure(2, "administrator");
    runAs("bob", "token", "create", "other").requireFailure(2, "administrator");
    runAs("bob", "token", "revoke", "ada").requireFailure(2, "administrator");

    runAs("bob", "job", "cancel", job.jobId()).requireSuccess();
    runAs("carol", "job", "delete", job.jobId()).requireSuccess();
    runAs("ada", "snapshot", "delete", name).requireSuccess();
    assertThat(runAs("carol", "token", "list", "--json").decodeJson(Token[].class))
        .allMatch(token -> token.token() == null)
        .extracting(Token::name)
        .contains("ada", "bob", "carol");
  }

  /** Returns the least role of an operation by the documented rule, not by its declaration. */
  private static Role getExpectedRole(String method, String path) {
    if (path.matches("/v1/(identity|cluster|metrics.*)")) {
      return Role.MONITOR;
    } else if (path.matches(
        "/v1/(tokens|nodes|cluster/|audit-events|jobs/(backup|verify_backup|restore)).*")) {
      return Role.ADMIN;
    }
    boolean onlyReads =
        path.matches(
            ".*/(export|export-plan|export-piece|flows|snap(-columns)?|dashboard-tokens|prune-plan)");
    return method.equals("GET") || onlyReads ? Role.READER : Role.ANALYST;
  }

  private HttpResponse<String> sendRequest(String token, String method, String path, String body)
      throws Exception {
    return ProcessCluster.HTTP.send(
        cluster
            .createRequest(method, path, body)
            .header("Authorization", "Bearer " + token)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private String createDashboardToken(CommandResult dashboard) {
    return dashboard.listLines().getFirst().replaceFirst(".*#token=", "");
  }

  @Test
  void checksEveryRouteAgainstEveryRole() throws Exception {
    Map<String, Role> roleOfToken = new HashMap<>();
    for (Role role : Role.values()) {
      roleOfToken.put(
          cluster.run("token", "create", "a-" + role, "--role", role).listLines().getFirst(), role);
    }
    roleOfToken.put(
        cluster.run("token", "create", "a-default").listLines().getFirst(), Role.ANALYST);
    roleOfToken.put(
        cluster.run("token", "create", "a-flag", "--admin").listLines().getFirst(), Role.ADMIN);
    String dashboardToken = createDashboardToken(cluster.run("dashboard"));
    roleOfToken.put(dashboardToken, Role.READER);
    JsonNode paths =
        Json.MAPPER.readTree(sendRequest("", "GET", "/v1/openapi.json", "").body()).get("paths");
    assertThat(paths.size()).isGreaterThan(25);
    for (Map.Entry<String, JsonNode> entry : paths.properties()) {
      String path = entry.getKey().replaceAll("\\{\\w+}", "999");
      for (Map.Entry<String, JsonNode> operation : entry.getValue().properties()) {
        String method = operation.getKey().toUpperCase(Locale.ROOT);
        for (Map.Entry<String, Role> token : roleOfToken.entrySet()) {
          boolean isAllowed =
              operation.getValue().has("security")
                  || token.getValue().includes(getExpectedRole(method, path));
          boolean isRenewal =
              token.getKey().equals(dashboardToken) && path.endsWith("/dashboard-tokens");
          int status = sendRequest(token.getKey(), method, path, "").statusCode();
          assertThat(status)
              .as("%s %s as %s", method, path, token.getValue())
              .isIn(isAllowed && !isRenewal ? List.of(200, 204, 400, 404, 409) : List.of(403));
        }
      }
    }
    cluster
        .run("token", "create", "both", "--admin", "--role=reader")
        .requireFailure(2, "contradicts");
    cluster.run("token", "create", "neither", "--role=owner").requireFailure(2, "monitor");
  }

  @Test
  void endsADashboardTokenAtItsExpiryOrWithItsCreator() throws Exception {
    createToken("judy");
    String lasting = createDashboardToken(runAs("judy", "dashboard"));
    assertThat(sendRequest(lasting, "GET", "/v1/identity", "").body())
        .isEqualTo(
            "{\"user\":\"judy\",\"role\":\"reader\",\"admin\":false,\"max_priority\":\"normal\"}");
    String brief = createDashboardToken(cluster.run("dashboard", "--expires-after=1s"));
    String mixed = brief.replaceFirst("\\..*", "") + lasting.replaceFirst(".*\\.", ".");
    assertThat(sendRequest(mixed, "GET", "/v1/identity", "").body()).contains("token is not valid");
    cluster.run("dashboard", "--expires-after=2d").requireFailure(2, "1 to 86400 seconds");
    cluster.run("token", "revoke", "judy").requireSuccess();
    Map.of(brief, "expired", lasting, "revoked")
        .forEach(
            (token, reason) -> {
              Path file = getConfigFile(reason);
              new ClientConfig(cluster.getClientConfig().addresses(), token, null).write(file);
              waitUntil(reason, () -> runAs(reason, "job", "list").error().contains(reason));
            });
  }

  @Test
  void limitsThePriorityOfJobsToThatOfTheToken() {
    createToken("lena");
    createToken("nightly", "--max-priority", "high");
    createToken("batch", "--max-priority", "low");
    String name = ProcessCluster.createName();
    Path edges = cluster.writeFile("0,1,2\n");
    runAs("lena", "load", edges, "--name", name, "--directed", "--priority", "high")
        .requireFailure(2, "--max-priority high");
    runAs("nightly", "load", edges, "--name", name, "--directed", "--priority", "high")
        .requireSuccess();
    runAs("lena", "mst", name, "--priority", "high").requireFailure(2, "--max-priority high");
    assertThat(
            Stream.of(
                    runAs("nightly", "sssp", name, "--source", 0, "--priority", "high", "--json"),
                    runAs("nightly", "mst", name, "--json"),
                    runAs("batch", "mst", name, "--json"))
                .map(result -> result.decodeJson(Job.class).priority()))
        .containsExactly(Priority.HIGH, Priority.NORMAL, Priority.LOW);
  }

  private DeltaspanClient replaceToken(String name, Object... options) throws IOException {
    cluster.run("token", "revoke", name).requireSuccess();
    Files.delete(getConfigFile(name));
    createToken(name, options);
    return new DeltaspanClient(ClientConfig.read(getConfigFile(name)));
  }

  @Test
  void inheritsARevokedUsersDataAndKeysOnlyOnRequest() throws IOException {
    createToken("kim");
    String name = ProcessCluster.createName();
    runAs("kim", "load", cluster.writeFile("0,1,2\n"), "--name", name, "--directed")
        .requireSuccess();
    MstRequest request = new MstRequest(name);
    DeltaspanClient client = new DeltaspanClient(ClientConfig.read(getConfigFile("kim")));
    String firstId =
        client
            .awaitCompletion(client.submitJob("mst", request, "weekly"), ProgressListener.NONE)
            .jobId();

    client = replaceToken("kim", "--inherit");
    assertThat(client.submitJob("mst", request, "weekly").jobId()).isEqualTo(firstId);

    client = replaceToken("kim");
    Job second =
        client.awaitCompletion(client.submitJob("mst", request, "weekly"), ProgressListener.NONE);
    assertThat(second.jobId()).isNotEqualTo(firstId);
    assertThat(second.user()).isEqualTo("kim");
    runAs("kim", "job", "delete", firstId).requireFailure(2, "belongs to kim~revoked");
    runAs("kim", "snapshot", "delete", name).requireFailure(2, "belongs to kim~revoked");

    client = replaceToken("kim", "--inherit");
    client.deleteJob(firstId);
    client.deleteJob(second.jobId());
    client.deleteSnapshot(name);
  }

  @Test
  void refusesRevokedTokenOnEveryNode() {
    createToken("dave");
    ClientConfig config = ClientConfig.read(getConfigFile("dave"));
    List<Path> nodeConfigFiles = new ArrayList<>();
    for (String address : config.addresses()) {
      Path file = getConfigFile("node-" + nodeConfigFiles.size());
      new ClientConfig(List.of(address), config.token(), null).write(file);
      CommandResult.runCommand("job", "list", "--config", file).requireSuccess();
      nodeConfigFiles.add(file);
    }
    cluster.run("token", "create", "dave").requireFailure(2, "already exists");
    cluster.run("token", "revoke", "dave").requireSuccess();
    cluster.run("token", "revoke", "dave").requireFailure(2, "does not exist");
    assertThat(cluster.run("token", "create", "dave").listLines()).doesNotContain(config.token());
    for (Path file : nodeConfigFiles) {
      waitUntil(
          "the node refuses the token",
          () ->
              CommandResult.runCommand("job", "list", "--config", file)
                  .error()
                  .contains("revoked"));
    }
  }

  @Test
  void storesOnlyTheHash() throws IOException {
    String token = cluster.run("token", "create", "erin-in-the-log").listLines().getFirst();
    StringBuilder stored = new StringBuilder();
    for (LocalNode node : cluster.getLauncher().getNodes()) {
      try (Stream<Path> files = Files.walk(node.getDataDirectory().resolve("raft"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          stored.append(Files.readString(file, StandardCharsets.ISO_8859_1));
        }
      }
    }
    assertThat(stored.indexOf("erin-in-the-log")).isNotNegative();
    assertThat(stored.indexOf(token.substring(4, 36))).isNegative();
  }

  @Test
  void refusesBadNamesAndMistypedTokens() {
    cluster.run("token", "create", "two words").requireFailure(2, "token name 'two words'");
    createToken("frank");
    cluster
        .run("token", "create", "grace", "--output", getConfigFile("frank"))
        .requireFailure(2, "already exists");
    ClientConfig config = ClientConfig.read(getConfigFile("frank"));
    String mistyped = config.token().substring(0, 67) + (config.token().endsWith("0") ? "1" : "0");
    new ClientConfig(config.addresses(), mistyped, null).write(getConfigFile("frank"));
    runAs("frank", "job", "list").requireFailure(2, "token is not valid");
  }

  @Test
  void exitsAsBusyWhenTheUsersQueueIsFull() throws Exception {
    createToken("henry");
    createToken("irene");
    String name = ProcessCluster.createName();
    cluster.run("generate", "transport", "--scale", 16, "--name", name).requireSuccess();
    Path sourcesFile = directory.resolve("sources.txt");
    cluster
        .run("generate", "transport", "--scale", 16, "--output", directory.resolve("edges"))
        .requireSuccess();
    try (Stream<String> rows = Files.lines(directory.resolve("edges"))) {
      Files.write(
          sourcesFile,
          rows.skip(1).map(row -> row.split("[ ,]", 2)[0]).distinct().limit(300).toList());
    }
    Object[] submission = {"sssp", name, "--sources-file", sourcesFile, "--no-index", "--no-wait"};
    List<String> jobIds = new ArrayList<>();
    try {
      CommandResult result = runAs("henry", submission);
      while (result.exitCode() == 0 && jobIds.size() < 200) {
        jobIds.add(result.output().strip());
        result = runAs("henry", submission);
      }
      result.requireFailure(3, "user henry has 64 unfinished jobs");
      assertThat(result.output()).isEmpty();
      jobIds.addAll(runAs("irene", submission).listLines());
    } finally {
      DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
      jobIds.reversed().forEach(client::cancelJob);
      jobIds.forEach(client::deleteJob);
    }
  }
}
