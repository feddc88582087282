package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PartId;
import io.deltaspan.control.catalog.ArtifactCommit;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One layer of a stage's output, before its commit.
 *
 * @param base the layer that has the parts that were not written
 * @param parts the written parts, in order
 * @param sparse see {@link LayerPlan}
 */
record WrittenLayer(
    int layer,
    ArtifactRecord.Layer base,
    int partCount,
    List<PartPlacement> parts,
    boolean sparse) {
  /** Fails unless the bases have all parts that are not among the ordered {@code parts}. */
  static List<WrittenLayer> splitParts(StageAssignment assignment, List<PartPlacement> parts) {
    List<WrittenLayer> layers = new ArrayList<>();
    int end = 0;
    for (LayerPlan plan : assignment.plan().listLayers()) {
      int start = end;
      int nextIndex = 0;
      ArtifactRecord.Layer base = findLayer(assignment.artifacts(), plan.baseArtifactId());
      int sharedCount = plan.sparse() ? plan.partCount() : base.partCount();
      for (; end < parts.size(); end++) {
        int partId = parts.get(end).partId();
        if (PartId.getLayer(partId) != layers.size()) {
          break;
        }
        checkGap(layers.size(), sharedCount, nextIndex, PartId.getIndex(partId));
        nextIndex = PartId.getIndex(partId) + 1;
      }
      int partCount = Math.max(plan.partCount(), nextIndex);
      checkGap(layers.size(), sharedCount, nextIndex, partCount);
      layers.add(
          new WrittenLayer(
              layers.size(), base, partCount, parts.subList(start, end), plan.sparse()));
    }
    if (end < parts.size()) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "the stage wrote layer %d, and its plan has %d layers"
              .formatted(PartId.getLayer(parts.get(end).partId()), layers.size()));
    }
    return layers;
  }

  static ArtifactRecord.Layer findLayer(List<ArtifactRecord> inputs, long layerId) {
    return inputs.stream()
        .flatMap(input -> input.layers().stream())
        .filter(layer -> layer.artifactId() == layerId)
        .findAny()
        .orElse(ArtifactRecord.Layer.ABSENT);
  }

  /** Checks that the parts from {@code startIndex} to before {@code endIndex} can be shared. */
  private static void checkGap(int layer, int sharedCount, int startIndex, int endIndex) {
    if (endIndex < startIndex) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "the stage wrote part %d of layer %d twice".formatted(endIndex, layer));
    }
    if (endIndex > Math.max(startIndex, sharedCount)) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "the stage did not write part %d of layer %d, whose base has %d parts"
              .formatted(Math.max(startIndex, sharedCount), layer, sharedCount));
    }
  }

  /** Returns whether the layer is a new artifact, rather than absent or its base as a whole. */
  boolean isNew() {
    return layer == 0 || sparse || !parts.isEmpty() || partCount != base.partCount();
  }

  BlobId getManifestId(long stageId) {
    return new BlobId(stageId + layer, partCount);
  }

  /**
   * Describes a new layer, whose blobs are where {@code written} says, relative to {@code table}.
   */
  ArtifactCommit describeCommit(
      PlacementTable table, long stageId, WrittenCopies written, boolean hasManifest) {
    Stream<BlobId> blobIds =
        Stream.concat(
            parts.stream().map(part -> BlobId.forPart(stageId, part.partId())),
            hasManifest ? Stream.of(getManifestId(stageId)) : Stream.empty());
    return ArtifactCommit.describeLayer(
        table,
        blobIds.map(written::getPlacement).toList(),
        partCount + (hasManifest ? 1 : 0),
        hasManifest,
        _ -> sparse ? ArtifactCommit.ABSENT : base.artifactId());
  }
}
