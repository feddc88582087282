package io.deltaspan.tables;

import io.deltaspan.common.Hashing;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Identifies the bytes of a load's files, whatever their names. It is the word-wise sum of one
 * SHA-256 per block, so any workers can hash any blocks. docs/http-api.md defines it; snapshots
 * store it, so it must not change.
 */
public final class ContentDigest {
  public static final int BLOCK_BYTES = 1 << 20;
  public static final int WORD_COUNT = 4;

  /** An array of a whole block would be large enough to make the heap grow. */
  private static final int BUFFER_BYTES = BLOCK_BYTES / 4;

  private ContentDigest() {}

  /** Returns the digest of {@code files}, which it reads on all processors. */
  public static String digestFiles(List<? extends FileContent> files) {
    return formatWords(
        IntStream.range(0, files.size())
            .parallel()
            .mapToObj(
                fileIndex ->
                    LongStream.range(0, countBlocks(files.get(fileIndex)))
                        .parallel()
                        .mapToObj(block -> digestBlock(files.get(fileIndex), fileIndex, block))
                        .reduce(new long[WORD_COUNT], ContentDigest::addWords))
            .reduce(new long[WORD_COUNT], ContentDigest::addWords));
  }

  public static long countBlocks(FileContent file) {
    return Math.ceilDiv(file.getSizeBytes(), BLOCK_BYTES);
  }

  public static long[] digestBlock(FileContent file, int fileIndex, long blockIndex) {
    MessageDigest digest = startBlock(fileIndex, blockIndex);
    long start = blockIndex * BLOCK_BYTES;
    long end = Math.min(file.getSizeBytes(), start + BLOCK_BYTES);
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, end - start));
    for (long offset = start; offset < end; offset += BUFFER_BYTES) {
      int length = (int) Math.min(BUFFER_BYTES, end - offset);
      file.readFully(offset, buffer.clear().limit(length));
      digest.update(buffer.array(), 0, length);
    }
    return finishBlock(digest);
  }

  /** Returns the digest to which the caller adds the block's bytes. */
  public static MessageDigest startBlock(int fileIndex, long blockIndex) {
    MessageDigest digest = Hashing.createSha256();
    digest.update(ByteBuffer.allocate(16).putLong(fileIndex).putLong(blockIndex).array());
    return digest;
  }

  public static long[] finishBlock(MessageDigest digest) {
    long[] words = new long[WORD_COUNT];
    ByteBuffer.wrap(digest.digest()).asLongBuffer().get(words);
    return words;
  }

  public static long[] addWords(long[] left, long[] right) {
    return IntStream.range(0, WORD_COUNT).mapToLong(index -> left[index] + right[index]).toArray();
  }

  public static String formatWords(long[] words) {
    return String.join("", LongStream.of(words).mapToObj(HexFormat.of()::toHexDigits).toList());
  }
}
