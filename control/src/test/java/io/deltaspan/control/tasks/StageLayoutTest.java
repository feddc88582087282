package io.deltaspan.control.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.membership.TestMembers;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.storage.PlacementTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Part p is on node 1 + p % 6 and the next two. Node 1 has half of the others' speed. */
class StageLayoutTest {
  private static final int NODE_COUNT = 6;
  private static final int PART_COUNT = 1100;

  private final StageLayout layout = createLayout(50);

  private static StageLayout createLayout(int firstSpeedPercent) {
    List<NodeRecord> nodes =
        IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(
                id ->
                    TestMembers.createWithMemory(id, 1000, 4)
                        .entry()
                        .toRecord(true, id == 1 ? firstSpeedPercent : 100))
            .toList();
    PlacementTable table =
        PlacementTable.createEmpty(1)
            .appendGroups(
                PART_COUNT,
                part ->
                    IntStream.range(part, part + 3).map(each -> 1 + each % NODE_COUNT).toArray(),
                1);
    ArtifactRecord input = new ArtifactRecord(1, PART_COUNT, false, table, Map.of(), null);
    return new StageLayout(
        new StageAssignment(
            2, null, null, null, null, List.of(input), Map.of(), nodes, List.of(), 3));
  }

  private int[] assignOwners(int taskCount) {
    return layout.assignOwners(
        IntStream.range(0, taskCount).mapToObj(part -> TaskSet.Task.forPart(part, 1)).toList());
  }

  @Test
  void makesASlowNodeTheLastOwnerOfValues() {
    assertThat(layout.sortSlowLast(layout.listReplicaNodeIds(0))).containsExactly(2, 3, 1);
    assertThat(layout.sortSlowLast(layout.listReplicaNodeIds(5))).containsExactly(6, 2, 1);
    assertThat(layout.sortSlowLast(layout.listReplicaNodeIds(3))).containsExactly(4, 5, 6);
  }

  @Test
  void keepsStableOwnerUnlessItHasLessThanHalfSpeed() {
    assertThat(layout.listStableReplicaNodeIds(0)).containsExactly(1, 2, 3);
    StageLayout slower = createLayout(25);
    assertThat(slower.listStableReplicaNodeIds(0)).containsExactly(2, 3, 1);
    assertThat(slower.listStableReplicaNodeIds(5)).containsExactly(6, 1, 2);
  }

  @Test
  void givesASlowNodeNoTaskOfAShortStage() {
    assertThat(assignOwners(NODE_COUNT)).containsExactly(2, 2, 3, 4, 5, 6);
  }

  @Test
  void givesASlowNodeItsShareOfALongStage() {
    assertThat(Arrays.stream(assignOwners(PART_COUNT)).filter(id -> id == 1).count())
        .isBetween(95L, 106L);
  }
}
