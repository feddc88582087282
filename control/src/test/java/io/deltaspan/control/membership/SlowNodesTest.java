package io.deltaspan.control.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.HealthProtocol;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
  private final SlowNodes nodes = new SlowNodes();
  private long nowNanos;

  /** Returns the speed of each node after an update with {@code shares}. */
  private List<Integer> updateAfter(int seconds, double... shares) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
    List<Integer> ids = IntStream.range(0, shares.length).boxed().toList();
    nodes.updateSpeeds(
        () -> ids.stream().collect(Collectors.toMap(id -> id, id -> shares[id])), nowNanos);
    return ids.stream().map(nodes::getSpeedPercent).toList();
  }

  @Test
  void findsNoSlowNodeInAClusterThatIsSlowAsAWhole() {
    assertThat(updateAfter(2, 0.5, 0.45, 0.55, 0.5, 1)).containsOnly(100);
    assertThat(updateAfter(2, 0, 0, 0)).containsOnly(100);
  }

  @Test
  void plansTheLeaderOfALargeClusterAsASlowNode() {
    List<Member> members =
        IntStream.rangeClosed(1, 65).mapToObj(TestMembers::createOnOwnMachine).toList();

    assertThat(SlowNodes.limitLeaderSpeed(members, "address7"))
        .filteredOn(member -> member.toRecord().isSlow())
        .extracting(Member::getId)
        .containsExactly(7);
    assertThat(SlowNodes.limitLeaderSpeed(members.subList(0, 64), "address7"))
        .noneMatch(member -> member.toRecord().isSlow());
  }

  @Test
  void changesASpeedOnlyByLargeSteps() {
    assertThat(updateAfter(2, 0.85, 1, 1)).containsOnly(100);
    assertThat(updateAfter(1, 0.5, 1, 1)).containsOnly(100);
    assertThat(updateAfter(1, 0.5, 1, 1)).containsExactly(50, 100, 100);
    assertThat(updateAfter(2, 0.6, 1, 1)).containsExactly(50, 100, 100);
    assertThat(updateAfter(2, 0.875, 1, 1)).containsExactly(87, 100, 100);
    assertThat(updateAfter(2, 0.96, 1, 1)).containsOnly(100);
  }

  @Test
  void limitsTheWorkThatMoves() {
    assertThat(updateAfter(2, 0.75, 0.1, 0.5, 1, 1, 1, 1))
        .containsExactly(100, 25, 50, 100, 100, 100, 100);
  }

  @Test
  void countsOnlyTheProcessorsThatTheThreadsHaveLost() {
    assertThat(computeShare(8, 8, 8, 25)).isEqualTo(0.75);
    assertThat(computeShare(8, 8, 2, 50)).isEqualTo(0.125);
    assertThat(computeShare(2, 8, 2, 0)).isEqualTo(1);
    assertThat(computeShare(8, 2, 2, 0)).isEqualTo(1);
    assertThat(computeShare(8, 8, 0, 0)).isEqualTo(1);
  }

  private static double computeShare(
      int threadCount, int initialCount, int currentCount, int stolenPercent) {
    return SlowNodes.computeShare(
        new NodeEntry.Registration("", "", "", "", "", "", threadCount, initialCount, 1, 0, 0, ""),
        new HealthProtocol.Suspicions(false, List.of(), 0, stolenPercent, currentCount));
  }
}
