package io.deltaspan.common;

import java.util.Objects;

/** Random access to a {@link PatchedColumn}, in the array of the reader that opened it. */
public final class PatchedView {
  public static final int BLOCK_LENGTH = ByteWriter.BLOCK_LENGTH;

  /** Belongs to one thread. */
  public final class BlockReader {
    private final PatchedColumn codec = new PatchedColumn(BLOCK_LENGTH);

    /** Unpacks a block of 256 values, or the shorter last one, and returns its length. */
    public int unpackBlock(int block, long[] output) {
      return unpackBlock(block, output, 0);
    }

    /** Like the other form, to {@code output} from {@code offset}. */
    public int unpackBlock(int block, long[] output, int offset) {
      codec.readBlock(content.copyAt(blockPositions[block]), output, offset, getBlockLength(block));
      return getBlockLength(block);
    }
  }

  private final ByteReader content;
  private final int length;
  private final int[] blockPositions;

  /** Skips the column in {@code input}. */
  public PatchedView(ByteReader input) {
    length = input.getVarInt();
    content = input.copyAt(input.getPosition());
    blockPositions = new int[Math.ceilDiv(length, BLOCK_LENGTH)];
    for (int block = 0; block < blockPositions.length; block++) {
      blockPositions[block] = input.getPosition();
      var _ = input.getVarLong();
      int width = input.getByte();
      int exceptionCount = input.getByte();
      input.skipBytes(ByteWriter.countPackedBytes(getBlockLength(block), width, Long.BYTES));
      if (exceptionCount > 0) {
        int highWidth = input.getByte();
        input.skipBytes(exceptionCount + ByteWriter.countPackedBytes(exceptionCount, highWidth, 1));
      }
    }
  }

  public int getLength() {
    return length;
  }

  public int countBlocks() {
    return blockPositions.length;
  }

  private int getBlockLength(int block) {
    return Math.min(BLOCK_LENGTH, length - block * BLOCK_LENGTH);
  }

  public long getValue(int index) {
    int block = Objects.checkIndex(index, length) / BLOCK_LENGTH;
    ByteReader input = content.copyAt(blockPositions[block]);
    long minimum = input.getVarLong();
    int width = input.getByte();
    int exceptionCount = input.getByte();
    long value = minimum + input.peekBits(index % BLOCK_LENGTH * width, width);
    if (exceptionCount == 0) {
      return value;
    }
    input.skipBytes(ByteWriter.countPackedBytes(getBlockLength(block), width, Long.BYTES));
    int highWidth = input.getByte();
    for (int exception = 0; exception < exceptionCount; exception++) {
      if (input.getByte() == index % BLOCK_LENGTH) {
        input.skipBytes(exceptionCount - exception - 1);
        return value + (input.peekBits(exception * highWidth, highWidth) << width);
      }
    }
    return value;
  }
}
