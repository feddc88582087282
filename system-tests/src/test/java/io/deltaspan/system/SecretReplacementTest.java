package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.ExpectedFailure;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator replaces the cluster's secret during a full stop. */
@Timeout(400)
class SecretReplacementTest {
  @Test
  @ExpectedFailure("a token that is listed")
  void listsOnlyTokensThatStillWork() throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            "new-secret", "--nodes=1", "--fault-tolerance=0", "--memory-per-node=128m")) {
      Path config = cluster.getLauncher().getDirectory().resolve("ada.json");
      cluster.run("token", "create", "ada", "--output", config).requireSuccess();
      CommandResult.runCommand("job", "list", "--config", config).requireSuccess();
      cluster.getLauncher().stop();
      Path file = cluster.getLauncher().getCredentialsFile();
      String oldSecret = ClusterCredentials.read(file).clusterSecret();
      Files.writeString(
          file,
          Files.readString(file).replace(oldSecret, ClusterCredentials.generate().clusterSecret()));
      cluster.startNodes();

      boolean isListed = cluster.run("token", "list").requireSuccess().output().contains("ada");
      CommandResult result = CommandResult.runCommand("job", "list", "--config", config);
      assertThat(result.exitCode() == 0)
          .as("a token that is listed: %s", result.error())
          .isEqualTo(isListed);
    }
  }
}
