package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddress;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stopped voter keeps its log and loses a promise. */
final class LostPromiseTest extends FormedClusterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryOutranksTheGenerationOfALostPromise(boolean isDeleted) throws IOException {
    cluster.awaitVoters(0, 1, 2, 3, 4);
    cluster.close();
    cluster.network.setDeliveryHook(
        (address, methodName) -> {
          if (methodName.equals(VoterMethods.INSTALL.name()) && !address.equals(getAddress(4))) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "injected failure");
          }
        });
    cluster.startNodes(2, 3, 4);
    cluster.acceptAbsentVoters(2);
    waitUntil("node 4 installs a generation", () -> cluster.surveyNode(4).logs().size() > 1);
    cluster.killNodes(2, 3);
    long promisedGeneration = cluster.surveyNode(4).promisedGeneration();
    cluster.killNodes(4);
    cluster.network.setDeliveryHook((_, _) -> {});
    Path promise = cluster.getDirectory(2).resolve("promise");
    if (isDeleted) {
      Files.delete(promise);
    } else {
      corruptFile(promise);
    }

    cluster.startNodes(0, 1, 2);
    cluster.acceptAbsentVoters(0);
    cluster.commitCommands(3);
    assertThat(cluster.surveyNode(0).promisedGeneration()).isGreaterThan(promisedGeneration);
    cluster.close();
    cluster.startNodes(0, 1, 2, 3, 4);
    cluster.assertNoCommandLost();
  }

  private static void corruptFile(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length - 1] ^= 1;
    Files.write(file, content);
  }
}
