package io.deltaspan.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairCapacityTest {
  private static final int SEED_COUNT = 300;

  private record Node(int machine, int zone, String fileSystem) {}

  private record Group(int sizeBytes, List<Node> replicaNodes) {}

  /** Random disks, and groups that are placed and repaired one copy at a time. */
  private static final class Simulation {
    final Random random;
    final int replicaCount;
    final int machineCount;
    final int maxGroupBytes;
    final List<Node> nodes = new ArrayList<>();
    final Map<String, Long> freeBytes = new HashMap<>();
    final Map<Node, Long> storedBytes = new HashMap<>();
    final List<Group> groups = new ArrayList<>();

    Simulation(int seed) {
      random = new Random(seed);
      replicaCount = random.nextInt(4) == 0 ? 2 : 3;
      machineCount = random.nextInt(replicaCount, 10);
      maxGroupBytes = random.nextInt(20, 300);
      int zoneCount = random.nextInt(1, 5);
      boolean sharesHost = random.nextInt(5) == 0;
      int spreadBytes = random.nextBoolean() ? 1 : 4000;
      for (int machine = 0; machine < machineCount; machine++) {
        for (int disk = random.nextInt(4) == 0 ? 2 : 1; disk > 0; disk--) {
          String fileSystem = sharesHost ? "host" : machine + "/" + disk;
          freeBytes.put(fileSystem, (sharesHost ? 8000L : 1000) + random.nextInt(spreadBytes));
          nodes.add(new Node(machine, machine % zoneCount, fileSystem));
        }
      }
    }

    long computeCapacity() {
      List<RepairCapacity.Disk> disks =
          nodes.stream()
              .distinct()
              .map(
                  node ->
                      new RepairCapacity.Disk(
                          "machine" + node.machine,
                          node.fileSystem,
                          storedBytes.getOrDefault(node, 0L),
                          freeBytes.get(node.fileSystem)))
              .toList();
      return RepairCapacity.computeBytes(disks, replicaCount, replicaCount - 1, maxGroupBytes);
    }

    /** Adds batches of groups while they stay within {@code factor} times the capacity. */
    void fillDisks(double factor) {
      long dataBytes = 0;
      for (int batch = 0; batch < 20; batch++) {
        double limitBytes = factor * computeCapacity();
        for (int count = random.nextInt(1, 30); count > 0; count--) {
          Group group = new Group(random.nextInt(1, maxGroupBytes + 1), new ArrayList<>());
          if (dataBytes + group.sizeBytes <= limitBytes) {
            dataBytes += group.sizeBytes;
            groups.add(group);
            addCopies(group, nodes, freeBytes, (_, _) -> 0);
            group.replicaNodes.forEach(
                node -> storedBytes.merge(node, (long) group.sizeBytes, Long::sum));
          }
        }
      }
    }

    /** Returns whether the group has all its copies. It prefers an unused zone. */
    boolean addCopies(
        Group group, List<Node> targets, Map<String, Long> free, Comparator<Node> preference) {
      while (group.replicaNodes.size() < replicaCount) {
        Collections.shuffle(targets, random);
        Comparator<Node> byZone =
            Comparator.comparing(
                node ->
                    group.replicaNodes.stream()
                        .anyMatch(replicaNode -> replicaNode.zone == node.zone));
        Optional<Node> target =
            targets.stream()
                .filter(node -> free.get(node.fileSystem) >= group.sizeBytes)
                .filter(
                    node -> group.replicaNodes.stream().noneMatch(h -> h.machine == node.machine))
                .min(byZone.thenComparing(preference));
        if (target.isEmpty()) {
          return false;
        }
        free.merge(target.get().fileSystem, (long) -group.sizeBytes, Long::sum);
        group.replicaNodes.add(target.get());
      }
      return true;
    }

    /** Tries every set of lost machines. Their files stay, also on a shared file system. */
    boolean repairsEveryLoss() {
      int lossCount = Math.min(replicaCount - 1, machineCount - replicaCount);
      return IntStream.range(0, 1 << machineCount)
          .filter(lostMask -> Integer.bitCount(lostMask) <= lossCount)
          .allMatch(lostMask -> repairsLoss(lostMask, 1) && repairsLoss(lostMask, -1));
    }

    /** {@code sign} is 1 to fill the fullest disk first, and -1 to fill the emptiest. */
    private boolean repairsLoss(int lostMask, int sign) {
      List<Node> survivors = new ArrayList<>(nodes);
      survivors.removeIf(node -> (lostMask >> node.machine & 1) != 0);
      Map<String, Long> free = new HashMap<>(freeBytes);
      Collections.shuffle(groups, random);
      return groups.stream()
          .allMatch(
              group -> {
                List<Node> replicaNodes = new ArrayList<>(group.replicaNodes);
                replicaNodes.retainAll(survivors);
                return addCopies(
                    new Group(group.sizeBytes, replicaNodes),
                    survivors,
                    free,
                    Comparator.comparingLong(node -> sign * free.get(node.fileSystem)));
              });
    }
  }

  private static int[] listFailingSeeds(double factor) {
    return IntStream.range(0, SEED_COUNT)
        .filter(
            seed -> {
              Simulation simulation = new Simulation(seed);
              simulation.fillDisks(factor);
              return !simulation.repairsEveryLoss();
            })
        .toArray();
  }

  @Test
  void restoresEveryCopyOfDataWithinTheCapacity() {
    assertThat(listFailingSeeds(1)).isEmpty();
  }

  @Test
  void failsToRestoreATenthMoreInManyClusters() {
    assertThat(listFailingSeeds(1.1)).hasSizeGreaterThan(SEED_COUNT / 10);
  }

  /**
   * The shares of docs/deployment.md: evenly filled to them, the disks hold exactly their capacity.
   */
  @ParameterizedTest
  @CsvSource({"3, 3, 3", "4, 3, 4", "5, 3, 5", "6, 1, 2", "7, 3, 5", "10, 3, 4", "40, 18, 19"})
  void usesTheDocumentedShareOfEqualDisks(int machineCount, int numerator, int denominator) {
    long sizeBytes = 3000L * denominator;
    long storedBytes = 3000L * numerator;
    List<RepairCapacity.Disk> disks =
        IntStream.range(0, machineCount)
            .mapToObj(
                id ->
                    new RepairCapacity.Disk(
                        "m" + id, "f" + id, storedBytes, sizeBytes - storedBytes))
            .toList();
    assertThat(RepairCapacity.computeBytes(disks, 3, 2, 0))
        .isEqualTo(machineCount * storedBytes / 3);
  }

  @Test
  void addsUpAllDisksWithoutFaultTolerance() {
    List<RepairCapacity.Disk> disks =
        List.of(
            new RepairCapacity.Disk("a", "shared", 10, 100),
            new RepairCapacity.Disk("a", "shared", 20, 100),
            new RepairCapacity.Disk("b", "own", 0, 7));
    assertThat(RepairCapacity.computeBytes(disks, 1, 0, 0)).isEqualTo(137);
    assertThat(RepairCapacity.computeBytes(disks, 3, 2, 0)).as("too few machines").isZero();
  }
}
