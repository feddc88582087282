package io.deltaspan.engine.path;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An edge in the direction of travel. Vertices are {@link VertexAddress}es.
 *
 * @param tailId the tail's value in {@link CellArcs#vertexIds}
 * @param tailDistance unrounded words, or null if the cell that stores the edge does not own the
 *     tail
 */
public record PathArc(
    long tail, long head, long edgeId, long weight, long tailId, long @Nullable [] tailDistance) {
  PathArc withTailDistance(long[] distance) {
    return new PathArc(tail, head, edgeId, weight, tailId, distance);
  }

  public static byte[] encodeArcs(List<PathArc> arcs) {
    ByteWriter output = new ByteWriter();
    for (PathArc arc : arcs) {
      output.putLong(arc.tail).putLong(arc.head).putLong(arc.edgeId);
      output.putLong(arc.weight).putLong(arc.tailId);
      long[] words = arc.tailDistance == null ? new long[0] : arc.tailDistance;
      output.putByte(words.length);
      Arrays.stream(words).forEach(output::putLong);
    }
    return output.toByteArray();
  }

  public static List<PathArc> decodeArcs(byte[] content) {
    List<PathArc> arcs = new ArrayList<>();
    for (ByteReader input = new ByteReader(content); input.hasRemaining(); ) {
      arcs.add(
          new PathArc(
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              readDistance(input)));
    }
    return arcs;
  }

  private static long @Nullable [] readDistance(ByteReader input) {
    long[] words = new long[input.getByte()];
    Arrays.setAll(words, _ -> input.getLong());
    return words.length == 0 ? null : words;
  }
}
