package io.deltaspan.transport.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameRouterTest {
  /** The limit is a row, a column and 20 direct peers at 400 nodes. */
  @ParameterizedTest
  @CsvSource({"64,63", "256,255", "400,58"})
  void boundsTheNextHopsOfABulkTransferInLargeGroups(int nodeCount, int maxHopCount) {
    List<GroupMember> members =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new GroupMember("host" + index + ":1", 1))
            .toList();
    ExchangeTuning tuning = ExchangeTuning.forMembers(members, 1L << 30, 1);
    Set<Integer> nextHops = new HashSet<>();
    ExchangeGroup.Link link =
        new ExchangeGroup.Link() {
          @Override
          public void sendMessage(int member, GroupMessage message) {
            nextHops.add(member);
          }

          @Override
          public void close() {}
        };
    FrameRouter router = new FrameRouter(new GroupTopology(members, 0, tuning), tuning, link);
    byte[] payload = new byte[tuning.frameBytes()];
    for (int round = 0; round < 20; round++) {
      for (int rank = nodeCount - 1; rank > 0; rank--) {
        GroupMessage frame = new GroupMessage(GroupMessage.Kind.FRAME, 0, 0, rank, payload);
        router.sendMessage(frame, tuning.computeWeight(frame, false));
      }
    }
    assertThat(nextHops.size()).isBetween(maxHopCount - 3, maxHopCount);
  }

  @ParameterizedTest
  @CsvSource({"40,7,39", "400,0,38", "400,217,38", "95,93,13"})
  void opensTheConnectionsOfADenseSuperstepInAdvance(
      int nodeCount, int localMember, int expectedCount) {
    List<GroupMember> members =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new GroupMember("host" + index + ":1", 1))
            .toList();
    Set<Integer> openedMembers = new HashSet<>();
    ExchangeGroup.Link link =
        new ExchangeGroup.Link() {
          @Override
          public void sendMessage(int member, GroupMessage message) {
            throw new AssertionError("sent a message to member " + member);
          }

          @Override
          public void openConnection(int member) {
            openedMembers.add(member);
          }

          @Override
          public void close() {}
        };
    new ExchangeGroup(members, localMember, ExchangeTuning.forMembers(members, 1L << 30, 1), link)
        .getExchange(0)
        .openConnections();
    assertThat(openedMembers).hasSize(expectedCount).doesNotContain(localMember);
  }

  /** Every seventh member is slow. A frame passes one only if both corners of the grid are. */
  @ParameterizedTest
  @CsvSource({"400,1", "400,218", "95,93", "95,8"})
  void routesAroundSlowRelaysWithinTheGrid(int nodeCount, int localMember) {
    List<GroupMember> members =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new GroupMember("host" + index + ":1", 1))
            .toList();
    ExchangeTuning tuning = ExchangeTuning.forMembers(members, 1L << 30, 1);
    int[] nextHops = new int[nodeCount];
    ExchangeGroup.Link link =
        new ExchangeGroup.Link() {
          @Override
          public void sendMessage(int member, GroupMessage message) {
            nextHops[message.destination()] = member;
          }

          @Override
          public void close() {}
        };
    FrameRouter router =
        new FrameRouter(new GroupTopology(members, localMember, tuning), tuning, link);
    IntStream.range(0, nodeCount).filter(member -> member % 7 == 0).forEach(router::avoidRelay);
    int width = (int) Math.ceil(Math.sqrt(nodeCount));
    byte[] payload = new byte[tuning.frameBytes()];
    for (int rank = 0; rank < nodeCount; rank++) {
      if (rank == localMember) {
        continue;
      }
      router.sendMessage(
          new GroupMessage(GroupMessage.Kind.FRAME, 0, localMember, rank, payload), 0);
      List<Integer> corners =
          IntStream.of(
                  localMember / width * width + rank % width,
                  rank / width * width + localMember % width)
              .filter(corner -> corner < nodeCount && corner != localMember)
              .boxed()
              .toList();
      assertThat(nextHops[rank]).isIn(corners);
      if (corners.stream().anyMatch(corner -> corner % 7 != 0)) {
        assertThat(nextHops[rank] % 7).isNotZero();
      }
    }
  }
}
