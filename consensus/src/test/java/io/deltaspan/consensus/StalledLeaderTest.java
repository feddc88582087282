package io.deltaspan.consensus;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class StalledLeaderTest extends FormedClusterTest {
  /** Its log is still written and its heartbeats are sent, so only the missing commits show it. */
  @Test
  void leaderThatCompletesNoWriteIsReplaced() {
    RaftCluster.Node leader = cluster.awaitLeader();
    synchronized (leader.state()) {
      var _ = cluster.submitCommand(leader, 64);
      waitUntil(
          "another node leads",
          () -> !cluster.leadingNodes.isEmpty() && !cluster.leadingNodes.contains(leader.index()));
    }
    cluster.commitCommands(1);
    cluster.awaitVoters(0, 1, 2, 3, 4);
    cluster.assertNoCommandLost();
  }

  /** A virtual thread would wait for a carrier. */
  @Test
  void writeCompletesOnAPlatformThread() {
    RaftCluster.Node leader = cluster.awaitLeader();
    CompletableFuture<Boolean> isVirtual;
    synchronized (leader.state()) {
      isVirtual =
          cluster.submitCommand(leader, 64).handle((_, _) -> Thread.currentThread().isVirtual());
    }
    waitUntil("the write completes", isVirtual::isDone);
    assertThat(isVirtual.join()).isFalse();
  }
}
