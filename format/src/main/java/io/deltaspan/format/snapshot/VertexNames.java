package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.format.PartSource;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The text ids of one cell in UTF-8, by local index, mirrors and ghosts included.
 *
 * @param offsets the start of each name in {@code bytes}, then the end of the last
 */
public record VertexNames(byte[] bytes, int[] offsets) {
  /** The copies of a cell's names that exist while they are collected, encoded and sent. */
  public static final long WRITING_COPY_COUNT = 5;

  private static final int FORMAT_VERSION = 1;

  /** The first block of the packed lengths, which lies within {@link #HEAD_BYTES}. */
  private static final int SAMPLE_LENGTH = 256;

  private static final int HEAD_BYTES = 1024;

  public static VertexNames fromNames(List<String> names) {
    ByteWriter output = new ByteWriter();
    int[] offsets = new int[names.size() + 1];
    for (int index = 0; index < names.size(); index++) {
      byte[] name = names.get(index).getBytes(StandardCharsets.UTF_8);
      offsets[index + 1] = output.putBytes(name, 0, name.length).getSize();
    }
    return new VertexNames(output.toByteArray(), offsets);
  }

  /** Returns the mean length of the first names in the part {@code partId}, from one short read. */
  public static long estimateMeanLength(PartSource parts, int partId) {
    ByteReader input =
        FormatVersion.openPart(
            parts.readRange(partId, 0, HEAD_BYTES), "vertex names", FORMAT_VERSION);
    long[] lengths = new long[Math.min(input.getVarInt(), SAMPLE_LENGTH)];
    input.getPackedBlocks(lengths, 0, lengths.length);
    return Math.ceilDiv(Arrays.stream(lengths).sum(), Math.max(1, lengths.length));
  }

  public int getLength(int localIndex) {
    return offsets[localIndex + 1] - offsets[localIndex];
  }

  public int findMaxLength() {
    return IntStream.range(0, offsets.length - 1).map(this::getLength).max().orElse(0);
  }

  public String getName(int localIndex) {
    return new String(bytes, offsets[localIndex], getLength(localIndex), StandardCharsets.UTF_8);
  }

  public long getMemoryBytes() {
    return bytes.length + 4L * offsets.length;
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(bytes.length + offsets.length).putByte(FORMAT_VERSION);
    output.putPackedColumn(offsets.length - 1, this::getLength);
    return output.putByteArray(bytes).toByteArray();
  }

  public static VertexNames decode(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "vertex names", FORMAT_VERSION);
    int[] lengths = input.getPackedInts();
    int[] offsets = new int[lengths.length + 1];
    for (int index = 0; index < lengths.length; index++) {
      offsets[index + 1] = offsets[index] + lengths[index];
    }
    return new VertexNames(input.getByteArray(), offsets);
  }
}
