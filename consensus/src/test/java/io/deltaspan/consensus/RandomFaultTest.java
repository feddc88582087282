package io.deltaspan.consensus;

import static io.deltaspan.consensus.RaftCluster.getAddress;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded faults under load on real Ratis servers. The seed fixes the faults, not the thread
 * schedule. {@code -Dfault.firstSeed} and {@code -Dfault.seedCount} select other seeds.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Any request may fail; acknowledgements are recorded.
final class RandomFaultTest {
  private static final int CLUSTER_SIZE = 7;
  private static final int ROUND_COUNT = 4;

  private final List<List<Path>> backups = new ArrayList<>();
  private final Set<Integer> stoppedNodes = new TreeSet<>();
  private RaftCluster cluster;
  private Random random;
  private int[] voters = {0, 1, 2, 3, 4};
  private volatile boolean paused;
  private volatile boolean finished;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("fault.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("fault.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noAcknowledgedCommandIsLost(long seed, @TempDir Path root) throws Exception {
    random = new Random(new SplittableRandom(seed).nextLong());
    cluster = new RaftCluster(root);
    try (RaftCluster _ = cluster) {
      cluster.setSeeds(IntStream.range(0, CLUSTER_SIZE).toArray());
      cluster.formCluster(CLUSTER_SIZE);
      Thread client = Thread.ofPlatform().start(this::submitCommands);
      try {
        runRounds();
      } finally {
        finished = true;
        client.join();
      }
      cluster.awaitEqualStates(voters);
      cluster.assertNoCommandLost();
      assertThat(cluster.leaderTerms).doesNotHaveDuplicates();
      System.out.printf("seed %d: %d acknowledged%n", seed, cluster.getAcknowledgedCount());
    }
  }

  private void runRounds() throws IOException {
    IntStream.range(0, CLUSTER_SIZE).forEach(_ -> backups.add(new ArrayList<>()));
    for (int round = 0; round < ROUND_COUNT; round++) {
      paused = true;
      for (int index = 0; index < CLUSTER_SIZE; index++) {
        backups.get(index).add(cluster.backUpDisk(index));
      }
      paused = false;
      if (random.nextBoolean()) {
        damageDisks();
      }
      // Intact disks tolerate any number of crashes and cuts, at any moment of a rejoin.
      for (int count = random.nextInt(8); count > 0; count--) {
        injectFault();
        sleepRandomly();
      }
      cluster.network.healLinks();
      stoppedNodes.forEach(cluster::startNodes);
      stoppedNodes.clear();
      cluster.changeVoters(voters);
      cluster.commitCommands(2);
      cluster.assertNoCommandLost();
    }
  }

  /** Lets two voters lag, kills two to five, and rolls back or wipes two of the current ones. */
  private void damageDisks() throws IOException {
    int[] order = shuffleNodes(voters);
    cluster.isolateNodes(order[3], order[4]);
    cluster.commitCommands(5);
    int[] killed = Arrays.copyOf(order, 2 + random.nextInt(4));
    cluster.killNodes(killed);
    cluster.network.healLinks();
    for (int index : Arrays.copyOf(order, 2)) {
      if (random.nextInt(3) == 0) {
        cluster.wipeDisk(index);
      } else {
        cluster.restoreDisk(
            index, backups.get(index).get(random.nextInt(backups.get(index).size())));
      }
    }
    for (int index : Arrays.stream(killed).boxed().toList().reversed()) {
      cluster.startNodes(index);
      cluster.surveyNode(index);
    }
    cluster.awaitVoters(voters);
  }

  private void injectFault() {
    int[] order = shuffleNodes(IntStream.range(0, CLUSTER_SIZE).toArray());
    int[] subset = Arrays.copyOf(order, 1 + random.nextInt(CLUSTER_SIZE));
    switch (random.nextInt(7)) {
      case 0 -> killNodes(subset);
      case 1 -> killNodes(cluster.leadingNodes.stream().mapToInt(Integer::intValue).toArray());
      case 2 -> cluster.isolateNodes(order[0], order[1], order[2]);
      case 3 -> {
        cluster.network.healLinks();
        Arrays.stream(subset)
            .forEach(index -> cluster.network.cutLink(getAddress(index), getAddress(order[0])));
      }
      case 4 -> {
        voters = Arrays.copyOf(order, 5);
        listLeaders()
            .forEach(leader -> leader.log().changeVoters(RaftCluster.getAddresses(voters)));
      }
      default -> {
        killNodes(subset);
        stoppedNodes.forEach(cluster::startNodes);
        stoppedNodes.clear();
      }
    }
  }

  private void killNodes(int... indexes) {
    cluster.killNodes(indexes);
    Arrays.stream(indexes).forEach(stoppedNodes::add);
  }

  /** Submits to every node that considers itself the leader, including a deposed one. */
  private void submitCommands() {
    while (!finished) {
      if (!paused) {
        listLeaders().forEach(leader -> cluster.submitCommand(leader, 256));
      }
      LockSupport.parkNanos(3_000_000);
    }
  }

  private Stream<RaftCluster.Node> listLeaders() {
    return cluster.leadingNodes.stream().map(cluster::getNode).filter(Objects::nonNull);
  }

  /** Sleeps 1 ms to 2 s, uniformly on a log scale, to hit both short and long phases. */
  private void sleepRandomly() {
    LockSupport.parkNanos((long) (1e6 * Math.pow(2000, random.nextDouble())));
  }

  private int[] shuffleNodes(int[] indexes) {
    List<Integer> order = new ArrayList<>(Arrays.stream(indexes).boxed().toList());
    Collections.shuffle(order, random);
    return order.stream().mapToInt(Integer::intValue).toArray();
  }
}
