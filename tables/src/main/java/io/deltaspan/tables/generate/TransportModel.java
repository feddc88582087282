package io.deltaspan.tables.generate;

/**
 * A lattice of roads in three speed classes, with rail, sea lanes and eight hubs. Weights are
 * travel times.
 */
final class TransportModel extends LatticeModel {
  /** Further edges, which take away the locality of the roads. */
  enum Extra {
    NONE,

    /** One vertex in 100 has a link to anywhere. */
    FLIGHTS,

    /** Half of the vertices have a link to a random terminal; there is one per 4,096 vertices. */
    TERMINALS
  }

  private static final int HUB_COUNT = 8;
  private static final int STATION_SPACING = 64;

  private final Extra extra;
  private final long[] hubs = new long[HUB_COUNT];
  private final double[] hubProbabilities = new double[HUB_COUNT];

  TransportModel(int scale, long seed, Extra extra) {
    super(scale, seed);
    this.extra = extra;
    for (int i = 0; i < HUB_COUNT; i++) {
      hubs[i] = drawHub(i);
      hubProbabilities[i] = 0.075 / (i + 1);
    }
  }

  @Override
  public void generateEdges(long vertex, EdgeSink sink) {
    RandomStream random = new RandomStream(seed, vertex);
    long x = getX(vertex);
    long y = getY(vertex);
    addLink(sink, random, vertex, 1, 0, y % 16 == 0 ? 1 : 0.97, getRoadCost(y));
    addLink(sink, random, vertex, 0, 1, x % 16 == 0 ? 1 : 0.97, getRoadCost(x));
    addLink(sink, random, vertex, 1, 1, 0.9, 100);
    addLink(sink, random, vertex, -1, 1, 0.9, 100);
    if (x % STATION_SPACING == 8 && y % STATION_SPACING == 8) {
      addLink(sink, random, vertex, STATION_SPACING, 0, 0.7, 18);
      addLink(sink, random, vertex, 0, STATION_SPACING, 0.7, 18);
    }
    if (random.nextBelow(1 << 15) == 0) {
      long port = drawVertex(random);
      double time = 2000 + getLength(vertex, port) * 15 * (1 + random.nextUnit());
      sink.addEdge(vertex, port, time);
    }
    for (int i = 0; i < HUB_COUNT; i++) {
      if (random.nextUnit() < hubProbabilities[i]) {
        double time = 3000 + getLength(hubs[i], vertex) * 22 * (1 + 3 * random.nextUnit());
        sink.addEdge(hubs[i], vertex, time);
      }
    }
    RandomStream extraRandom = new RandomStream(~seed, vertex);
    if (extra == Extra.FLIGHTS && extraRandom.nextBelow(100) == 0) {
      sink.addEdge(vertex, drawVertex(extraRandom), 300.0 + extraRandom.nextBelow(10_000));
    } else if (extra == Extra.TERMINALS && extraRandom.nextBelow(2) == 0) {
      long terminal = drawHub(HUB_COUNT + extraRandom.nextBelow((width * height) >> 12));
      sink.addEdge(vertex, terminal, 1000.0 + extraRandom.nextBelow(50_000));
    }
  }

  @Override
  public double getMeanEdgesPerIndex() {
    return extra == Extra.TERMINALS ? 4.448 : 3.948;
  }

  private void addLink(
      EdgeSink sink,
      RandomStream random,
      long vertex,
      int dx,
      int dy,
      double probability,
      double unitCost) {
    long target = findNeighbor(vertex, dx, dy);
    if (random.nextUnit() < probability && target != OUTSIDE) {
      double time = getLength(vertex, target) * unitCost * (1 + random.nextUnit());
      sink.addEdge(vertex, target, time);
    }
  }

  private long drawHub(long hubIndex) {
    return drawVertex(new RandomStream(seed, ~hubIndex));
  }

  private static double getRoadCost(long line) {
    if (line % 256 == 0) {
      return 25;
    }
    return line % 16 == 0 ? 50 : 100;
  }
}
