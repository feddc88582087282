package io.deltaspan.tables.generate;

/**
 * A lattice whose districts have weight units from 1 to 10^7. Each vertex has two links of 2 to 48
 * steps, most of which are detours.
 */
final class ExpressModel extends LatticeModel {
  ExpressModel(int scale, long seed) {
    super(scale, seed);
  }

  @Override
  public void generateEdges(long vertex, EdgeSink sink) {
    RandomStream random = new RandomStream(seed, vertex);
    addLink(sink, vertex, findNeighbor(vertex, 1, 0), StrictMath.pow(25, random.nextUnit()));
    addLink(sink, vertex, findNeighbor(vertex, 0, 1), StrictMath.pow(25, random.nextUnit()));
    for (int link = 0; link < 2; link++) {
      double length = 2 * StrictMath.pow(24, random.nextUnit());
      double angle = 2 * Math.PI * random.nextUnit();
      long dx = Math.round(length * StrictMath.cos(angle));
      long dy = Math.round(length * StrictMath.sin(angle));
      addLink(sink, vertex, findNeighbor(vertex, dx, dy), SkipsModel.drawStepCost(length, random));
    }
  }

  private void addLink(EdgeSink sink, long vertex, long target, double stepCost) {
    if (target != OUTSIDE) {
      long unit = Math.max(getUnit(vertex), getUnit(target));
      sink.addEdge(vertex, target, getLength(vertex, target) * stepCost * unit);
    }
  }

  private long getUnit(long vertex) {
    return Math.powExact(10L, (int) openDistrictStream(vertex, 8).nextBelow(8));
  }
}
