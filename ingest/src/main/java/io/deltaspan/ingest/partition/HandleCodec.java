package io.deltaspan.ingest.partition;

/**
 * Packs an index and the number of its owner (a rank or a cell) into one dense long, a handle. The
 * owner takes the low bits, so handles are as short as the global count allows.
 */
record HandleCodec(int ownerBitCount) {
  static HandleCodec forOwnerCount(int ownerCount) {
    return new HandleCodec(Integer.SIZE - Integer.numberOfLeadingZeros(ownerCount - 1));
  }

  long pack(int owner, int index) {
    return (long) index << ownerBitCount | owner;
  }

  int getOwner(long handle) {
    return (int) handle & ((1 << ownerBitCount) - 1);
  }

  int getIndex(long handle) {
    return (int) (handle >>> ownerBitCount);
  }
}
