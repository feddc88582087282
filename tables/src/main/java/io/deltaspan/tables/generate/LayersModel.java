package io.deltaspan.tables.generate;

/**
 * Two modes over one area, joined by costly transfers. Nearly all routes tie, and the second mode
 * has many edges of weight 0.
 */
final class LayersModel extends LatticeModel {
  LayersModel(int scale, long seed) {
    super(scale, seed);
  }

  @Override
  public void generateEdges(long vertex, EdgeSink sink) {
    RandomStream random = new RandomStream(seed, vertex);
    long layerHeight = height / 2;
    long x = getX(vertex);
    long y = getY(vertex) % layerHeight;
    boolean secondMode = getY(vertex) >= layerHeight;
    if (x + 1 < width) {
      sink.addEdge(vertex, vertex + 1, secondMode ? 3 * Long.numberOfTrailingZeros(x + 1) : 10);
    }
    if (y + 1 < layerHeight) {
      sink.addEdge(vertex, vertex + width, secondMode ? 3 * Long.numberOfTrailingZeros(y + 1) : 10);
    }
    if (!secondMode && x + 1 < width && y + 1 < layerHeight) {
      sink.addEdge(vertex, vertex + width + 1, 20);
    }
    for (int transfer = 0; secondMode && transfer < 3; transfer++) {
      long targetX = Math.min(width - 1, x + random.nextBelow(6));
      long targetY = Math.min(layerHeight - 1, y + random.nextBelow(6));
      sink.addEdge(vertex, targetY * width + targetX, 2.0 * width * (1 + random.nextBelow(3)));
    }
  }
}
