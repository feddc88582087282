package io.deltaspan.consensus;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.StallDetector;
import io.deltaspan.testing.MemoryNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis counts a leader's pending requests with a semaphore, which a step-down closes. */
class RequestSemaphoreTest {
  private static final String ADDRESS = RaftCluster.getAddress(0);

  @Test
  void completesARequestThatIsAppliedWhileTheLeaderStepsDown(@TempDir Path root)
      throws IOException {
    RaftMember voter = startSoleVoter(root);
    try {
      waitUntil("the voter leads", voter::isLeader);
      long term = voter.getTerm();
      CompletableFuture<Void> removal = new CompletableFuture<>();
      CompletableFuture<Void> stepDown = new CompletableFuture<>();
      // Ratis reads the size after it has removed the request, and before it releases the permit.
      Message barrier =
          new Message() {
            @Override
            public ByteString getContent() {
              return ByteString.EMPTY;
            }

            @Override
            public int size() {
              if (Thread.currentThread().getName().endsWith("StateMachineUpdater")) {
                removal.complete(null);
                stepDown.join();
              }
              return 0;
            }
          };
      CompletableFuture<byte[]> response = voter.getClient().submitMessage(barrier);
      waitUntil("the request is applied", removal::isDone);
      var _ = voter.getClient().transferLeadership(null, Duration.ofMinutes(1));
      waitUntil("the term has ended", () -> voter.getTerm() > term);
      stepDown.complete(null);

      waitUntil("the voter leads again", voter::isLeader);
      assertThat(RaftCluster.hasSucceeded(voter.getClient().commitBarrier())).isTrue();
      assertThat(voter.isAlive()).isTrue();
      waitUntil("the request has a response", response::isDone);
    } finally {
      voter.stopServer();
    }
  }

  private static RaftMember startSoleVoter(Path root) throws IOException {
    List<Member> members = List.of(Member.createAt(ADDRESS));
    GenerationHistory history = GenerationHistory.createCluster("cluster");
    ReplicatedState state = new RaftCluster.CommandList(Duration.ZERO);
    MemberDirectory directory =
        new VoterStore(root, ADDRESS).createMember(members.getFirst(), history);
    directory.writeSnapshot(history.computeStart(), Configuration.of(members), state);
    ReplicatedLog.LeadershipListener listener =
        new ReplicatedLog.LeadershipListener() {
          @Override
          public void startLeading(long term) {}

          @Override
          public void stopLeading() {}
        };
    return new RaftMember(
        directory,
        members,
        new MemoryNetwork().openEndpoint(ADDRESS),
        state,
        listener,
        LogSettings.DEFAULT,
        new StallDetector());
  }
}
