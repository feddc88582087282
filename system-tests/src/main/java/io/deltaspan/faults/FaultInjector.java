package io.deltaspan.faults;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.faults.Event.Operation;
import io.deltaspan.faults.FaultyCluster.LinkRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Injects faults in rounds. A round impairs at most two machines, each with a sequence of faults,
 * and ends when the cluster has restored its copies and voters. Kinds are drawn without
 * replacement, so that a run covers them evenly.
 */
final class FaultInjector {
  private static final int FAULTS_PER_MACHINE = 3;

  private final FaultyCluster cluster;
  private final History history;
  private final List<FaultKind> enabledKinds;
  private final SplittableRandom random;
  private final DiskFaults disks = new DiskFaults();
  private final List<FaultKind> undrawnKinds = new ArrayList<>();

  FaultInjector(
      FaultyCluster cluster,
      History history,
      List<FaultKind> enabledKinds,
      SplittableRandom random) {
    this.enabledKinds = enabledKinds;
    this.cluster = cluster;
    this.history = history;
    this.random = random;
  }

  /** Runs one round; returns whether the cluster recovered. */
  boolean runRound(Runnable growCatalog) {
    List<String> machines = chooseMachines();
    for (String machine : machines) {
      for (LocalNode node : cluster.listNodes(machine)) {
        if (random.nextBoolean() || !DiskFaults.hasBackup(node)) {
          DiskFaults.createBackup(node);
        }
      }
    }
    List<FaultKind> kinds = Stream.generate(this::drawKind).limit(2 * FAULTS_PER_MACHINE).toList();
    List<FaultKind> machineKinds =
        kinds.stream()
            .filter(
                kind ->
                    !kind.affectsWholeCluster()
                        && !kind.isTimed()
                        && kind != FaultKind.ADD_AND_DRAIN)
            .toList();
    List<Runnable> sequences = new ArrayList<>();
    for (int index = 0; index < machines.size(); index++) {
      String machine = machines.get(index);
      List<FaultKind> sequence =
          machineKinds.subList(
              index * machineKinds.size() / 2, (index + 1) * machineKinds.size() / 2);
      boolean drain = index == 0 && kinds.contains(FaultKind.ADD_AND_DRAIN);
      SplittableRandom sequenceRandom = random.split();
      sequences.add(
          () -> {
            sequence.forEach(kind -> injectFault(kind, machine, sequenceRandom));
            if (drain) {
              injectFault(FaultKind.ADD_AND_DRAIN, machine, sequenceRandom);
            }
          });
    }
    Runnable growth =
        () -> {
          history.recordMarker(
              Operation.FAULT_DETAIL, FaultKind.CATALOG_GROWTH.name(), "starts its jobs");
          growCatalog.run();
        };
    sequences.addAll(
        Collections.nCopies(Collections.frequency(kinds, FaultKind.CATALOG_GROWTH), growth));
    Threads.runInParallel(sequences);
    kinds.stream()
        .filter(FaultKind::affectsWholeCluster)
        .forEach(kind -> restartCluster(kind, machines));
    for (FaultKind kind : kinds.stream().filter(FaultKind::isTimed).toList()) {
      if (!awaitRecovery()) {
        return false;
      }
      new TimedFaults(cluster, history, random.split()).injectFault(kind);
    }
    return awaitRecovery();
  }

  /** Returns two machines; in half of the rounds the leader's is one of them. */
  private List<String> chooseMachines() {
    List<String> machines = new ArrayList<>(listMachines(entry -> true));
    Collections.shuffle(machines, random);
    if (random.nextBoolean()) {
      machines.addAll(random.nextInt(2), listMachines(ClusterStatus.Node::leader));
    }
    return machines.stream().distinct().limit(2).toList();
  }

  private List<String> listMachines(Predicate<ClusterStatus.Node> filter) {
    return cluster.selectNodes(filter).stream().map(LocalNode::getMachine).distinct().toList();
  }

  private FaultKind drawKind() {
    if (undrawnKinds.isEmpty()) {
      undrawnKinds.addAll(enabledKinds);
    }
    return undrawnKinds.remove(random.nextInt(undrawnKinds.size()));
  }

