package io.deltaspan.tables.generate;

import static io.deltaspan.tables.generate.RandomStream.drawBelow;

/** Preferential attachment: a power law of degrees, none below 4, and weights 1 to 10,000. */
record AttachmentModel(int scale, long seed) implements GraphModel {
  private static final int EDGES_PER_INDEX = 4;
  private static final int MAX_WEIGHT = 10_000;

  @Override
  public void generateEdges(long vertex, EdgeSink sink) {
    for (long edge = EDGES_PER_INDEX * vertex; edge < EDGES_PER_INDEX * (vertex + 1); edge++) {
      sink.addEdge(vertex, findTarget(edge), 1.0 + drawBelow(MAX_WEIGHT, seed, 5, edge));
    }
  }

  /** Returns a random earlier edge's source, with probability 1/3, or else its target. */
  private long findTarget(long edgeIndex) {
    for (long edge = edgeIndex; edge > 0; ) {
      long endpoint = drawBelow(2 * edge, seed, 4, edge);
      edge = endpoint / 2;
      if (endpoint % 3 == 0) {
        return edge / EDGES_PER_INDEX;
      }
    }
    return 0;
  }

  @Override
  public long drawDepot(RandomStream random) {
    return random.nextBelow(1L << scale);
  }
}
