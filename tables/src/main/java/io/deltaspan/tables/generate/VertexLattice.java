package io.deltaspan.tables.generate;

import java.util.Locale;
import java.util.Set;

/** The coordinates of the vertices of a generated graph, which the shuffled ids hide. */
public final class VertexLattice {
  private static final Set<String> MODELS =
      Set.of(
          "transport", "float", "raster", "express", "skips", "flights", "terminals", "free_zones");

  private final IdShuffle shuffle;
  private final int widthBits;

  public VertexLattice(int scale, long seed) {
    shuffle = new IdShuffle(scale, seed);
    widthBits = (scale + 1) / 2;
  }

  /** Returns whether most edges of {@code model} join vertices with similar coordinates. */
  public static boolean describesModel(String model) {
    return MODELS.contains(model.toLowerCase(Locale.ROOT));
  }

  public int getWidth() {
    return 1 << widthBits;
  }

  public int getX(long vertexId) {
    return (int) shuffle.toIndex(vertexId) & (getWidth() - 1);
  }

  public int getY(long vertexId) {
    return (int) (shuffle.toIndex(vertexId) >>> widthBits);
  }
}
