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
 * @param row the cell that stores the edge, and its row there, packed like an address
 * @param tailDistance unrounded words, or null if the node that found the arc does not know them
 */
public record PathArc(
    long tail,
    long head,
    long edgeId,
    long weight,
    long tailId,
    long row,
    long @Nullable [] tailDistance) {
  public int getRowCell() {
    return VertexAddress.getCellIndex(row);
  }

  public int getRowIndex() {
    return VertexAddress.getLocalIndex(row);
  }

  PathArc withTailDistance(long[] distance) {
    return new PathArc(tail, head, edgeId, weight, tailId, row, distance);
  }

  void write(ByteWriter output) {
    output.putLong(tail).putLong(head).putLong(edgeId).putLong(weight).putLong(tailId).putLong(row);
    long[] words = tailDistance == null ? new long[0] : tailDistance;
    output.putByte(words.length);
    for (long word : words) {
      output.putLong(word);
    }
  }

  static List<PathArc> readAll(ByteReader input) {
    List<PathArc> arcs = new ArrayList<>();
    while (input.hasRemaining()) {
      arcs.add(
          new PathArc(
              input.getLong(),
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
