package io.deltaspan.storage;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Hashing;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes the content of an artifact. It is stored as the artifact's last part, so that the
 * catalog holds nothing for each part.
 *
 * @param entries by part index
 */
public record Manifest(List<Entry> entries) {
  /**
   * One part.
   *
   * @param artifactId the artifact whose part of the same index has the content: the manifest's
   *     own, or one whose manifest has the size and the digest, which are then 0 here
   */
  public record Entry(long artifactId, int sizeBytes, long digest) {}

  private static final int FORMAT_VERSION = 1;

  /** Describes an artifact with {@code parts}, which are ordered by index. */
  public static Manifest describeParts(long artifactId, List<PartPlacement> parts) {
    return new Manifest(
        parts.stream()
            .map(part -> new Entry(part.resolveOrigin(artifactId), part.sizeBytes(), part.digest()))
            .toList());
  }

  /** Returns the first 64 bits of the SHA-256 of {@code content}, as a little-endian number. */
  public static long computeDigest(byte[] content) {
    return new ByteReader(Hashing.computeSha256(content)).getLong();
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION);
    output.putPackedColumn(entries.size(), index -> entries.get(index).artifactId());
    output.putPackedColumn(entries.size(), index -> entries.get(index).sizeBytes());
    entries.forEach(entry -> output.putLong(entry.digest()));
    return output.toByteArray();
  }

  public static Manifest decode(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "a manifest", FORMAT_VERSION);
    long[] artifactIds = input.getPackedLongs();
    int[] sizes = input.getPackedInts();
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < sizes.length; index++) {
      entries.add(new Entry(artifactIds[index], sizes[index], input.getLong()));
    }
    return new Manifest(entries);
  }
}
