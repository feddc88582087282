package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddress;
import static io.deltaspan.consensus.RaftCluster.getAddresses;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.consensus.VoterMethods.JoinRequest;
import io.deltaspan.consensus.VoterMethods.RaftMessage;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The step from one voter to several, after a bootstrap or a rebuild. */
final class ClusterFormationTest {
  /** The first append names the leader, and only a later message has the leader's address. */
  @Test
  void newMemberDoesNotAbandonALeaderWhoseAddressItLacks(@TempDir Path root)
      throws InterruptedException {
    try (RaftCluster cluster = new RaftCluster(root)) {
      cluster.startNodes(1);
      RpcEndpoint leader = cluster.network.openEndpoint(getAddress(0));
      GenerationHistory history = GenerationHistory.createCluster("cluster");
      Member member =
          leader
              .call(
                  getAddress(1),
                  VoterMethods.JOIN,
                  new JoinRequest(history, 2, null, null, null),
                  RaftCluster.TIMEOUT)
              .join();
      AppendEntriesRequestProto.Builder heartbeat =
          AppendEntriesRequestProto.newBuilder().setLeaderTerm(2);
      heartbeat
          .getServerRequestBuilder()
          .setRequestorId(ByteString.copyFromUtf8(Member.createAt(getAddress(0)).id()))
          .setReplyId(ByteString.copyFromUtf8(member.id()))
          .getRaftGroupIdBuilder()
          .setId(RatisTypes.GROUP_ID.toByteString());
      BiFunction<Integer, byte[], byte[]> sender =
          (kind, payload) ->
              leader
                  .call(
                      getAddress(1),
                      VoterMethods.RAFT,
                      new RaftMessage(
                          getAddress(0), history.computeGeneration(), member.id(), kind, payload),
                      RaftCluster.TIMEOUT)
                  .join();
      // The member checks its leader every 33 ms.
      for (int count = 0; count < 20; count++) {
        var _ = sender.apply(EndpointRpc.APPEND_ENTRIES, heartbeat.build().toByteArray());
        Thread.sleep(20);
        assertThat(
                EndpointRpc.ProbeReply.decode(sender.apply(EndpointRpc.PROBE, new byte[0]))
                    .abandoned())
            .as("the leader is abandoned")
            .isFalse();
      }
    }
  }

  @Test
  void newMemberKeepsItsLogWhileTheSoleVoterIsSilent(@TempDir Path root) {
    try (RaftCluster cluster = new RaftCluster(root)) {
      RatisLog.formatCluster(cluster.getDirectory(0));
      cluster.startNodes(0, 1, 2);
      cluster.commitCommands(1);
      AtomicInteger surveyCount = new AtomicInteger();
      cluster.network.setDeliveryHook(
          (address, methodName) -> {
            if (methodName.equals(VoterMethods.SURVEY.name()) && address.equals(getAddress(0))) {
              surveyCount.incrementAndGet();
            }
            // The change waits for node 2, and node 1 hears nothing once it has a log.
            if (methodName.equals(VoterMethods.RAFT.name())
                && (address.equals(getAddress(2))
                    || (address.equals(getAddress(1)) && hasLog(cluster, 1)))) {
              throw new DeltaspanException(ErrorCode.UNAVAILABLE, "injected failure");
            }
          });
      var _ = cluster.awaitLeader().log().changeVoters(getAddresses(0, 1, 2));
      waitUntil("node 1 has a log", () -> hasLog(cluster, 1));
      int expectedCount = surveyCount.get() + 10;
      waitUntil(
          "node 1 has missed the leader for several rounds",
          () -> surveyCount.get() >= expectedCount || !hasLog(cluster, 1));
      assertThat(hasLog(cluster, 1)).isTrue();

      cluster.network.setDeliveryHook((_, _) -> {});
      cluster.changeVoters(0, 1, 2);
      cluster.assertNoCommandLost();
    }
  }

  @Test
  void formsAfterTheNewMembersStoppedWithoutTheJointConfiguration(@TempDir Path root) {
    try (RaftCluster cluster = new RaftCluster(root)) {
      RatisLog.formatCluster(cluster.getDirectory(0));
      cluster.startNodes(0, 1, 2, 3, 4);
      cluster.commitCommands(1);

      StagedMemberTest.restartBeforeJointEntry(cluster, getAddresses(0, 1, 2, 3, 4), 1, 2, 3, 4);

      cluster.awaitVoters(0, 1, 2, 3, 4);
      cluster.assertNoCommandLost();
    }
  }

  @Test
  void onlyAnotherTermOrConfigurationProvesThatAnAdditionWasAbandoned() {
    GenerationHistory history = GenerationHistory.createCluster("cluster");
    Member voter = Member.createAt(getAddress(0));
    Configuration sole = Configuration.of(List.of(voter));
    Configuration enlarged = Configuration.of(List.of(voter, Member.createAt(getAddress(2))));
    LogPosition last = new LogPosition(1, 2, 5);
    LogSummary log =
        new LogSummary(Member.createAt(getAddress(1)), history, last, last, sole, null);
    BiPredicate<LogPosition, Configuration> mayBeStaged =
        (applied, configuration) ->
            RecoveryRules.mayBeStaged(
                log, new VoterReport.ServerStatus(voter, history, true, applied, configuration));

    assertThat(mayBeStaged.test(new LogPosition(1, 2, 9), sole)).isTrue();
    assertThat(mayBeStaged.test(new LogPosition(1, 2, 9), enlarged)).isFalse();
    assertThat(mayBeStaged.test(new LogPosition(1, 3, 9), sole)).isFalse();
    assertThat(mayBeStaged.test(new LogPosition(2, 2, 9), sole)).isFalse();
  }

  private static boolean hasLog(RaftCluster cluster, int index) {
    return !cluster.surveyNode(index).logs().isEmpty();
  }
}
