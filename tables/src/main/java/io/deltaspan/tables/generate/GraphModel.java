package io.deltaspan.tables.generate;

/** A random graph over the vertex indexes 0 to 2^scale - 1, before ids are shuffled. */
interface GraphModel {
  /** Receives generated edges. */
  interface EdgeSink {
    void addEdge(long source, long target, double weight);
  }

  /** Emits the edges that belong to {@code index}; they depend on nothing else but the seed. */
  void generateEdges(long index, EdgeSink sink);

  long drawDepot(RandomStream random);

  default double getMeanEdgesPerIndex() {
    return 4;
  }
}
