package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.protocol.TaskProtocol.Activity;
import io.deltaspan.control.protocol.TaskProtocol.Report;
import io.deltaspan.storage.PartPlacement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of a task stage's parts at one moment, derived from the latest reports of the usable
 * nodes alone. A part is <em>durable</em> if such a node wrote it and all its copies are on such
 * nodes. Otherwise it is <em>recoverable</em> if one of them can write its copy again.
 */
final class PartDurability {
  private final Map<Integer, Report> reports;
  private final int partCount;
  private final @Nullable PartPlacement[] placements;
  private final int[] writerIds;
  private final BitSet durableParts = new BitSet();
  private final BitSet existingParts = new BitSet();

  /** Fails if two nodes wrote different content for one part. */
  PartDurability(Map<Integer, Report> reports) {
    this.reports = reports;
    partCount = reports.values().stream().mapToInt(Report::partCount).max().orElse(0);
    placements = new PartPlacement[partCount];
    writerIds = new int[partCount];
    reports.forEach(
        (nodeId, report) -> {
          report.writtenParts().forEach(placement -> addPlacement(nodeId, placement));
          if (canRewrite(report)) {
            for (int part : report.heldParts()) {
              // A manifest of an earlier leader follows the parts.
              existingParts.set(part, part < partCount);
            }
          }
        });
    existingParts.or(durableParts);
  }

  private void addPlacement(int writerId, PartPlacement placement) {
    int part = placement.partIndex();
    PartPlacement other = placements[part];
    if (other != null && other.digest() != placement.digest()) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "nodes %d and %d wrote part %d with the digests %x and %x"
              .formatted(writerIds[part], writerId, part, other.digest(), placement.digest()));
    }
    if (!durableParts.get(part)) {
      placements[part] = placement;
      writerIds[part] = writerId;
      boolean isDurable = true;
      for (int replicaNodeId : placement.nodeIds()) {
        isDurable &= reports.containsKey(replicaNodeId);
      }
      durableParts.set(part, isDurable);
    }
  }

  private static boolean canRewrite(Report report) {
    return report.partCount() > 0 && report.activity() != Activity.FAILED;
  }

  boolean isDurable() {
    return partCount > 0 && durableParts.cardinality() == partCount;
  }

  /** Returns whether no task needs to run any more. */
  boolean hasAllParts() {
    return partCount > 0 && existingParts.cardinality() == partCount;
  }

  /** Returns the durable and the recoverable parts. */
  BitSet getExistingParts() {
    return existingParts;
  }

  /** Grows with every part that is computed or becomes durable. */
  int measureProgress() {
    return existingParts.cardinality() + durableParts.cardinality();
  }

  double getFraction() {
    return (double) existingParts.cardinality() / Math.max(1, partCount);
  }

  /** Returns for each recoverable part the nodes that can write it again. */
  Map<Integer, List<Integer>> listRecoverableParts() {
    Map<Integer, List<Integer>> replicaNodeIdsByPart = new HashMap<>();
    reports.forEach(
        (nodeId, report) -> {
          for (int part : canRewrite(report) ? report.heldParts() : new int[0]) {
            if (part < partCount && !durableParts.get(part)) {
              replicaNodeIdsByPart.computeIfAbsent(part, _ -> new ArrayList<>()).add(nodeId);
            }
          }
        });
    return replicaNodeIdsByPart;
  }

  /** Returns the parts of a durable stage in order. */
  List<PartPlacement> listPlacements() {
    return Arrays.stream(placements).map(Objects::requireNonNull).toList();
  }

  /** Returns the one node whose totals of a durable part count. */
  int getWriterId(int partIndex) {
    return writerIds[partIndex];
  }
}
