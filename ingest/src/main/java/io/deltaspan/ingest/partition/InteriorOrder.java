package io.deltaspan.ingest.partition;

/**
 * Numbers a cell's interior vertices for cache locality: in small breadth-first tiles, each of
 * which starts at the oldest frontier vertex of the earlier tiles.
 */
final class InteriorOrder {
  static final int UNNUMBERED = -1;

  private static final int TILE_SIZE = 256;

  private InteriorOrder() {}

  /**
   * Replaces each {@link #UNNUMBERED} element of {@code localIndexes}, counting from {@code
   * firstIndex}. Edge ends of {@code localIndexes.length} or more are not owned, and are ignored.
   */
  static void numberInterior(int[] sources, int[] targets, int[] localIndexes, int firstIndex) {
    int vertexCount = localIndexes.length;
    Grouping adjacency = buildAdjacency(sources, targets, vertexCount);
    int[] offsets = adjacency.offsets();
    int[] neighbors = adjacency.indexes();
    int[] tile = new int[TILE_SIZE];
    int[] seeds = new int[vertexCount];
    boolean[] queued = new boolean[vertexCount];
    int seedCount = 0;
    int nextIndex = firstIndex;
    for (int seedPosition = 0, root = 0; nextIndex < vertexCount; ) {
      int seed = seedPosition < seedCount ? seeds[seedPosition++] : root++;
      if (localIndexes[seed] != UNNUMBERED) {
        continue;
      }
      localIndexes[seed] = nextIndex++;
      tile[0] = seed;
      for (int position = 0, tileSize = 1; position < tileSize; position++) {
        for (int arc = offsets[tile[position]]; arc < offsets[tile[position] + 1]; arc++) {
          int neighbor = neighbors[arc];
          if (localIndexes[neighbor] == UNNUMBERED && tileSize < TILE_SIZE) {
            localIndexes[neighbor] = nextIndex++;
            tile[tileSize++] = neighbor;
          } else if (localIndexes[neighbor] == UNNUMBERED && !queued[neighbor]) {
            queued[neighbor] = true;
            seeds[seedCount++] = neighbor;
          }
        }
      }
    }
  }

  private static Grouping buildAdjacency(int[] sources, int[] targets, int vertexCount) {
    int[] offsets = new int[vertexCount + 1];
    for (int edge = 0; edge < sources.length; edge++) {
      if (sources[edge] < vertexCount && targets[edge] < vertexCount) {
        offsets[sources[edge]]++;
        offsets[targets[edge]]++;
      }
    }
    Grouping.accumulateCounts(offsets);
    int[] neighbors = new int[offsets[vertexCount]];
    for (int edge = sources.length - 1; edge >= 0; edge--) {
      if (sources[edge] < vertexCount && targets[edge] < vertexCount) {
        neighbors[--offsets[sources[edge]]] = targets[edge];
        neighbors[--offsets[targets[edge]]] = sources[edge];
      }
    }
    return new Grouping(offsets, neighbors);
  }
}