  private void injectFault(FaultKind kind, String machine, SplittableRandom faultRandom) {
    Threads.sleepMillis(faultRandom.nextInt(2000));
    List<LocalNode> nodes = cluster.listNodes(machine);
    List<LocalNode> others =
        cluster.listNodes().stream().filter(node -> !nodes.contains(node)).toList();
    // Below the probe timeout, above it, or above the delay after which copies are replaced.
    int[] durationBounds = {1000, 1000, 3000, 3000, 7000, 7000, 16_000};
    int boundMillis = durationBounds[faultRandom.nextInt(durationBounds.length)];
    int durationMillis = faultRandom.nextInt(boundMillis * 2 / 3, boundMillis);
    Runnable sustainFault = () -> Threads.sleepMillis(durationMillis);
    history.recordMarker(Operation.FAULT, kind.name(), machine + " for " + durationMillis + " ms");
    switch (kind) {
      case RESTART -> cluster.restartNodes(nodes, node -> {}, sustainFault);
      case RESTART_OLD_DISK -> cluster.restartNodes(nodes, DiskFaults::restoreBackup, sustainFault);
      case RESTART_EMPTY_DISK -> cluster.restartNodes(nodes, DiskFaults::wipeDisk, sustainFault);
      case RESTART_CORRUPTED_DISK ->
          cluster.restartNodes(nodes, node -> disks.corruptDisk(node, faultRandom), sustainFault);
      case DAMAGED_BLOBS, DELETED_BLOBS ->
          nodes.forEach(
              node -> disks.damageBlobs(node, kind == FaultKind.DELETED_BLOBS, faultRandom));
      case UNWRITABLE_BLOBS -> {
        cluster.awaitJoin(nodes.getFirst());
        DiskFaults.runWithUnwritableBlobs(nodes.getFirst(), sustainFault);
      }
      case FULL_DISK -> {
        cluster.awaitJoin(nodes.getFirst());
        DiskFaults.runWithFullDisk(nodes.getFirst(), sustainFault);
      }
      case LOST_LOG -> nodes.forEach(DiskFaults::deleteLog);
      case PAUSE -> FaultyCluster.pauseNodes(nodes, sustainFault);
      case SLOW_LINKS ->
          cluster.impairLinks(
              FaultyCluster.createRules(nodes, others, 50 + faultRandom.nextInt(900)),
              sustainFault);
      case ONE_WAY_CUT ->
          cluster.impairLinks(
              faultRandom.nextBoolean()
                  ? FaultyCluster.createRules(nodes, others, 0)
                  : FaultyCluster.createRules(others, nodes, 0),
              sustainFault);
      case PAIR_CUT ->
          cutLinks(
              nodes.subList(0, 1),
              List.of(others.get(faultRandom.nextInt(others.size()))),
              sustainFault);
      case ISOLATION -> cutLinks(nodes, others, sustainFault);
      case PARTIAL_ISOLATION -> {
        List<LocalNode> reached =
            cluster.selectNodes(ClusterStatus.Node::voter).stream()
                .filter(others::contains)
                .limit(2)
                .toList();
        cutLinks(
            nodes, others.stream().filter(node -> !reached.contains(node)).toList(), sustainFault);
      }
      case SLOW_DISK -> cluster.delayDisks(nodes, 300 + faultRandom.nextInt(900), sustainFault);
      case HUNG_DISK -> cluster.delayDisks(nodes, Long.MAX_VALUE, sustainFault);
      case LIMITED_BANDWIDTH ->
          limitLinks(nodes, "bytesPerSecond=" + (500_000 << faultRandom.nextInt(5)), sustainFault);
      case PACKET_LOSS ->
          limitLinks(nodes, "lossPercent=" + faultRandom.nextInt(5, 21), sustainFault);
      case DROPPED_CONNECTIONS -> cluster.dropConnections();
      case ADD_AND_DRAIN -> cluster.replaceNode(nodes.getFirst(), () -> {});
      default -> throw new IllegalArgumentException(kind + " is not a fault of one machine");
    }
  }

  /** Only the round's two machines get old disks, since their damage may be unrepaired. */
  private void restartCluster(FaultKind kind, List<String> machines) {
    Threads.sleepMillis(random.nextInt(3000));
    history.recordMarker(Operation.FAULT, kind.name(), machines.toString());
    cluster.killAllNodes();
    if (kind == FaultKind.CLUSTER_RESTART_OLD_DISKS) {
      machines.stream()
          .flatMap(machine -> cluster.listNodes(machine).stream())
          .filter(DiskFaults::hasBackup)
          .forEach(DiskFaults::restoreBackup);
    }
    cluster.listNodes().forEach(cluster::startNode);
    FaultyCluster.awaitValue("a leader after the restart of all nodes", cluster::findStatus);
  }

  private void cutLinks(
      List<LocalNode> firstSide, List<LocalNode> secondSide, Runnable sustainFault) {
    cluster.impairLinks(FaultyCluster.createCut(firstSide, secondSide), sustainFault);
  }

  private void limitLinks(List<LocalNode> nodes, String line, Runnable sustainFault) {
    cluster.impairLinks(
        nodes.stream().map(node -> new LinkRule(node, line)).toList(), sustainFault);
  }

  /** Waits for five voters and three copies of everything; returns whether they were restored. */
  boolean awaitRecovery() {
    return history
        .recordCall(
            "harness",
            Operation.RECOVERY,
            "",
            "",
            () -> {
              long deadlineNanos = System.nanoTime() + FaultyCluster.RECOVERY_TIMEOUT.toNanos();
              while (true) {
                Optional<String> deficit =
                    disks.findUnrepairedBlob(cluster.listNodes()).or(cluster::findDeficit);
                if (deficit.isEmpty()) {
                  return "";
                }
                if (System.nanoTime() > deadlineNanos) {
                  throw new TimeoutException(
                      deficit.get() + " after " + FaultyCluster.RECOVERY_TIMEOUT);
                }
                Threads.sleepMillis(300);
              }
            })
        .hasSucceeded();
  }

  /** Destroys all machines but {@code survivorCount} of those with a voter. */
  void destroyMachines(int survivorCount, List<String> voterMachines) {
    List<String> survivors = voterMachines.subList(0, survivorCount);
    history.recordMarker(Operation.EXCESS_LOSS, "", "all machines but " + survivors);
    List<LocalNode> nodes =
        cluster.listNodes().stream()
            .filter(node -> !survivors.contains(node.getMachine()))
            .toList();
    nodes.forEach(LocalNode::kill);
    nodes.forEach(DiskFaults::wipeDisk);
  }

  List<String> listVoterMachines() {
    return listMachines(ClusterStatus.Node::voter);
  }
}
