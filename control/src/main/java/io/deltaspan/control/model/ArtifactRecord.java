package io.deltaspan.control.model;

import io.deltaspan.common.PartId;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartOrigins;
import io.deltaspan.storage.PlacementTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of blobs and their current replicas. Parts are addressed by {@link PartId}.
 *
 * @param layers at least one; layer 0 gives the whole its id
 */
public record ArtifactRecord(PlacementTable table, List<Layer> layers) {
  /**
   * One layer, which is an artifact of its own in the catalog.
   *
   * @param partCount the parts with content. A manifest is stored after them, if there is one
   * @param exceptions by index, the replica nodes of the parts that are not stored with their group
   * @param origins null if the layer stores all its parts
   */
  public record Layer(
      long artifactId,
      int partCount,
      boolean hasManifest,
      Map<Integer, int[]> exceptions,
      @Nullable PartOrigins origins) {
    public static final Layer ABSENT = new Layer(0, 0, false, Map.of(), null);

    /** Returns the blob with the part's content, which may be shared with another artifact. */
    public BlobId resolveBlob(int index) {
      return new BlobId(origins == null ? artifactId : origins.findArtifactId(index), index);
    }
  }

  /** Creates an artifact with a single layer. */
  public ArtifactRecord(
      long artifactId,
      int partCount,
      boolean hasManifest,
      PlacementTable table,
      Map<Integer, int[]> exceptions,
      @Nullable PartOrigins origins) {
    this(table, List.of(new Layer(artifactId, partCount, hasManifest, exceptions, origins)));
  }

  public long artifactId() {
    return layers.getFirst().artifactId();
  }

  /** Returns the number of parts of layer 0. */
  public int partCount() {
    return layers.getFirst().partCount();
  }

  /** Returns {@link Layer#ABSENT} if the artifact has no such layer. */
  public Layer getLayer(int layer) {
    return layer < layers.size() ? layers.get(layer) : Layer.ABSENT;
  }

  public boolean hasLayer(int layer) {
    return getLayer(layer).artifactId() != 0;
  }

  /** Returns the blob with the part's content, which may be shared with another artifact. */
  public BlobId resolveBlob(int partId) {
    return getLayer(PartId.getLayer(partId)).resolveBlob(PartId.getIndex(partId));
  }

  public int[] findReplicaNodeIds(int partId) {
    return table.findReplicaNodeIds(
        PartId.getIndex(partId), getLayer(PartId.getLayer(partId)).exceptions());
  }

  /** Streams the ids of all parts of all layers, in ascending order. */
  public IntStream streamPartIds() {
    return IntStream.range(0, layers.size())
        .flatMap(
            layer ->
                IntStream.range(
                    PartId.pack(layer, 0), PartId.pack(layer, getLayer(layer).partCount())));
  }

  /** Streams the replica nodes of each group that has a part, and of each exception. */
  public Stream<int[]> streamPlacements() {
    int partCount = layers.stream().mapToInt(Layer::partCount).max().orElse(0);
    return Stream.concat(
        Arrays.stream(table.replicaNodeIds())
            .limit(partCount == 0 ? 0 : table.findGroup(partCount - 1) + 1),
        layers.stream().flatMap(layer -> layer.exceptions().values().stream()));
  }

  /**
   * Returns the ascending indexes of those parts of {@code layer} that are other blobs than in
   * {@code base}, or that {@code base} lacks.
   */
  public int[] listChangedParts(int layer, ArtifactRecord base) {
    Layer own = getLayer(layer);
    Layer other = base.getLayer(layer);
    return IntStream.range(0, own.partCount())
        .filter(
            index ->
                index >= other.partCount()
                    || !own.resolveBlob(index).equals(other.resolveBlob(index)))
        .toArray();
  }

  public ArtifactRecord replaceTable(PlacementTable newTable) {
    return new ArtifactRecord(newTable, layers);
  }
}
