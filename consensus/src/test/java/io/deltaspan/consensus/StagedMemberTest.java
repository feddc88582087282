package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A change of voters whose new member is still catching up. */
final class StagedMemberTest extends FormedClusterTest {
  @Test
  void completesTheChangeAfterTheSenderOfTheNewMemberHasFailed() {
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster.network.setSendHook(
        (destination, _) -> {
          if (destination.equals(TestCluster.getAddress(5))
              && Thread.currentThread().getName().contains("LogAppender")
              && !hasFailed.getAndSet(true)) {
            throw new OutOfMemoryError("injected");
          }
        });
    CompletableFuture<?> change;
    do {
      change = startChange(hasFailed);
    } while (!hasFailed.get() && change.isCompletedExceptionally());
    assertThat(hasFailed).isTrue();
    assertThat(change).as("the change without its sender").succeedsWithin(Duration.ofSeconds(90));
  }

  /** An election on a busy host can end the change before its sender starts. */
  private CompletableFuture<?> startChange(AtomicBoolean hasFailed) {
    CompletableFuture<?> change =
        cluster.awaitLeader().log().changeVoters(TestCluster.getAddresses(0, 1, 2, 3, 4, 5));
    TestCluster.waitUntil(
        "the sender fails or the change ends", () -> hasFailed.get() || change.isDone());
    return change;
  }
}
