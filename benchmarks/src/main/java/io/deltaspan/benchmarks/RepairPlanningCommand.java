package io.deltaspan.benchmarks;

import io.deltaspan.cli.TextTable;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Command.GroupMove;
import io.deltaspan.control.catalog.Command.MoveGroups;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.control.placement.Inventory;
import io.deltaspan.control.placement.Move;
import io.deltaspan.control.placement.MovePlanner;
import io.deltaspan.control.placement.MoveQueue;
import io.deltaspan.control.placement.NodeStatus;
import io.deltaspan.control.placement.ReplicaCounter;
import io.deltaspan.control.placement.ReplicaView;
import io.deltaspan.control.placement.Transfer;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.storage.StoredParts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times the leader's share of a repair on a synthetic catalog: inventories, status requests,
 * planning, listing the copies and applying the moves. Copies take no time here.
 */
@Command(
    name = "repair-planning",
    description = "Time the status and the planning of repairs on a synthetic catalog.",
    sortOptions = false,
    showDefaultValues = true,
    footer = {"%nExample:", "  bin/benchmark repair-planning --nodes 400 --jobs 1200"})
final class RepairPlanningCommand extends ReportCommand {
  private static final int STATUS_REPEATS = 5;

  @Option(
      names = "--nodes",
      converter = RunOptions.PositiveCountConverter.class,
      description = "Nodes, each on its own machine.")
  int nodeCount = 400;

  @Option(
      names = "--snapshots",
      converter = RunOptions.PositiveCountConverter.class,
      description = "Kept snapshots.")
  int snapshotCount = 30;

  @Option(
      names = "--jobs",
      converter = RunOptions.PositiveCountConverter.class,
      description = "Kept jobs, divided among the snapshots.")
  int jobCount = 1200;

  @Option(
      names = "--parts",
      converter = RunOptions.PositiveCountConverter.class,
      description = "Parts of each snapshot and result.")
  int partCount = 10_000;

  @Option(names = "--seed", description = "Selects the lost machines.")
  long seed = 1;

  private final Set<Integer> lostIds = new HashSet<>();

  @Override
  public Integer call() {
    requireUsage(
        nodeCount >= 3 + SyntheticCatalog.REPLICA_COUNT,
        "--nodes must be at least 6, but is " + nodeCount);
    long emptyHeapBytes = measureHeap();
    SyntheticCatalog catalog = new SyntheticCatalog(nodeCount);
    for (int index = 0; index < snapshotCount; index++) {
      int resultCount = (jobCount + index) / snapshotCount;
      catalog.addSnapshot("snapshot-" + index, partCount, resultCount, seed + index);
    }
    long heapBytes = measureHeap() - emptyHeapBytes;
    TextTable table = new TextTable();
    table.addRow(
        "lost",
        "parts affected",
        "moves",
        "copies",
        "log entries",
        "inventories s",
        "status s",
        "planning s");
    SplittableRandom random = new SplittableRandom(seed);
    for (int lostCount = 1; lostCount <= 2; lostCount++) {
      // The machines share a group, which then has a single copy.
      int[][] replicaNodeIds =
          catalog.getPlacements().tables().firstEntry().getValue().getGroups().replicaNodeIds();
      Arrays.stream(replicaNodeIds[random.nextInt(replicaNodeIds.length)])
          .limit(lostCount)
          .forEach(lostIds::add);
      table.addRow(timeRepair(catalog, lostCount));
    }
    printOutput(
        "%d nodes, %d snapshots and %d jobs of %d parts; the catalog takes %.1f MiB%n%n%s%n%n"
            + "every lost copy was planned once, the last copies first%n",
        nodeCount, snapshotCount, jobCount, partCount, heapBytes / 0x1p20, table);
    return CommandLine.ExitCode.OK;
  }

