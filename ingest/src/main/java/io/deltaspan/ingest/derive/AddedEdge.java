package io.deltaspan.ingest.derive;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Hashing;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * An added row on its way to its cells.
 *
 * @param weight with {@code arcCode} and {@code closureCode} as in {@link
 *     io.deltaspan.format.EdgeBatch}
 */
record AddedEdge(
    long edgeId, long weight, long arcCode, long closureCode, Endpoint source, Endpoint target) {
  /**
   * A vertex.
   *
   * @param name its text id, or an empty string
   * @param cell the cell that owns it, or {@link #NONE} for a new vertex that has none yet
   * @param hubIndex {@link #NONE} unless it is a hub
   */
  record Endpoint(long vertexId, String name, int cell, int hubIndex) {
    static final int NONE = -1;

    boolean isHub() {
      return hubIndex != NONE;
    }

    Endpoint withLocation(int newCell, int newHubIndex) {
      return new Endpoint(vertexId, name, newCell, newHubIndex);
    }

    void write(ByteWriter output) {
      output.putLong(vertexId).putString(name).putInt(cell).putInt(hubIndex);
    }

    static Endpoint read(ByteReader input) {
      return new Endpoint(input.getLong(), input.getString(), input.getInt(), input.getInt());
    }
  }

  /** Returns whether both endpoints' cells store the edge. */
  boolean isCut() {
    return !source.isHub() && !target.isHub() && source.cell != target.cell;
  }

  /**
   * Returns the one or two cells that store the edge, by the rules of {@link
   * io.deltaspan.format.snapshot.CellTopology}.
   */
  int[] listCells(int cellCount) {
    if (isCut()) {
      return new int[] {source.cell, target.cell};
    }
    return new int[] {
      !source.isHub()
          ? source.cell
          : !target.isHub() ? target.cell : Hashing.selectBucket(edgeId, cellCount)
    };
  }

  List<Endpoint> listEndpoints() {
    return List.of(source, target);
  }

  AddedEdge mapEndpoints(UnaryOperator<Endpoint> function) {
    return new AddedEdge(
        edgeId, weight, arcCode, closureCode, function.apply(source), function.apply(target));
  }

  void write(ByteWriter output) {
    source.write(output.putLong(edgeId).putLong(weight).putLong(arcCode).putLong(closureCode));
    target.write(output);
  }

  static AddedEdge read(ByteReader input) {
    return new AddedEdge(
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        Endpoint.read(input),
        Endpoint.read(input));
  }
}
