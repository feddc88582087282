package io.deltaspan.common;

/**
 * Addresses a part by its layer and its index in that layer. In layer 0 the id equals the index.
 * The parts of one index are stored on the same nodes in all layers.
 */
public final class PartId {
  private static final int INDEX_BITS = 24;

  private PartId() {}

  public static int pack(int layer, int index) {
    if (index >>> INDEX_BITS != 0 || layer >>> (Integer.SIZE - 1 - INDEX_BITS) != 0) {
      throw new IllegalArgumentException("no part id for layer " + layer + " and index " + index);
    }
    return layer << INDEX_BITS | index;
  }

  public static int getLayer(int partId) {
    return partId >>> INDEX_BITS;
  }

  public static int getIndex(int partId) {
    return partId & ((1 << INDEX_BITS) - 1);
  }
}
