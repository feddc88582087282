package io.deltaspan.engine.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Orders the vertices of a graph so that few edges leave any range of the order. It pairs each
 * vertex with the neighbor to which it has the most edges, orders the graph of the pairs
 * recursively, and keeps each pair together. Unlike a breadth-first order, this is not distracted
 * by a few long edges.
 *
 * @param starts the index of each vertex's first arc, then the arc count; each edge is two arcs
 * @param multiplicities the original edges that each arc stands for
 * @param sizes the original vertices that each vertex stands for
 */
record ClusterOrder(int[] starts, int[] neighbors, int[] multiplicities, int[] sizes) {
  private static final int NONE = -1;

  /** Returns the vertices in order; {@code endpoints} has two elements per edge. */
  static int[] orderVertices(int vertexCount, IntArrayList endpoints) {
    int[] starts = new int[vertexCount + 1];
    endpoints.forEach((int vertex) -> starts[vertex]++);
    accumulateCounts(starts);
    int[] neighbors = new int[endpoints.size()];
    for (int index = 0; index < neighbors.length; index++) {
      neighbors[--starts[endpoints.getInt(index)]] = endpoints.getInt(index ^ 1);
    }
    return new ClusterOrder(
            starts, neighbors, createOnes(neighbors.length), createOnes(vertexCount))
        .computeOrder();
  }

  private static int[] createOnes(int count) {
    int[] ones = new int[count];
    Arrays.fill(ones, 1);
    return ones;
  }

  private static void accumulateCounts(int[] counts) {
    for (int index = 1; index < counts.length; index++) {
      counts[index] += counts[index - 1];
    }
  }

  private int[] computeOrder() {
    if (starts[sizes.length] == 0) {
      return IntStream.range(0, sizes.length).toArray();
    }
    int[] clusters = new int[sizes.length];
    int[] memberStarts = new int[assignClusters(clusters) + 1];
    for (int cluster : clusters) {
      memberStarts[cluster]++;
    }
    accumulateCounts(memberStarts);
    int[] members = new int[clusters.length];
    for (int vertex = clusters.length - 1; vertex >= 0; vertex--) {
      members[--memberStarts[clusters[vertex]]] = vertex;
    }
    IntArrayList order = new IntArrayList(members.length);
    for (int cluster : mergeClusters(clusters, memberStarts, members).computeOrder()) {
      order.addElements(
          order.size(),
          members,
          memberStarts[cluster],
          memberStarts[cluster + 1] - memberStarts[cluster]);
    }
    return order.toIntArray();
  }

  /**
   * A vertex whose neighbors are all taken joins the cluster of one, so every round at least halves
   * the vertices that have edges. Returns the cluster count.
   */
  private int assignClusters(int[] clusters) {
    Arrays.fill(clusters, NONE);
    int clusterCount = 0;
    for (int vertex = 0; vertex < clusters.length; vertex++) {
      if (clusters[vertex] == NONE) {
        int partner = findPartner(vertex, clusters);
        if (clusters[partner] == NONE) {
          clusters[partner] = clusterCount++;
        }
        clusters[vertex] = clusters[partner];
      }
    }
    return clusterCount;
  }

  /** Returns the neighbor with the most edges per size, preferring free ones, or {@code vertex}. */
  private int findPartner(int vertex, int[] clusters) {
    int partner = vertex;
    float bestScore = 0;
    for (int arc = starts[vertex]; arc < starts[vertex + 1]; arc++) {
      int neighbor = neighbors[arc];
      float score = (clusters[neighbor] == NONE ? 4f : 1f) * multiplicities[arc] / sizes[neighbor];
      if (score > bestScore) {
        bestScore = score;
        partner = neighbor;
      }
    }
    return partner;
  }

  private ClusterOrder mergeClusters(int[] clusters, int[] memberStarts, int[] members) {
    int clusterCount = memberStarts.length - 1;
    ClusterOrder merged =
        new ClusterOrder(
            new int[clusterCount + 1],
            new int[starts[sizes.length]],
            new int[starts[sizes.length]],
            new int[clusterCount]);
    int[] arcOfNeighbor = new int[clusterCount];
    Arrays.fill(arcOfNeighbor, NONE);
    int arcCount = 0;
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      for (int index = memberStarts[cluster]; index < memberStarts[cluster + 1]; index++) {
        int vertex = members[index];
        merged.sizes[cluster] += sizes[vertex];
        for (int arc = starts[vertex]; arc < starts[vertex + 1]; arc++) {
          int neighbor = clusters[neighbors[arc]];
          if (neighbor != cluster) {
            if (arcOfNeighbor[neighbor] < merged.starts[cluster]) {
              arcOfNeighbor[neighbor] = arcCount;
              merged.neighbors[arcCount++] = neighbor;
            }
            merged.multiplicities[arcOfNeighbor[neighbor]] += multiplicities[arc];
          }
        }
      }
      merged.starts[cluster + 1] = arcCount;
    }
    return merged;
  }
}
