package io.deltaspan.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairPlannerTest {
  private static final BlobId CELL = new BlobId(1, 0);

  private final List<ArtifactEntry> artifacts =
      List.of(
          new ArtifactEntry(1, 0, 0, List.of(new PartPlacement(0, 10, new int[] {1, 2, 3}))),
          new ArtifactEntry(2, 1, 0, List.of(new PartPlacement(0, 10, new int[] {1, 2, 3}))));
  private final Map<Integer, Set<BlobId>> missing = new HashMap<>();
  private final Map<Integer, Set<BlobId>> surplus = new HashMap<>();

  @Test
  void countsAHolderThatIsDownButWaitsBeforeReplacingIt() {
    List<Member> members = TestMembers.createUp(1, 2, 4, 5);
    members.add(TestMembers.createDown(3, false));
    assertThat(createView(members).countUnderReplicated(artifacts, 3)).isEqualTo(2);
    assertThat(planTargets(members)).isEmpty();
  }

  @Test
  void countsNoCopyBeforeItsNodeHasListedIt() {
    ReplicaView view =
        new ReplicaView(createView(TestMembers.createUp(1, 2, 3)).members(), Map.of());
    assertThat(view.countUnderReplicated(artifacts, 3)).isEqualTo(2);
  }

  @Test
  void keepsAResultBesideItsCellOnAnotherMachine() {
    List<Member> members = TestMembers.createUp(1, 2, 11, 4, 5);
    members.add(TestMembers.createDown(3, true));
    assertThat(planTargets(members)).containsExactly(4, 4);
  }

  @Test
  void restoresAMissingCopyOnItsOwnNode() {
    missing.put(2, Set.of(CELL));
    assertThat(planTargets(TestMembers.createUp(1, 2, 3, 4))).containsExactly(2);
  }

  @Test
  void adoptsASurplusCopyWhenItIsTheLastOne() {
    surplus.put(5, Set.of(CELL));
    List<RepairPlanner.Copy> copies =
        RepairPlanner.planCopies(createView(TestMembers.createUp(4, 5, 6)), artifacts, Set.of());
    assertThat(copies).extracting(copy -> copy.target().getId()).containsExactly(5, 4, 6);
    assertThat(copies).extracting(RepairPlanner.Copy::slot).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(copies).extracting(RepairPlanner.Copy::getBlobId).containsOnly(CELL);
  }

  @Test
  void replacesALostDiskBeforeAHolderThatMayReturn() {
    List<Member> members = TestMembers.createUp(1, 4);
    members.add(TestMembers.createDown(2, true));
    assertThat(RepairPlanner.planCopies(createView(members), artifacts, Set.of()))
        .extracting(RepairPlanner.Copy::slot)
        .containsExactly(2, 2);
  }

  @Test
  void givesANewNodeItsShareWithTheResultsBesideIt() {
    List<PartPlacement> parts =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    new PartPlacement(
                        index,
                        10,
                        new int[] {1 + index % 4, 1 + (index + 1) % 4, 1 + (index + 2) % 4}))
            .toList();
    List<ArtifactEntry> artifacts =
        List.of(new ArtifactEntry(1, 0, 0, parts), new ArtifactEntry(2, 1, 0, parts));
    Rebalancer rebalancer = new Rebalancer();
    assertThat(
            rebalancer.planCopies(
                createView(TestMembers.createUp(1, 2, 3, 4)), artifacts, Set.of()))
        .isEmpty();

    // Node 11 shares the machine of node 1.
    for (int newId : new int[] {5, 11}) {
      List<RepairPlanner.Copy> copies =
          rebalancer.planCopies(
              createView(TestMembers.createUp(1, 2, 3, 4, newId)), artifacts, Set.of());
      Map<Long, List<Integer>> movedParts =
          copies.stream()
              .collect(
                  Collectors.groupingBy(
                      copy -> copy.artifact().id(),
                      Collectors.mapping(copy -> copy.part().partIndex(), Collectors.toList())));
      assertThat(movedParts.get(1L))
          .hasSizeBetween(newId == 5 ? 12 : 4, 12)
          .doesNotHaveDuplicates()
          .isEqualTo(movedParts.get(2L));
      for (RepairPlanner.Copy copy : copies) {
        int[] holderIds = copy.part().nodeIds().clone();
        holderIds[copy.slot()] = copy.target().getId();
        assertThat(Arrays.stream(holderIds).map(id -> id % 10)).doesNotHaveDuplicates();
      }
    }
  }

  private List<Integer> planTargets(List<Member> members) {
    return RepairPlanner.planCopies(createView(members), artifacts, Set.of()).stream()
        .map(copy -> copy.target().getId())
        .toList();
  }

  private ReplicaView createView(List<Member> members) {
    Map<Integer, Member> membersById = new LinkedHashMap<>();
    Map<Integer, Inventories.Inventory> inventories = new HashMap<>();
    for (Member member : members) {
      int id = member.getId();
      membersById.put(id, member);
      if (member.live()) {
        inventories.put(
            id,
            new Inventories.Inventory(
                member.getDiskVersion(),
                0,
                0,
                missing.getOrDefault(id, Set.of()),
                surplus.getOrDefault(id, Set.of())));
      }
    }
    return new ReplicaView(membersById, inventories);
  }
}
