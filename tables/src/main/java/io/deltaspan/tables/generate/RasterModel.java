package io.deltaspan.tables.generate;

/**
 * A cost surface with eight neighbors per point, in milliseconds. One district in six is uniform
 * water, and east-west lengths shrink with the latitude.
 */
final class RasterModel extends LatticeModel {
  RasterModel(int scale, long seed) {
    super(scale, seed);
  }

  @Override
  public void generateEdges(long vertex, EdgeSink sink) {
    addLink(sink, vertex, 1, 0);
    addLink(sink, vertex, 0, 1);
    addLink(sink, vertex, 1, 1);
    addLink(sink, vertex, -1, 1);
  }

  private void addLink(EdgeSink sink, long vertex, int dx, int dy) {
    long target = findNeighbor(vertex, dx, dy);
    if (target != OUTSIDE) {
      double length = StrictMath.hypot(dx * StrictMath.cos((getY(vertex) + 0.5 * dy) / height), dy);
      sink.addEdge(vertex, target, 30_000 * length * (getFriction(vertex) + getFriction(target)));
    }
  }

  private double getFriction(long vertex) {
    boolean water = openDistrictStream(vertex, 6).nextBelow(6) == 0;
    return water ? 1 : 2 + 4 * new RandomStream(~seed, vertex).nextUnit();
  }
}
