package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.protocol.TaskProtocol.Activity;
import io.deltaspan.control.protocol.TaskProtocol.Report;
import io.deltaspan.storage.PartPlacement;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The state of a task stage's parts at one moment, derived from the latest reports of the usable
 * nodes alone. A part is <em>durable</em> if such a node wrote it and all its copies are on such
 * nodes. Otherwise it is <em>recoverable</em> if one of them can write its copy again.
 */
final class PartDurability {
  private record Write(int writerId, PartPlacement placement) {}

  private final Map<Integer, Report> reports;
  private final int partCount;
  private final Int2ObjectMap<Write> writesByPart = new Int2ObjectOpenHashMap<>();
  private final IntSet durableParts = new IntOpenHashSet();
  private final IntSet existingParts = new IntOpenHashSet();

  /** Fails if two nodes wrote different content for one part. */
  PartDurability(Map<Integer, Report> reports) {
    this.reports = reports;
    partCount = reports.values().stream().mapToInt(Report::partCount).max().orElse(0);
    reports.forEach(
        (nodeId, report) -> {
          report.writtenParts().forEach(placement -> addPlacement(nodeId, placement));
          for (int part : listRewritableParts(report)) {
            existingParts.add(part);
          }
        });
    existingParts.addAll(durableParts);
  }

  private void addPlacement(int writerId, PartPlacement placement) {
    int part = placement.partId();
    Write other = writesByPart.get(part);
    if (other != null && other.placement.digest() != placement.digest()) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "nodes %d and %d wrote part %d with the digests %x and %x"
              .formatted(
                  other.writerId, writerId, part, other.placement.digest(), placement.digest()));
    }
    if (!durableParts.contains(part)) {
      writesByPart.put(part, new Write(writerId, placement));
      boolean isDurable = true;
      for (int replicaNodeId : placement.nodeIds()) {
        isDurable &= reports.containsKey(replicaNodeId);
      }
      if (isDurable) {
        durableParts.add(part);
      }
    }
  }

  private static int[] listRewritableParts(Report report) {
    return report.activity() == Activity.FAILED ? new int[0] : report.heldParts();
  }

  boolean isDurable() {
    return partCount > 0 && durableParts.size() == partCount;
  }

  /** Returns whether no task needs to run any more. */
  boolean hasAllParts() {
    return partCount > 0 && existingParts.size() == partCount;
  }

  /** Returns the durable and the recoverable parts. */
  int[] listExistingParts() {
    return existingParts.toIntArray();
  }

  /** Grows with every part that is computed or becomes durable. */
  int measureProgress() {
    return existingParts.size() + durableParts.size();
  }

  double getFraction() {
    return (double) existingParts.size() / Math.max(1, partCount);
  }

  /** Returns for each recoverable part the nodes that can write it again. */
  Map<Integer, List<Integer>> listRecoverableParts() {
    Map<Integer, List<Integer>> replicaNodeIdsByPart = new HashMap<>();
    reports.forEach(
        (nodeId, report) -> {
          for (int part : listRewritableParts(report)) {
            if (!durableParts.contains(part)) {
              replicaNodeIdsByPart.computeIfAbsent(part, _ -> new ArrayList<>()).add(nodeId);
            }
          }
        });
    return replicaNodeIdsByPart;
  }

  /** Returns the parts of a durable stage in order. */
  List<PartPlacement> listPlacements() {
    return writesByPart.values().stream()
        .map(Write::placement)
        .sorted(Comparator.comparingInt(PartPlacement::partId))
        .toList();
  }

  /** Returns the one node whose totals of a durable part count. */
  int getWriterId(int partId) {
    return writesByPart.get(partId).writerId;
  }
}
