package io.deltaspan.control.catalog;

import io.deltaspan.storage.BlobSpace;
import io.deltaspan.storage.PartOrigins;
import io.deltaspan.storage.PlacementTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where all committed blobs belong, at one position of the log. Immutable.
 *
 * @param sequence the {@link ArtifactEntry#sequence} of the latest commit
 * @param artifacts those with blobs, by ascending id
 * @param tables by ascending id
 */
public record Placements(
    long sequence, List<ArtifactEntry> artifacts, SortedMap<Long, Table> tables) {
  /** A placement table and its artifacts, by ascending id. */
  public static final class Table {
    private final PlacementTable groups;
    private final List<ArtifactEntry> artifacts;
    private @Nullable Map<Integer, int[]> partsByNode;

    Table(PlacementTable groups, List<ArtifactEntry> artifacts) {
      this.groups = groups;
      this.artifacts = artifacts;
    }

    public PlacementTable getGroups() {
      return groups;
    }

    public List<ArtifactEntry> getArtifacts() {
      return artifacts;
    }

    /** Returns the parts of the groups that the node holds, in ascending order. */
    public synchronized int[] listParts(int nodeId) {
      if (partsByNode == null) {
        partsByNode = groups.listPartsByNode();
      }
      return partsByNode.getOrDefault(nodeId, new int[0]);
    }

    /** Returns the size of one copy of each group, if an artifact's parts are equally large. */
    public long[] estimateGroupBytes() {
      return sumByGroup(
          artifact -> Math.ceilDiv(artifact.sizeBytes(), artifact.countStoredBlobs()));
    }

    /** Returns for each group the sum, over all its blobs, of {@code valuePerBlob}. */
    public long[] sumByGroup(ToLongFunction<ArtifactEntry> valuePerBlob) {
      long[] sumsByBlobCount = new long[groups.countParts() + 1];
      for (ArtifactEntry artifact : artifacts) {
        long value = valuePerBlob.applyAsLong(artifact);
        PartOrigins origins = artifact.origins();
        if (origins == null) {
          sumsByBlobCount[Math.min(artifact.blobCount(), groups.countParts())] += value;
          continue;
        }
        for (int run = 0; run < origins.partEnds().length; run++) {
          if (origins.artifactIds()[run] == artifact.id()) {
            sumsByBlobCount[origins.partEnds()[run]] += value;
            sumsByBlobCount[run == 0 ? 0 : origins.partEnds()[run - 1]] -= value;
          }
        }
      }
      long[] sums = new long[groups.countGroups()];
      long partSum = 0;
      for (int group = sums.length - 1; group >= 0; group--) {
        for (int end = groups.partEnds()[group]; end > groups.findFirstPart(group); end--) {
          partSum += sumsByBlobCount[end];
          sums[group] += partSum;
        }
      }
      return sums;
    }

    /** Returns the replica nodes of each group and of each exception. */
    public Stream<int[]> streamReplicaNodeIds() {
      return Stream.concat(
          Arrays.stream(groups.replicaNodeIds()),
          artifacts.stream().flatMap(artifact -> artifact.exceptions().values().stream()));
    }
  }

  public PlacementTable getGroups(long tableId) {
    return getTable(tableId).getGroups();
  }

  public Table getTable(long tableId) {
    return Objects.requireNonNull(tables.get(tableId));
  }

  /** Returns an upper bound of the disk space of one copy of all blobs. */
  public long sumDiskBytes() {
    return artifacts.stream()
        .mapToLong(
            each -> each.sizeBytes() + (long) BlobSpace.BLOCK_BYTES * each.countStoredBlobs())
        .sum();
  }

  public boolean hasCopyOn(int nodeId) {
    return tables.values().stream()
        .flatMap(Table::streamReplicaNodeIds)
        .anyMatch(nodeIds -> PlacementTable.containsNode(nodeIds, nodeId));
  }
}
