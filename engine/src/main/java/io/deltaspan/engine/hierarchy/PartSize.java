package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The size of the core that a cell or group leaves.
 *
 * @param inputArcCount the sum of {@code arcCount} of a group's members; 0 for a cell
 * @param arcCount the arcs that leave the core's own vertices and mirrors
 * @param memoryBytes of the core as a graph that can be searched
 * @param needsPlan whether a new customization plan may make the next build of a cell cheaper
 */
public record PartSize(
    int partIndex,
    long inputArcCount,
    long vertexCount,
    long arcCount,
    long memoryBytes,
    boolean needsPlan) {
  public PartSize(
      int partIndex, long inputArcCount, long vertexCount, long arcCount, long memoryBytes) {
    this(partIndex, inputArcCount, vertexCount, arcCount, memoryBytes, false);
  }

  public PartSize withNeedsPlan(boolean value) {
    return new PartSize(partIndex, inputArcCount, vertexCount, arcCount, memoryBytes, value);
  }

  public void write(ByteWriter output) {
    output.putVarLong(partIndex).putVarLong(inputArcCount).putVarLong(vertexCount);
    output.putVarLong(arcCount).putVarLong(memoryBytes).putByte(needsPlan ? 1 : 0);
  }

  public static PartSize read(ByteReader input) {
    return new PartSize(
        input.getVarInt(),
        input.getVarLong(),
        input.getVarLong(),
        input.getVarLong(),
        input.getVarLong(),
        input.getByte() != 0);
  }

  /** Reads sizes up to the end of {@code input}. */
  public static List<PartSize> readAll(ByteReader input) {
    List<PartSize> sizes = new ArrayList<>();
    while (input.hasRemaining()) {
      sizes.add(read(input));
    }
    return sizes;
  }
}
