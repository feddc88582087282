package io.deltaspan.tables.generate;

import static io.deltaspan.tables.generate.RandomStream.drawBelow;

/** Tolls on a triangular lattice. Edges in three discs, up to 9% of all, have the weight 0. */
final class FreeZonesModel extends LatticeModel {
  private static final int ZONE_COUNT = 3;
  private static final int MAX_TOLL = 100;

  FreeZonesModel(int scale, long seed) {
    super(scale, seed);
  }

  @Override
  public void generateEdges(long vertex, EdgeSink sink) {
    boolean isFree = false;
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      long center = drawBelow(height, seed, 2, zone) * width + drawBelow(width, seed, 1, zone);
      isFree |= getLength(vertex, center) < 0.1 * Math.sqrt((double) (width * height));
    }
    for (int direction = 1; direction <= 3; direction++) {
      long target = findNeighbor(vertex, direction & 1, direction >> 1);
      if (target != OUTSIDE) {
        double toll = 1.0 + drawBelow(MAX_TOLL, seed, 3, 4 * vertex + direction);
        sink.addEdge(vertex, target, isFree ? 0 : toll);
      }
    }
  }

  @Override
  public double getMeanEdgesPerIndex() {
    return 3;
  }
}
