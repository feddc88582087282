package io.deltaspan.faults;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.faults.Event.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Faults that wait for the moment at which the cluster is weakest, and then use its whole fault
 * tolerance. Each starts from full redundancy, and runs alone.
 */
record TimedFaults(FaultyCluster cluster, History history, SplittableRandom random) {
  /** Longer than a leader without a majority keeps answering. */
  private static final int OUTAGE_MILLIS = 5000;

  void injectFault(FaultKind kind) {
    switch (kind) {
      case LOSS_AFTER_LOST_LOG -> {
        LocalNode voter = chooseNode(ClusterStatus.Node::voter);
        history.recordMarker(Operation.FAULT, kind.name(), voter.getMachine());
        DiskFaults.deleteLog(voter);
        destroyVotersAtFullRedundancy(voter.getMachine());
      }
      case LOSS_AFTER_VOTER_CHANGE -> {
        String machine = chooseNode(ClusterStatus.Node::voter).getMachine();
        history.recordMarker(Operation.FAULT, kind.name(), machine);
        destroyMachines(List.of(machine));
        FaultyCluster.awaitValue(
            "the loss of " + machine + " in the status",
            () -> cluster.findStatus().filter(status -> isDown(status, machine)));
        destroyVotersAtFullRedundancy(machine);
      }
      case LOSS_DURING_MOVE -> {
        LocalNode source = chooseNode(_ -> true);
        history.recordMarker(Operation.FAULT, kind.name(), source.getMachine());
        cluster.replaceNode(source, () -> interruptMove(source));
      }
      case RESTART_AFTER_LOSSES -> restartAfterLosses();
      default -> throw new IllegalArgumentException(kind + " is not a timed fault");
    }
  }

  private LocalNode chooseNode(Predicate<ClusterStatus.Node> filter) {
    List<LocalNode> nodes = cluster.selectNodes(filter);
    return nodes.get(random.nextInt(nodes.size()));
  }

  private static boolean isDown(ClusterStatus status, String machine) {
    return status.nodes().stream()
        .noneMatch(node -> node.machine().equals(machine) && !node.state().matches("down|drained"));
  }

  /** The cluster must elect a leader before any of the lost machines returns. */
  private void destroyVotersAtFullRedundancy(String impairedMachine) {
    List<String> machines =
        new ArrayList<>(
            FaultyCluster.awaitValue("'redundancy full'", cluster::findVotersAtFullRedundancy));
    machines.remove(impairedMachine);
    Collections.shuffle(machines, random);
    destroyMachines(machines.subList(0, 2));
    history.recordMarker(Operation.FAULT_DETAIL, "destroyed", machines.subList(0, 2).toString());
    Threads.sleepMillis(OUTAGE_MILLIS);
    FaultyCluster.awaitValue(
        "a leader after the loss of " + machines.subList(0, 2), cluster::findStatus);
    cluster.listNodes().forEach(cluster::startNode);
  }

  /** The one fault that needs an operator: a third voter restarts beside two lost ones. */
  private void restartAfterLosses() {
    List<String> machines =
        new ArrayList<>(
            FaultyCluster.awaitValue("'redundancy full'", cluster::findVotersAtFullRedundancy));
    Collections.shuffle(machines, random);
    history.recordMarker(
        Operation.FAULT, FaultKind.RESTART_AFTER_LOSSES.name(), machines.subList(0, 3).toString());
    destroyMachines(machines.subList(0, 2));
    cluster.restartNodes(cluster.listNodes(machines.get(2)), _ -> {}, () -> {});
    cluster.acceptAbsentVoters();
    FaultyCluster.awaitValue("a leader after the confirmation", cluster::findStatus);
    cluster.listNodes().forEach(cluster::startNode);
  }

  private void destroyMachines(List<String> machines) {
    List<LocalNode> nodes =
        machines.stream().flatMap(machine -> cluster.listNodes(machine).stream()).toList();
    nodes.parallelStream().forEach(LocalNode::kill);
    nodes.forEach(DiskFaults::wipeDisk);
  }

  /**
   * Impairs two of: the old replica node, the new replica node, the leader, and any other machine.
   */
  private void interruptMove(LocalNode source) {
    LocalNode target = cluster.getSpareNode();
    List<LocalNode> candidates = new ArrayList<>(List.of(source, target, chooseNode(_ -> true)));
    candidates.addAll(cluster.selectNodes(ClusterStatus.Node::leader));
    Collections.shuffle(candidates, random);
    List<Runnable> faults = new ArrayList<>();
    for (String machine :
        candidates.stream().map(LocalNode::getMachine).distinct().limit(2).toList()) {
      List<LocalNode> nodes = new ArrayList<>(cluster.listNodes(machine));
      if (target.getMachine().equals(machine)) {
        nodes.add(target);
      }
      FaultKind kind =
          List.of(FaultKind.RESTART_EMPTY_DISK, FaultKind.RESTART, FaultKind.PAUSE)
              .get(Math.max(0, random.nextInt(4) - 1));
      int durationMillis = random.nextInt(2 * OUTAGE_MILLIS);
      faults.add(() -> impairNodes(nodes, kind, durationMillis));
    }
    FaultyCluster.awaitValue(
        "the first copy on node-" + target.getIndex(),
        () -> Optional.of(target).filter(DiskFaults::hasBlobs));
    Threads.sleepMillis(random.nextInt(300));
    history.recordMarker(Operation.FAULT_DETAIL, "source", cluster.awaitJoin(source).state());
    Threads.runInParallel(faults);
  }

  private void impairNodes(List<LocalNode> nodes, FaultKind kind, int durationMillis) {
    history.recordMarker(Operation.FAULT_DETAIL, kind.name(), nodes.getFirst().getMachine());
    Runnable sustainFault = () -> Threads.sleepMillis(durationMillis);
    if (kind == FaultKind.PAUSE) {
      FaultyCluster.pauseNodes(nodes, sustainFault);
    } else {
      cluster.restartNodes(
          nodes, kind == FaultKind.RESTART ? _ -> {} : DiskFaults::wipeDisk, sustainFault);
    }
  }
}
