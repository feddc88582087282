package io.deltaspan.tables.generate;

/** The Graph500 initiator (0.57, 0.19, 0.19, 0.05), four edges per index, weights 1 to 255. */
record KroneckerModel(int scale, long seed) implements GraphModel {
  private static final int EDGES_PER_INDEX = 4;
  private static final int MAX_WEIGHT = 255;

  @Override
  public void generateEdges(long index, EdgeSink sink) {
    RandomStream random = new RandomStream(seed, index);
    for (int i = 0; i < EDGES_PER_INDEX; i++) {
      long endpoints = drawEndpoints(random);
      sink.addEdge(endpoints >>> 32, endpoints & 0xffffffffL, 1.0 + random.nextBelow(MAX_WEIGHT));
    }
  }

  /** Returns the target of an existing edge, so that every depot is in the graph. */
  @Override
  public long drawDepot(RandomStream random) {
    return drawEndpoints(new RandomStream(seed, random.nextBelow(1L << scale))) & 0xffffffffL;
  }

  @Override
  public double getMeanEdgesPerIndex() {
    return EDGES_PER_INDEX;
  }

  /** Returns the source in the high 32 bits and the target in the low 32 bits. */
  private long drawEndpoints(RandomStream random) {
    long endpoints = 0;
    for (int bit = 0; bit < scale; bit++) {
      // Comparisons by sign bit: branches on a random draw would be mispredicted.
      double draw = random.nextUnit();
      long sourceBit = isAtLeast(draw, 0.76);
      long targetBit = isAtLeast(draw, 0.57) ^ sourceBit ^ isAtLeast(draw, 0.95);
      endpoints = endpoints << 1 | sourceBit << 32 | targetBit;
    }
    return endpoints;
  }

  private static long isAtLeast(double draw, double threshold) {
    return ~Double.doubleToRawLongBits(draw - threshold) >>> 63;
  }
}
