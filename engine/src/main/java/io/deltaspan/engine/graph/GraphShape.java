package io.deltaspan.engine.graph;

import io.deltaspan.format.snapshot.SnapshotLayout;

/** What a snapshot's counts tell of its graph, before any cell is read. */
public final class GraphShape {
  /** A power-law graph has at least one hub among this many vertices. */
  private static final int MAX_POWER_LAW_VERTICES_PER_HUB = 10_000;

  /** Per edge of a cell while it is decoded: its bytes, its columns and their sort keys. */
  private static final long DECODING_BYTES_PER_EDGE = 24;

  private static final long DECODING_BYTES_PER_EDGE_WORD = 24;

  private GraphShape() {}

  /** A power-law graph cuts few edges, as hub edges are not cut, but has wide borders. */
  public static boolean isPowerLaw(SnapshotLayout layout) {
    return layout.hubCount() > layout.vertexCount() / MAX_POWER_LAW_VERTICES_PER_HUB
        && layout.boundaryVertexCount() > layout.vertexCount() / 4;
  }

  public static boolean hasMostlyCutEdges(SnapshotLayout layout) {
    return layout.cutEdgeCount() > layout.edgeCount() / 2;
  }

  /** Returns the words of a distance. */
  public static int countWords(SnapshotLayout layout) {
    return layout.weightFormat().toDistanceLayout().getWordCount();
  }

  /** Returns an upper bound of the ghosts and mirrors. */
  public static long countCopies(SnapshotLayout layout) {
    return Math.min(2 * layout.cutEdgeCount(), layout.countCells() * layout.boundaryVertexCount())
        + countMirrors(layout);
  }

  /** Returns an upper bound. */
  public static long countMirrors(SnapshotLayout layout) {
    return Math.min((long) layout.hubCount() * layout.countCells(), layout.edgeCount());
  }

  /** Returns the memory that decoding the largest cell takes. */
  public static long estimateDecodingBytes(SnapshotLayout layout) {
    return (DECODING_BYTES_PER_EDGE + countWords(layout) * DECODING_BYTES_PER_EDGE_WORD)
        * layout.findMaxDecodedEdges();
  }
}
