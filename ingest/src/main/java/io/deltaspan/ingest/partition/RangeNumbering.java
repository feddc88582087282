package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.format.snapshot.VertexRange;

/**
 * Computes the handles of ids that fill a range, without any message. The range is cut into blocks
 * with one id per slot, and each block is rotated by a hash, so that no pattern in the ids favors a
 * worker.
 */
record RangeNumbering(VertexRange range, WorkerShares shares, HandleCodec codec, int rank)
    implements VertexNumbering {
  @Override
  public int getOwner(long vertexId) {
    return codec.getOwner(computeHandle(vertexId));
  }

  @Override
  public int getIndexCount() {
    return Math.toIntExact(
        Math.ceilDiv(range.vertexCount(), shares.getSlotCount()) * shares.getWeight(rank));
  }

  @Override
  public long[] takeVertexIds() {
    int slotCount = shares.getSlotCount();
    int weight = shares.getWeight(rank);
    long[] ids = new long[getIndexCount()];
    for (int index = 0; index < ids.length; index++) {
      long block = index / weight;
      int slot = shares.getFirstSlot(rank) + index % weight;
      ids[index] =
          range.firstId()
              + block * slotCount
              + Math.floorMod(slot - Hashing.selectBucket(block, slotCount), slotCount);
    }
    return ids;
  }

  @Override
  public void convertToHandles(long[] endpoints, int count) {
    for (int row = 0; row < count; row++) {
      endpoints[row] = computeHandle(endpoints[row]);
    }
  }

  private long computeHandle(long vertexId) {
    int slotCount = shares.getSlotCount();
    long offset = vertexId - range.firstId();
    long block = offset / slotCount;
    int slot =
        (int) (offset - block * slotCount) + Hashing.selectBucket(block, slotCount) - slotCount;
    slot += (slot >> 31) & slotCount;
    int owner = shares.getRankOfSlot(slot);
    return codec.pack(
        owner, (int) block * shares.getWeight(owner) + slot - shares.getFirstSlot(owner));
  }
}
