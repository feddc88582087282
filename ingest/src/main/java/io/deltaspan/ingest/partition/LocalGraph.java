package io.deltaspan.ingest.partition;

import java.util.Arrays;

/**
 * A weighted undirected graph on one worker, as a bisection subgraphKey. The cost of a bisection is
 * the weight of the cut edges plus the biases of the vertices on side 0.
 *
 * @param biases for each vertex, the weight of its edges to fixed vertices of side 1, minus that of
 *     its edges to fixed vertices of side 0
 */
record LocalGraph(int[] offsets, int[] targets, int[] weights, long[] loads, long[] biases) {
  int getVertexCount() {
    return loads.length;
  }

  long sumLoads() {
    return Arrays.stream(loads).sum();
  }

  /** Returns the total load of the vertices on side 0. */
  long sumFirstSide(byte[] sides) {
    long load = 0;
    for (int vertex = 0; vertex < sides.length; vertex++) {
      load += sides[vertex] == 0 ? loads[vertex] : 0;
    }
    return load;
  }

  /** Returns the weight from {@code vertex} to side 1 minus the weight to side 0, without bias. */
  long sumSignedWeights(int vertex, byte[] sides) {
    long sum = 0;
    for (int arc = offsets[vertex]; arc < offsets[vertex + 1]; arc++) {
      sum += (2L * sides[targets[arc]] - 1) * weights[arc];
    }
    return sum;
  }

  /** Returns the graph of the clusters, which are numbered from 0 without gaps. */
  LocalGraph contractClusters(int[] clusterOfVertex, int clusterCount) {
    Grouping members =
        Grouping.groupIndexes(getVertexCount(), clusterCount, vertex -> clusterOfVertex[vertex]);
    int arcLimit = offsets[getVertexCount()];
    LocalGraph coarse =
        new LocalGraph(
            new int[clusterCount + 1],
            new int[arcLimit],
            new int[arcLimit],
            new long[clusterCount],
            new long[clusterCount]);
    int[] lastArcTo = new int[clusterCount];
    Arrays.fill(lastArcTo, -1);
    int arcCount = 0;
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      int firstArc = arcCount;
      int end = members.offsets()[cluster + 1];
      for (int member = members.offsets()[cluster]; member < end; member++) {
        int vertex = members.indexes()[member];
        coarse.loads[cluster] += loads[vertex];
        coarse.biases[cluster] += biases[vertex];
        for (int arc = offsets[vertex]; arc < offsets[vertex + 1]; arc++) {
          int target = clusterOfVertex[targets[arc]];
          if (target == cluster) {
            continue;
          }
          if (lastArcTo[target] < firstArc) {
            lastArcTo[target] = arcCount;
            coarse.targets[arcCount++] = target;
          }
          long weight = (long) coarse.weights[lastArcTo[target]] + weights[arc];
          coarse.weights[lastArcTo[target]] = (int) Math.min(weight, Integer.MAX_VALUE);
        }
      }
      coarse.offsets[cluster + 1] = arcCount;
    }
    return coarse;
  }
}
