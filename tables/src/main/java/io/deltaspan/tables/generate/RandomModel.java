package io.deltaspan.tables.generate;

/** Four edges from each vertex to uniformly random ones, so neither locality nor hubs. */
final class RandomModel extends LatticeModel {
  RandomModel(int scale, long seed) {
    super(scale, seed);
  }

  @Override
  public void generateEdges(long vertex, EdgeSink sink) {
    RandomStream random = new RandomStream(seed, vertex);
    for (int edge = 0; edge < 4; edge++) {
      sink.addEdge(vertex, drawVertex(random), 1.0 + random.nextBelow(1000));
    }
  }
}
