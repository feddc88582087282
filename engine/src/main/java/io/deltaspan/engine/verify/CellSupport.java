package io.deltaspan.engine.verify;

import io.deltaspan.engine.graph.CellArcs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each vertex of one cell, a mask of the batch's sources for which its distance is supported:
 * it is the source, is not reached, or has a tight arc from a smaller or a supported equal
 * distance.
 */
final class CellSupport {
  private final long[] masks;

  /** The sources for which each edge is tight between equal distances; null until one is. */
  private long @Nullable [] levelEdgeMasks;

  /** Level arcs (tight, between equal distances), linked in one list per tail. */
  private int[] firstArcs = new int[0];

  private final IntArrayList nextArcs = new IntArrayList();
  private final IntArrayList arcHeads = new IntArrayList();
  private final LongArrayList arcMasks = new LongArrayList();

  CellSupport(int localCount) {
    masks = new long[localCount];
  }

  long[] getMasks() {
    return masks;
  }

  void addSupportedVertices(long[] vertexBitmap, int lane) {
    for (int vertex = 0; vertex < masks.length; vertex++) {
      masks[vertex] |= (vertexBitmap[vertex >>> 6] >>> vertex & 1) << lane;
    }
  }

  void addLevelEdge(CellArcs cell, int edge, int lane) {
    if (levelEdgeMasks == null) {
      levelEdgeMasks = new long[cell.getArcCount()];
    }
    levelEdgeMasks[edge] |= 1L << lane;
  }

  /** Converts the level edges to arcs, after the last {@link #addLevelEdge}. */
  void linkLevelArcs(CellArcs cell, boolean directed) {
    long[] edgeMasks = levelEdgeMasks;
    if (edgeMasks == null) {
      return;
    }
    levelEdgeMasks = null;
    firstArcs = new int[masks.length];
    Arrays.fill(firstArcs, -1);
    for (int edge = 0; edge < edgeMasks.length; edge++) {
      addArc(cell.sources()[edge], cell.targets()[edge], edgeMasks[edge]);
      if (!directed) {
        addArc(cell.targets()[edge], cell.sources()[edge], edgeMasks[edge]);
      }
    }
  }

  private void addArc(int tail, int head, long mask) {
    if ((mask & ~masks[head]) != 0) {
      nextArcs.add(firstArcs[tail]);
      firstArcs[tail] = arcHeads.size();
      arcHeads.add(head);
      arcMasks.add(mask);
    }
  }

  /** Propagates support along the level arcs to a fixpoint, and returns whether a mask changed. */
  boolean propagateSupport() {
    IntArrayList stack = IntArrayList.wrap(IntStream.range(0, firstArcs.length).toArray());
    boolean changed = false;
    while (!stack.isEmpty()) {
      int tail = stack.popInt();
      for (int arc = firstArcs[tail]; arc >= 0; arc = nextArcs.getInt(arc)) {
        int head = arcHeads.getInt(arc);
        long added = masks[tail] & arcMasks.getLong(arc) & ~masks[head];
        if (added != 0) {
          masks[head] |= added;
          stack.push(head);
          changed = true;
        }
      }
    }
    return changed;
  }
}
