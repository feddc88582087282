package io.deltaspan.engine.hierarchy.build;

/**
 * The arcs that each contracted vertex had when it was contracted. They lead to vertices that were
 * contracted later or never, and never to ghosts.
 *
 * @param starts the arcs of {@code order[i]} are {@code [starts[i], starts[i + 1])}
 * @param neighbors local index of each arc's other end
 */
public record Arcs(int[] starts, int[] neighbors, long[] weights) {
  /** The arrays may be longer. */
  public int getCount() {
    return starts[starts.length - 1];
  }
}
