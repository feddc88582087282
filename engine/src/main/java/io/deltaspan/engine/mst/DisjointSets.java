package io.deltaspan.engine.mst;

import java.util.Arrays;

/** Union-find with union by rank and path halving. */
final class DisjointSets {
  /** The parent of each element, or the complement of a root's rank. */
  private final int[] parents;

  DisjointSets(int elementCount) {
    parents = new int[elementCount];
    Arrays.fill(parents, ~0);
  }

  /** Sets the rank of the singletons in {@code [start, end)}. */
  void setRanks(int start, int end, int rank) {
    Arrays.fill(parents, start, end, ~rank);
  }

  int getRank(int root) {
    return ~parents[root];
  }

  int findRoot(int element) {
    int current = element;
    for (int parent; (parent = parents[current]) >= 0; ) {
      int grandparent = parents[parent];
      if (grandparent < 0) {
        return parent;
      }
      parents[current] = grandparent;
      current = grandparent;
    }
    return current;
  }

  /** Merges the sets of two distinct roots. The root of higher rank remains a root. */
  void linkRoots(int first, int second) {
    int firstEntry = parents[first];
    int secondEntry = parents[second];
    int root = firstEntry <= secondEntry ? first : second;
    parents[root] = Math.min(firstEntry, secondEntry) - (firstEntry == secondEntry ? 1 : 0);
    parents[first ^ second ^ root] = root;
  }

  /** Merges the sets of two elements, and returns whether they were distinct. */
  boolean mergeSets(int first, int second) {
    int firstRoot = findRoot(first);
    int secondRoot = findRoot(second);
    if (firstRoot != secondRoot) {
      linkRoots(firstRoot, secondRoot);
    }
    return firstRoot != secondRoot;
  }
}
