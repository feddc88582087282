package io.deltaspan.storage;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.PartId;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes the parts that an artifact has written; a shared part is in the manifest of its origin.
 * It is stored as the artifact's last part, so that the catalog holds nothing for each part.
 *
 * @param entries by ascending part index
 */
public record Manifest(List<Entry> entries) {
  /** One written part. */
  public record Entry(int partIndex, int sizeBytes, long digest) {}

  private static final int FORMAT_VERSION = 2;

  /** Has an entry for every part, with its origin's id in place of its index. */
  private static final int RELEASED_VERSION = 1;

  /** Describes the written {@code parts} of one layer, which are ordered by index. */
  public static Manifest describeParts(List<PartPlacement> parts) {
    return new Manifest(
        parts.stream()
            .map(part -> new Entry(PartId.getIndex(part.partId()), part.sizeBytes(), part.digest()))
            .toList());
  }

  /** Returns the first 64 bits of the SHA-256 of {@code content}, as a little-endian number. */
  public static long computeDigest(byte[] content) {
    return new ByteReader(Hashing.computeSha256(content)).getLong();
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION);
    output.putPackedColumn(entries.size(), index -> entries.get(index).partIndex());
    output.putPackedColumn(entries.size(), index -> entries.get(index).sizeBytes());
    entries.forEach(entry -> output.putLong(entry.digest()));
    return output.toByteArray();
  }

  public static Manifest decode(long artifactId, byte[] content) {
    ByteReader input = new ByteReader(content);
    int version = input.getByte();
    boolean isReleased = version == RELEASED_VERSION;
    FormatVersion.check("a manifest", version, isReleased ? RELEASED_VERSION : FORMAT_VERSION);
    long[] keys = input.getPackedLongs();
    int[] sizes = input.getPackedInts();
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < sizes.length; index++) {
      long digest = input.getLong();
      if (!isReleased || keys[index] == artifactId) {
        entries.add(new Entry(isReleased ? index : (int) keys[index], sizes[index], digest));
      }
    }
    return new Manifest(entries);
  }
}
