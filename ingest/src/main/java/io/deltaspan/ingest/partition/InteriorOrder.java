package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.format.snapshot.CellRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Numbers a cell's interior vertices for cache locality: in small breadth-first tiles, each of
 * which starts at the oldest frontier vertex of the earlier tiles.
 */
final class InteriorOrder {
  private static final int UNNUMBERED = -1;
  private static final int QUEUED = -2;
  private static final int TILE_SIZE = 256;
  private static final int BLOCK_LENGTH = 1024;

  /** A vertex has a row of its neighbor count and its first neighbors, in half a cache line. */
  private static final int ROW_LENGTH = 8;

  /** Kept from cell to cell. */
  private int[] rows = new int[0];

  /**
   * Stores the local index of each of {@code vertexCount} owned vertices, with {@code boundary}
   * first. Ends of {@code vertexCount} or more are ignored.
   */
  void numberVertices(CellRows cell, int vertexCount, long[] boundary, int[] localIndexes) {
    Arrays.fill(localIndexes, UNNUMBERED);
    for (int position = 0; position < boundary.length; position++) {
      localIndexes[(int) boundary[position]] = position;
    }
    rows = IntArrays.grow(rows, ROW_LENGTH * vertexCount, 0);
    listNearestNeighbors(cell, vertexCount, rows);
    int[] tile = new int[TILE_SIZE];
    int[] degrees = new int[TILE_SIZE];
    IntArrayList seeds = new IntArrayList();
    int nextIndex = boundary.length;
    for (int seedPosition = 0, root = 0; nextIndex < vertexCount; ) {
      tile[0] = seedPosition < seeds.size() ? seeds.getInt(seedPosition++) : root++;
      if (localIndexes[tile[0]] < 0) {
        nextIndex += growTile(rows, tile, degrees, localIndexes, nextIndex, seeds);
      }
    }
  }

  /** Numbers the tile of {@code tile[0]} from {@code firstIndex}, and returns its size. */
  private static int growTile(
      int[] rows,
      int[] tile,
      int[] degrees,
      int[] localIndexes,
      int firstIndex,
      IntArrayList seeds) {
    localIndexes[tile[0]] = firstIndex;
    int tileSize = 1;
    for (int position = 0; position < tileSize; ) {
      // Reading the degrees of a whole level first overlaps the cache misses of its rows.
      int levelEnd = tileSize;
      for (int next = position; next < levelEnd; next++) {
        degrees[next] = rows[ROW_LENGTH * tile[next]];
      }
      for (; position < levelEnd; position++) {
        int row = ROW_LENGTH * tile[position];
        for (int slot = 1; slot <= degrees[position]; slot++) {
          int neighbor = rows[row + slot];
          int state = localIndexes[neighbor];
          if (state < 0 && tileSize < TILE_SIZE) {
            localIndexes[neighbor] = firstIndex + tileSize;
            tile[tileSize++] = neighbor;
          } else if (state == UNNUMBERED) {
            localIndexes[neighbor] = QUEUED;
            seeds.add(neighbor);
          }
        }
      }
    }
    return tileSize;
  }

  /** Lists the ends of the lightest three quarters of the edges first. */
  private static void listNearestNeighbors(CellRows cell, int vertexCount, int[] rows) {
    int[] sources = cell.topology().sources();
    int[] targets = cell.topology().targets();
    long[] weights = cell.weights().weights();
    long threshold = estimateUpperQuartile(weights);
    // The counts are apart from the rows at first, so that no store waits for a cache miss.
    byte[] counts = new byte[vertexCount];
    int[] selected = new int[BLOCK_LENGTH];
    for (int isHeavy = 0; isHeavy <= 1; isHeavy++) {
      for (int start = 0; start < weights.length; start += BLOCK_LENGTH) {
        int count = 0;
        for (int edge = start; edge < Math.min(weights.length, start + BLOCK_LENGTH); edge++) {
          selected[count] = edge;
          int isOwned = (Math.max(sources[edge], targets[edge]) - vertexCount) >>> 31;
          count += isOwned & ~((int) ((threshold - weights[edge]) >>> 63) ^ isHeavy);
        }
        for (int index = 0; index < count; index++) {
          addNeighbor(rows, counts, sources[selected[index]], targets[selected[index]]);
          addNeighbor(rows, counts, targets[selected[index]], sources[selected[index]]);
        }
      }
    }
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      rows[ROW_LENGTH * vertex] = Math.min(ROW_LENGTH - 1, counts[vertex]);
    }
  }

  private static long estimateUpperQuartile(long[] weights) {
    long[] sample = new long[Math.min(weights.length, BLOCK_LENGTH)];
    Arrays.setAll(sample, index -> weights[Hashing.selectBucket(index, weights.length)]);
    Arrays.sort(sample);
    return sample.length == 0 ? 0 : sample[3 * sample.length / 4];
  }

  /** A neighbor beyond the row's length goes to its first slot, which the count overwrites. */
  private static void addNeighbor(int[] rows, byte[] counts, int vertex, int neighbor) {
    int count = Math.min(ROW_LENGTH, counts[vertex] + 1);
    counts[vertex] = (byte) count;
    rows[ROW_LENGTH * vertex + (count & (ROW_LENGTH - 1))] = neighbor;
  }
}
