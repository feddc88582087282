package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator replaces the cluster's secret during a full stop, and the root token at any time. */
@Timeout(400)
class SecretReplacementTest {
  @Test
  void acceptsExactlyTheListedTokens() throws IOException {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "new-secret", "--nodes=1", "--fault-tolerance=0", "--memory-per-node=128m")) {
      Path config = cluster.getLauncher().getDirectory().resolve("ada.json");
      cluster.run("token", "create", "ada", "--output", config).requireSuccess();
      CommandResult.runCommand("job", "list", "--config", config).requireSuccess();
      Path revokedConfig = config.resolveSibling("bob.json");
      cluster.run("token", "create", "bob", "--output", revokedConfig).requireSuccess();
      cluster.run("token", "revoke", "bob").requireSuccess();
      cluster.getLauncher().stop();
      Path file = cluster.getLauncher().getCredentialsFile();
      String oldSecret = ClusterCredentials.read(file).clusterSecret();
      Files.writeString(
          file,
          Files.readString(file).replace(oldSecret, ClusterCredentials.generate().clusterSecret()));
      cluster.startNodes();

      assertThat(cluster.run("token", "list").requireSuccess().output()).contains("ada");
      CommandResult.runCommand("job", "list", "--config", config).requireSuccess();
      assertRevoked(revokedConfig);
      cluster.run("token", "revoke", "ada").requireSuccess();
      assertRevoked(config);
    }
  }

  @Test
  void replacesTheRootTokenBeforeAndAfterARestart() throws IOException {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "new-root", "--nodes=1", "--fault-tolerance=0", "--memory-per-node=128m")) {
      Path config = cluster.getLauncher().getClientConfigFile();
      Path oldConfig = Files.copy(config, config.resolveSibling("old.json"));
      String oldToken = cluster.getClientConfig().token();
      for (Path file : List.of(cluster.getLauncher().getCredentialsFile(), config)) {
        Files.writeString(file, Files.readString(file).replace(oldToken, oldToken + "-2027"));
      }
      waitUntil(
          "the node accepts the new token", () -> cluster.run("token", "list").exitCode() == 0);
      CommandResult.runCommand("token", "list", "--config", oldConfig)
          .requireFailure(2, "not valid");

      cluster.getLauncher().stop();
      cluster.startNodes();
      assertThat(cluster.getClientConfig().token()).isEqualTo(oldToken + "-2027");
      CommandResult.runCommand("token", "list", "--config", oldConfig)
          .requireFailure(2, "not valid");
    }
  }

  private static void assertRevoked(Path config) {
    CommandResult result = CommandResult.runCommand("job", "list", "--config", config);
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.error()).contains("has been revoked");
  }
}
