package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.Token;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Named tokens, and what their users may do. */
@Timeout(300)
class TokenTest {
  private final TestCluster cluster = TestCluster.getShared();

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
  void sharesReadsAndReservesDeletionToOwnerAndAdministrators() {
    createToken("ada");
    createToken("bob");
    createToken("carol", "--admin");
    String name = TestCluster.createName();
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
      TestCluster.waitUntil(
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
    runAs("frank", "job", "list").requireFailure(2, "lacks a token");
  }

  @Test
  void exitsAsBusyWhenTheUsersQueueIsFull() throws Exception {
    createToken("henry");
    createToken("irene");
    String name = TestCluster.createName();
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
