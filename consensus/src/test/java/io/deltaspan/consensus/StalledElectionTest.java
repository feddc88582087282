package io.deltaspan.consensus;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.junit.jupiter.api.Test;

/** Makes the call with which an election thread of an earlier term resumes after a stall. */
final class StalledElectionTest extends FormedClusterTest {
  @Test
  void candidateWithoutVotesWritesNoEntryAsTheLeader() throws ReflectiveOperationException {
    int leaderIndex = cluster.awaitLeader().index();
    int index = (leaderIndex + 1) % 5;
    RaftServer.Division division = cluster.getDivision(index);
    Method changeToLeader = division.getClass().getDeclaredMethod("changeToLeader");
    changeToLeader.setAccessible(true);
    cluster.isolateNodes(index);
    cluster.commitCommands(3);

    waitUntil(
        "the candidate is made the leader",
        () -> {
          synchronized (division) {
            if (!division.getInfo().isCandidate()) {
              return false;
            }
            // The refusal stops the member, whose log cannot close while this lock is held.
            try (var _ = ((RaftLogBase) division.getRaftLog()).writeLock()) {
              long nextIndex = division.getRaftLog().getNextIndex();
              Throwable refusal = catchThrowable(() -> changeToLeader.invoke(division));
              assertThat(division.getRaftLog().getNextIndex()).isEqualTo(nextIndex);
              assertThat(refusal).rootCause().hasMessageContaining("no quorum of votes");
            }
            return true;
          }
        });
    waitUntil("the member stops", () -> cluster.surveyNode(index).server() == null);
    cluster.network.healLinks();
    cluster.awaitVoters(IntStream.range(0, 5).toArray());
    cluster.assertNoCommandLost();
  }

  @Test
  void votesCountOnlyInTheirTermAndInBothHalvesOfAJointConfiguration() {
    List<Member> members =
        IntStream.range(0, 4).mapToObj(index -> new Member("id" + index, "host" + index)).toList();
    Configuration joint = new Configuration(members.subList(0, 3), members.subList(1, 4));
    ElectionVotes votes = new ElectionVotes();
    votes.recordVote(4, "id2");
    votes.recordVote(5, "id1");
    votes.recordVote(4, "id3");
    votes.countVotes(5, "id0", joint);
    assertThat(votes.getWonTerm()).isEqualTo(-1);
    votes.recordVote(5, "id3");
    votes.countVotes(6, "id0", joint);
    assertThat(votes.getWonTerm()).isEqualTo(-1);
    votes.countVotes(5, "id0", joint);
    assertThat(votes.getWonTerm()).isEqualTo(5);
  }
}
