package io.deltaspan.tables.generate;

/**
 * A lattice of roads in three speed classes, with rail, sea lanes and eight hubs. Weights are
 * travel times. The order of the random draws is part of the model.
 */
final class TransportModel implements GraphModel {
  private static final int HUB_COUNT = 8;
  private static final int STATION_SPACING = 64;

  private final long seed;
  private final int widthBits;
  private final long width;
  private final long height;
  private final long[] hubs = new long[HUB_COUNT];
  private final double[] hubProbabilities = new double[HUB_COUNT];

  TransportModel(int scale, long seed) {
    this.seed = seed;
    widthBits = (scale + 1) / 2;
    width = 1L << widthBits;
    height = 1L << (scale / 2);
    for (int i = 0; i < HUB_COUNT; i++) {
      hubs[i] = drawVertex(new RandomStream(seed, -1L - i));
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
      sink.addEdge(vertex, port, (long) time);
    }
    for (int i = 0; i < HUB_COUNT; i++) {
      if (random.nextUnit() < hubProbabilities[i]) {
        double time = 3000 + getLength(hubs[i], vertex) * 22 * (1 + 3 * random.nextUnit());
        sink.addEdge(hubs[i], vertex, (long) time);
      }
    }
  }

  @Override
  public long drawDepot(RandomStream random) {
    return drawVertex(random);
  }

  @Override
  public double getMeanEdgesPerIndex() {
    return 3.948;
  }

  private void addLink(
      EdgeSink sink,
      RandomStream random,
      long vertex,
      int dx,
      int dy,
      double probability,
      double unitCost) {
    long x = getX(vertex) + dx;
    if (random.nextUnit() < probability && x >= 0 && x < width && getY(vertex) + dy < height) {
      long target = vertex + dy * width + dx;
      double time = getLength(vertex, target) * unitCost * (1 + random.nextUnit());
      sink.addEdge(vertex, target, (long) time);
    }
  }

  private long drawVertex(RandomStream random) {
    return random.nextBelow(width * height);
  }

  private double getLength(long from, long to) {
    long dx = getX(from) - getX(to);
    long dy = getY(from) - getY(to);
    return Math.sqrt((double) (dx * dx + dy * dy));
  }

  private long getX(long vertex) {
    return vertex & (width - 1);
  }

  private long getY(long vertex) {
    return vertex >>> widthBits;
  }

  private static double getRoadCost(long line) {
    if (line % 256 == 0) {
      return 25;
    }
    return line % 16 == 0 ? 50 : 100;
  }
}
