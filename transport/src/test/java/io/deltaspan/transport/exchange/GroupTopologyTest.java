package io.deltaspan.transport.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupTopologyTest {
  private static final int NODE_COUNT = 400;

  @Test
  void makesSlowMembersLeavesOfTheBarrier() {
    List<GroupMember> members =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(index -> new GroupMember("host" + index + ":1", 2, index % 20 < 3))
            .toList();
    ExchangeTuning tuning = ExchangeTuning.forMembers(members, 1L << 30, 1);
    List<GroupTopology> topologies =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(member -> new GroupTopology(members, member, tuning))
            .toList();

    assertThat(topologies).filteredOn(topology -> topology.getParent() < 0).hasSize(1);
    assertThat(topologies.stream().mapToInt(topology -> topology.getChildren().size()).sum())
        .isEqualTo(NODE_COUNT - 1);
    for (int member = 0; member < NODE_COUNT; member++) {
      for (GroupTopology.Subtree child : topologies.get(member).getChildren()) {
        assertThat(members.get(member).isSlow()).isFalse();
        assertThat(topologies.get(child.root()).getParent()).isEqualTo(member);
      }
    }
  }
}
