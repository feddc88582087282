package io.deltaspan.tables.generate;

/** A lattice in which each vertex also skips 3, 9, 27 or 81 stops along its row and its column. */
final class SkipsModel extends LatticeModel {
  SkipsModel(int scale, long seed) {
    super(scale, seed);
  }

  @Override
  public void generateEdges(long vertex, EdgeSink sink) {
    RandomStream random = new RandomStream(seed, vertex);
    for (int dy = 0; dy < 2; dy++) {
      long next = findNeighbor(vertex, 1L - dy, dy);
      if (next != OUTSIDE) {
        sink.addEdge(vertex, next, StrictMath.pow(25, random.nextUnit()));
      }
      long stepCount = Math.powExact(3L, 1 + (int) random.nextBelow(4));
      double stepCost = drawStepCost((double) stepCount, random);
      long stop = findNeighbor(vertex, stepCount * (1 - dy), stepCount * dy);
      if (stop != OUTSIDE) {
        sink.addEdge(vertex, stop, stepCount * stepCost);
      }
    }
  }

  /** Returns the cost per step of a link, which grows with the link's {@code length}. */
  static double drawStepCost(double length, RandomStream random) {
    return 2.5 + StrictMath.log(length) / StrictMath.log(2) * (1 + 0.3 * random.nextUnit());
  }
}
