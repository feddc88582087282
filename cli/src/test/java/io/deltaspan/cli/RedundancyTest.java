package io.deltaspan.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedundancyTest {
  /** Returns a status with three replicas, whose first five nodes are voters. */
  private static ClusterStatus createStatus(long underReplicatedCount, String... states) {
    List<ClusterStatus.Node> nodes =
        IntStream.range(0, states.length)
            .mapToObj(
                id ->
                    new ClusterStatus.Node(
                        id,
                        "machine-" + id,
                        "zone",
                        states[id].replace("+draining", ""),
                        states[id].endsWith("draining"),
                        id < 5,
                        id == 0,
                        id,
                        "",
                        "",
                        "",
                        1,
                        1,
                        1,
                        null,
                        null,
                        null))
            .toList();
    return new ClusterStatus(
        "1.0.0", nodes, 3, underReplicatedCount, 0, 0, 0, 0, 0, 0, null, null, null, null);
  }

  @Test
  void reportsLostPartsBeforeAnyOtherDeficitAndCopiesThatShareAZone() {
    List<ClusterStatus.Node> threeVoters = createStatus(0, "up", "up", "up").nodes();
    assertThat(
            Redundancy.findDeficit(
                new ClusterStatus(
                    "1.0.0", threeVoters, 3, 7, 1, 0, 0, 0, 0, 0, null, null, null, null)))
        .hasValue("parts have no copy left on a machine that is up");
    assertThat(
            Redundancy.findDeficit(
                new ClusterStatus(
                    "1.0.0", threeVoters, 2, 0, 0, 1, 0, 0, 0, 0, null, null, null, null)))
        .hasValue("parts have two copies in one zone");
    assertThat(
            Redundancy.findDeficit(
                new ClusterStatus(
                    "1.0.0", threeVoters, 2, 0, 0, 0, 0, 1, 0, 0, null, null, null, null)))
        .hasValue("audit events are under-replicated");
    assertThat(
            Redundancy.findDeficit(
                new ClusterStatus(
                    "1.0.0", threeVoters, 2, 0, 0, 0, 1, 0, 0, 0, null, null, null, null)))
        .hasValue("the leader is still counting the copies");
  }

  @ParameterizedTest
  @CsvSource({
    "0, up up up up up down, full",
    "0, up up up up down up, 4 of 5 voters are up",
    "0, up up up up excluded, '4 of 5 voters are up, and 1 excluded for a full disk, a failed link or slowness'",
    "7, up up up up up, parts are under-replicated",
    "0, up up up up up down+draining, node 5 is draining",
    "0, up up up up up draining, node 5 is draining"
  })
  void findsDeficit(long underReplicatedCount, String states, String expected) {
    assertThat(
            Redundancy.findDeficit(createStatus(underReplicatedCount, states.split(" ")))
                .orElse("full"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "down, machine-5, node 5 of machine 'machine-5' is down",
    "excluded, machine-5, node 5 of machine 'machine-5' is excluded",
    "drained, machine-5, machine 'machine-5' has no node",
    "up, machine-6, machine 'machine-6' has no node"
  })
  void failsForMachineThatOthersHaveReplaced(String state, String machine, String expected) {
    ClusterStatus status = createStatus(0, "up", "up", "up", "up", "up", state);
    assertThat(Redundancy.findDeficit(status)).isEmpty();
    List<String> machines = List.of("machine-0", machine);
    assertThatThrownBy(
            () -> Redundancy.waitUntilFull(() -> status, machines, Duration.ZERO, _ -> {}))
        .hasMessageContaining(expected);
  }

  @Test
  void waitsForStartAndForLossThatTheLeaderNoticesLate() {
    ClusterStatus full = createStatus(0, "up", "up", "up", "up", "up");
    ClusterStatus degraded = createStatus(3, "up", "up", "up", "up", "up");
    AtomicInteger pollCount = new AtomicInteger();
    Supplier<ClusterStatus> statuses =
        () ->
            switch (pollCount.getAndIncrement()) {
              case 0 -> throw new DeltaspanException(ErrorCode.UNAVAILABLE, "refused");
              case 2, 3 -> degraded;
              default -> full;
            };
    List<String> messages = new ArrayList<>();
    assertThat(Redundancy.waitUntilFull(statuses, List.of(), Duration.ofMinutes(5), messages::add))
        .isSameAs(full);
    assertThat(messages)
        .containsExactly(
            "waiting: the cluster is unreachable", "waiting: parts are under-replicated");
    assertThatThrownBy(
            () -> Redundancy.waitUntilFull(() -> degraded, List.of(), Duration.ZERO, messages::add))
        .hasMessageContaining("not full after 0 s");
  }
}
