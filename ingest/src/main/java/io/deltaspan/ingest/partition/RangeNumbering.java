package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.format.snapshot.VertexRange;

/**
 * Computes the handles of ids that fill a range, without any message. The range is cut into blocks
 * with one id per slot, and each block is rotated by a hash, so that no pattern in the ids favors a
 * worker.
 */
final class RangeNumbering implements VertexNumbering {
  private final VertexRange range;
  private final WorkerShares shares;
  private final HandleCodec codec;
  private final int rank;
  private final int slotCount;

  /** Divides offsets below 2^46 by {@code slotCount} in one multiplication. */
  private final long reciprocal;

  /** For each slot, twice in a row: its handle in block 0, and the handles' step between blocks. */
  private final long[] firstHandles;

  private final long[] handleSteps;

  RangeNumbering(VertexRange range, WorkerShares shares, HandleCodec codec, int rank) {
    this.range = range;
    this.shares = shares;
    this.codec = codec;
    this.rank = rank;
    slotCount = shares.getSlotCount();
    reciprocal = Long.MAX_VALUE / slotCount + 1;
    firstHandles = new long[2 * slotCount];
    handleSteps = new long[2 * slotCount];
    for (int position = 0; position < 2 * slotCount; position++) {
      int slot = position % slotCount;
      int owner = shares.getRankOfSlot(slot);
      firstHandles[position] = codec.pack(owner, slot - shares.getFirstSlot(owner));
      handleSteps[position] = codec.pack(0, shares.getWeight(owner));
    }
  }

  @Override
  public int getOwner(long vertexId) {
    return codec.getOwner(computeHandle(vertexId));
  }

  @Override
  public int getIndexCount() {
    return Math.toIntExact(Math.ceilDiv(range.vertexCount(), slotCount) * shares.getWeight(rank));
  }

  @Override
  public long[] takeVertexIds() {
    int weight = shares.getWeight(rank);
    long[] ids = new long[getIndexCount()];
    for (int index = 0; index < ids.length; index++) {
      long block = index / weight;
      int slot = shares.getFirstSlot(rank) + index % weight;
      ids[index] =
          range.firstId()
              + block * slotCount
              + Math.floorMod(slot - computeRotation(block), slotCount);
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
    long offset = vertexId - range.firstId();
    long block = Math.unsignedMultiplyHigh(2 * offset, reciprocal);
    int position = (int) (offset - block * slotCount) + computeRotation(block);
    return firstHandles[position] + block * handleSteps[position];
  }

  private int computeRotation(long block) {
    return Hashing.selectBucket(block, slotCount);
  }
}
