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

  /** The position in a cell from which the candidates of one vertex are listed. */
  record PageStart(int cellIndex, int firstArc) {}

  /**
   * The unrounded distances of some {@link CellVertices}, and the candidates found from them.
   *
   * @param nextArc where the candidates of a hub or a page continue, or {@link #END}
   */
  record Trace(long[] distances, List<PathArc> arcs, int nextArc) {
    public static final int END = -1;

    /** Joins the responses for hubs, or returns no arcs if one of them is incomplete. */
    public static Trace joinTraces(List<Trace> traces) {
      return traces.stream().allMatch(Trace::isComplete)
          ? new Trace(
              new long[0], traces.stream().flatMap(trace -> trace.arcs.stream()).toList(), END)
          : new Trace(new long[0], List.of(), 0);
    }

    public boolean isComplete() {
      return nextArc == END;
    }

    public byte[] encode() {
      ByteWriter output = new ByteWriter().putInt(nextArc).putPackedLongs(distances);
      arcs.forEach(arc -> arc.write(output));
      return output.toByteArray();
    }

    public static Trace decode(byte[] content) {
      ByteReader input = new ByteReader(content);
      int nextArc = input.getInt();
      return new Trace(input.getPackedLongs(), PathArc.readAll(input), nextArc);
    }
  }

  /** Calls {@link CellTracer#traceVertices} for each element of {@code vertices}. */
  List<Trace> traceVertices(
      List<CellVertices> vertices, long minHubKey, int prefetchArcCount, int maxArcCount);

  /** Calls {@link CellTracer#traceHubs} for all cells, which share {@code maxArcCount}. */
  Trace traceHubs(int[] hubIndexes, long[] distance, long minHubKey, int maxArcCount);

  /** Calls {@link CellTracer#tracePage} for each element of {@code starts}. */
  List<Trace> tracePages(
      List<PageStart> starts, long head, long[] distance, long minHubKey, int maxArcCount);
}
