package io.deltaspan.engine.hierarchy.build;

import java.util.Arrays;

/** A growable list of weighted edges. */
final class EdgeList {
  int[] sources = new int[16];
  int[] targets = new int[16];
  long[] weights = new long[16];
  int size;

  void add(int source, int target, long weight) {
    if (size == sources.length) {
      sources = Arrays.copyOf(sources, 2 * size);
      targets = Arrays.copyOf(targets, 2 * size);
      weights = Arrays.copyOf(weights, 2 * size);
    }
    sources[size] = source;
    targets[size] = target;
    weights[size++] = weight;
  }
}
