package io.deltaspan.tables.generate;

/**
 * A model whose vertices are the points of a lattice, row by row. The order of a model's random
 * draws is part of it, and it uses {@link StrictMath}, so that every machine generates the same.
 */
abstract class LatticeModel implements GraphModel {
  static final long OUTSIDE = -1;

  final long seed;
  final long width;
  final long height;
  private final int widthBits;

  LatticeModel(int scale, long seed) {
    this.seed = seed;
    widthBits = (scale + 1) / 2;
    width = 1L << widthBits;
    height = 1L << (scale / 2);
  }

  @Override
  public long drawDepot(RandomStream random) {
    return drawVertex(random);
  }

  final long drawVertex(RandomStream random) {
    return random.nextBelow(width * height);
  }

  /** Returns the vertex at the given offsets from {@code vertex}, or {@link #OUTSIDE}. */
  final long findNeighbor(long vertex, long dx, long dy) {
    long x = getX(vertex) + dx;
    long y = getY(vertex) + dy;
    return x >= 0 && x < width && y >= 0 && y < height ? y * width + x : OUTSIDE;
  }

  /** Returns the random stream of the square, among {@code count} by {@code count}, of a vertex. */
  final RandomStream openDistrictStream(long vertex, int count) {
    long district = getX(vertex) * count / width + count * (getY(vertex) * count / height);
    return new RandomStream(seed, ~district);
  }

  final double getLength(long from, long to) {
    long dx = getX(from) - getX(to);
    long dy = getY(from) - getY(to);
    return Math.sqrt((double) (dx * dx + dy * dy));
  }

  final long getX(long vertex) {
    return vertex & (width - 1);
  }

  final long getY(long vertex) {
    return vertex >>> widthBits;
  }
}
