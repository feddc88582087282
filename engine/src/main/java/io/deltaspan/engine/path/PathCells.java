package io.deltaspan.engine.path;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.List;

/**
 * The cells of a snapshot with one source's distances, wherever they are stored. Each method is one
 * round trip, to all of its cells at once.
 */
public interface PathCells {
  /** The element of {@link CellVertices#maxTracedKeys} that asks only for the distance. */
  long NOT_TRACED = -1;

  /**
   * Distinct owned vertices of one cell.
   *
   * @param maxTracedKeys per vertex, the largest key of its distance at which it is traced
   */
  record CellVertices(int cellIndex, int[] localIndexes, long[] maxTracedKeys) {}

  /** The unrounded distances of some {@link CellVertices}, and the candidates found from them. */
  record Trace(long[] distances, List<PathArc> arcs) {
    public byte[] encode() {
      ByteWriter output = new ByteWriter().putPackedLongs(distances);
      arcs.forEach(arc -> arc.write(output));
      return output.toByteArray();
    }

    public static Trace decode(byte[] content) {
      ByteReader input = new ByteReader(content);
      return new Trace(input.getPackedLongs(), PathArc.readAll(input));
    }
  }

  /** Calls {@link CellTracer#traceVertices} for each element of {@code vertices}. */
  List<Trace> traceVertices(List<CellVertices> vertices, long minHubKey, int prefetchArcCount);

  /** Calls {@link CellTracer#traceHubs} for all cells. */
  List<PathArc> traceHubs(int[] hubIndexes, long[] distance, long minHubKey);
}