  private Object[] timeRepair(SyntheticCatalog catalog, int lostCount) {
    long startNanos = System.nanoTime();
    ReplicaView view = collectInventories(catalog);
    String inventoryTime = formatSecondsSince(startNanos);

    long maxStatusNanos = 0;
    long affectedCount = 0;
    for (int index = 0; index < STATUS_REPEATS; index++) {
      startNanos = System.nanoTime();
      affectedCount = countUnderReplicated(catalog, view);
      maxStatusNanos = Math.max(maxStatusNanos, System.nanoTime() - startNanos);
    }
    long expectedCopyCount = countLostCopies(catalog.getPlacements());

    startNanos = System.nanoTime();
    MovePlanner planner = new MovePlanner(List.of());
    List<Move> moves = planner.planMoves(catalog.getPlacements(), view, Set.of(), Set.of());
    long copyCount = 0;
    int entryCount = 0;
    for (MoveQueue queue = new MoveQueue(moves); !queue.isEmpty(); entryCount++) {
      List<GroupMove> results = new ArrayList<>();
      for (Move move : queue.takeMoves(List.of())) {
        Transfer transfer = new Transfer(move, catalog.getPlacements(), view);
        copyCount += transfer.streamCopies().filter(copy -> copy.sourceIds().length > 0).count();
        results.add(transfer.findResult().orElseThrow());
      }
      catalog.applyCommand(new MoveGroups(results));
    }
    List<Move> remaining = planner.planMoves(catalog.getPlacements(), view, Set.of(), Set.of());
    String planningTime = formatSecondsSince(startNanos);

    if (copyCount != expectedCopyCount
        || moves.getFirst().copyCount() != SyntheticCatalog.REPLICA_COUNT - lostCount
        || !remaining.isEmpty()
        || countUnderReplicated(catalog, view) > 0) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "the repair is wrong: it made %d of %d copies, began at a group with %d, and left %d moves"
              .formatted(
                  copyCount, expectedCopyCount, moves.getFirst().copyCount(), remaining.size()));
    }
    return new Object[] {
      lostCount,
      affectedCount,
      moves.size(),
      copyCount,
      entryCount,
      inventoryTime,
      Measurements.formatValue(maxStatusNanos / 1e9),
      planningTime
    };
  }

  /** Compares the listing of every live node with the catalog, as a new leader does. */
  private ReplicaView collectInventories(SyntheticCatalog catalog) {
    Placements placements = catalog.getPlacements();
    List<NodeStatus> nodes = new ArrayList<>();
    for (StorageNode node : catalog.getNodes()) {
      boolean live = !lostIds.contains(node.id());
      Inventory inventory =
          live
              ? Inventory.compareListing(placements, node.id(), listCopies(placements, node.id()))
              : null;
      nodes.add(
          new NodeStatus(
              node, live, true, !live, false, 0, SyntheticCatalog.DISK_BYTES, 0, inventory));
    }
    return new ReplicaView(nodes, SyntheticCatalog.REPLICA_COUNT);
  }

  private Iterator<StoredParts> listCopies(Placements placements, int nodeId) {
    return placements.artifacts().stream()
        .map(
            each ->
                new StoredParts(each.id(), placements.getTable(each.tableId()).listParts(nodeId)))
        .iterator();
  }

  /** Visits every part of every artifact, unlike the code under test. */
  private long countLostCopies(Placements placements) {
    long count = 0;
    for (ArtifactEntry artifact : placements.artifacts()) {
      PlacementTable table = placements.getGroups(artifact.tableId());
      for (int part = 0; part < artifact.blobCount(); part++) {
        for (int nodeId : artifact.findReplicaNodeIds(table, part)) {
          count += lostIds.contains(nodeId) ? 1 : 0;
        }
      }
    }
    return count;
  }

  private static long countUnderReplicated(SyntheticCatalog catalog, ReplicaView view) {
    return ReplicaCounter.countParts(catalog.getPlacements(), view).underReplicatedCount();
  }

  private static String formatSecondsSince(long startNanos) {
    return Measurements.formatValue((System.nanoTime() - startNanos) / 1e9);
  }

  private static long measureHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
