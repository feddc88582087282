package io.deltaspan.control.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One layer of a stage's output. Each part that the stage does not write is shared with the part of
 * the same index of {@code baseArtifactId}. A layer without any part is absent.
 *
 * @param baseArtifactId a layer of one of the stage's inputs, or 0 if the stage writes all parts
 * @param partCount the least number of parts; a written part beyond it extends the layer
 * @param sparse whether the layer has no base, and lacks the parts that the stage does not write
 */
public record LayerPlan(
    long baseArtifactId,
    int partCount,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sparse) {
  /** A layer that has exactly the written parts, 0 to n - 1. */
  public static final LayerPlan NEW = new LayerPlan(0, 0);

  public LayerPlan(long baseArtifactId, int partCount) {
    this(baseArtifactId, partCount, false);
  }

  /** Returns a layer that starts with all parts of {@code layer} of {@code base}, if it has one. */
  public static LayerPlan inheritLayer(ArtifactRecord base, int layer) {
    ArtifactRecord.Layer inherited = base.getLayer(layer);
    return new LayerPlan(inherited.artifactId(), inherited.partCount());
  }

  /** Returns {@link #inheritLayer} for the layers 0 to {@code layerCount - 1}. */
  public static List<LayerPlan> inheritLayers(ArtifactRecord base, int layerCount) {
    return IntStream.range(0, layerCount).mapToObj(layer -> inheritLayer(base, layer)).toList();
  }
}
