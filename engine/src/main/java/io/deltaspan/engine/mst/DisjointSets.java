package io.deltaspan.engine.mst;

import java.util.Arrays;

/** Union-find with union by rank and path halving. */
final class DisjointSets {
  /** A root is its own parent, so a fixed number of steps towards it needs no branch. */
  private final int[] parents;

  private final byte[] ranks;

  DisjointSets(int elementCount) {
    parents = new int[elementCount];
    for (int element = 0; element < elementCount; element++) {
      parents[element] = element;
    }
    ranks = new byte[elementCount];
  }

  /** Sets the rank of the roots {@code [start, end)}. */
  void setRanks(int start, int end, int rank) {
    Arrays.fill(ranks, start, end, (byte) rank);
  }

  int getRank(int root) {
    return ranks[root];
  }

  int findRoot(int element) {
    int current = parents[element];
    for (int parent; (parent = parents[current]) != current; ) {
      int grandparent = parents[parent];
      parents[current] = grandparent;
      current = grandparent;
    }
    return current;
  }

  /** Returns the third ancestor, which is usually the root. */
  int findAncestor(int element) {
    return parents[parents[parents[element]]];
  }

  /** Returns the smaller of two non-negative values; {@link Math#min} may compile to a branch. */
  static int clampElement(int element, int maxElement) {
    int excess = element - maxElement;
    return maxElement + (excess & (excess >> 31));
  }

  /**
   * Replaces each of the first {@code count} elements by an ancestor, which is usually its root.
   * Values above {@code maxElement} count as {@code maxElement}.
   */
  void findAncestors(int[] elements, int count, int maxElement) {
    for (int index = 0; index < count; index++) {
      int element = clampElement(elements[index], maxElement);
      int ancestor = findAncestor(element);
      parents[element] = ancestor;
      elements[index] = ancestor;
    }
  }

  /**
   * Merges the sets of two distinct roots, and returns the lower of their ranks. The root of higher
   * rank remains a root.
   */
  int linkRoots(int first, int second) {
    int difference = ranks[first] - ranks[second];
    int swap = (first ^ second) & (difference >> 31);
    int root = first ^ swap;
    int child = second ^ swap;
    parents[child] = root;
    ranks[root] = (byte) (ranks[root] + 1 - ((difference | -difference) >>> 31));
    return ranks[child];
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
