package io.deltaspan.format.snapshot;

/** A vertex's position in a snapshot, packed in a long: its owner cell and local index there. */
public final class VertexAddress {
  /** The address of an id that the snapshot does not contain. */
  public static final long ABSENT = -1;

  private VertexAddress() {}

  public static long pack(int cellIndex, int localIndex) {
    return (long) cellIndex << 32 | localIndex;
  }

  public static int getCellIndex(long address) {
    return (int) (address >>> 32);
  }

  public static int getLocalIndex(long address) {
    return (int) address;
  }
}
