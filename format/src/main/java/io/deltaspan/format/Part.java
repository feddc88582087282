package io.deltaspan.format;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Hashing;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The container of version 2 of a stored part: named sections, and feature flags. A reader skips a
 * section that it does not know and refuses a flag that it does not know, so a layout can grow
 * without another version. The blob around the part has the checksums.
 *
 * <pre>
 * version         one byte
 * header length   32 bits, so that the header and one section can be read as ranges
 * feature flags   a count, and each name
 * section table   a count, and each name with its offset after the header and its length
 * sections
 * </pre>
 */
public final class Part {
  /** The first version of any part that is in this container. */
  public static final int FORMAT_VERSION = 2;

  /** The section that {@link Writer#addDigest} writes. */
  public static final String DIGEST = "digest";

  private static final int MAX_HEADER_BYTES = 4096;

  /** The bytes of a section within its part. */
  public record Range(int offset, int length) {}

  private final String formatName;
  private final byte[] content;
  private final Map<String, Range> sections = new HashMap<>();

  /** Collects the sections of a part. */
  public static final class Writer {
    private final SortedSet<String> features = new TreeSet<>();
    private final Map<String, ByteWriter> sections = new LinkedHashMap<>();

    /** Makes readers that lack {@code feature} refuse the part, since they would misread it. */
    public void requireFeature(String feature) {
      features.add(feature);
    }

    /** Returns the output for the content of the section. */
    public ByteWriter openSection(String name) {
      return sections.computeIfAbsent(name, _ -> new ByteWriter());
    }

    /** Adds a section with 128 bits of the SHA-256 of the sections so far, and returns them. */
    public UUID addDigest() {
      MessageDigest sha256 = Hashing.createSha256();
      for (ByteWriter section : sections.values()) {
        sha256.update(new ByteWriter().putInt(section.getSize()).toByteArray());
        sha256.update(section.getArray(), 0, section.getSize());
      }
      UUID digest = new ByteReader(sha256.digest()).getUuid();
      openSection(DIGEST).putUuid(digest);
      return digest;
    }

    public byte[] encode() {
      ByteWriter header = new ByteWriter().putVarLong(features.size());
      features.forEach(header::putString);
      header.putVarLong(sections.size());
      int offset = 0;
      for (Map.Entry<String, ByteWriter> section : sections.entrySet()) {
        int length = section.getValue().getSize();
        header.putString(section.getKey()).putVarLong(offset).putVarLong(length);
        offset = Math.addExact(offset, length);
      }
      ByteWriter output = new ByteWriter(1 + Integer.BYTES + header.getSize() + offset);
      output.putByte(FORMAT_VERSION).putInt(header.getSize());
      output.putBytes(header.getArray(), 0, header.getSize());
      sections.values().forEach(bytes -> output.putBytes(bytes.getArray(), 0, bytes.getSize()));
      return output.getArray();
    }
  }

  /** Reads the header, and fails if the part requires more than {@code supportedFeatures}. */
  public Part(byte[] content, String formatName, Set<String> supportedFeatures) {
    this(content, formatName, supportedFeatures::contains);
  }

  private Part(byte[] content, String formatName, Predicate<String> isSupported) {
    this.content = content;
    this.formatName = formatName;
    ByteReader header = FormatVersion.openPart(content, formatName, FORMAT_VERSION);
    int bodyOffset = header.getInt() + header.getPosition();
    for (int count = header.getVarInt(); count > 0; count--) {
      String feature = header.getString();
      if (!isSupported.test(feature)) {
        throw createFailure("requires the feature " + feature + ", which this release lacks");
      }
    }
    for (int count = header.getVarInt(); count > 0; count--) {
      sections.put(
          header.getString(), new Range(bodyOffset + header.getVarInt(), header.getVarInt()));
    }
  }

  /**
   * Reads one section without the rest of its part, and without checking the features. Returns
   * nothing if the part lacks it or has version 1.
   */
  public static Optional<ByteReader> readSection(PartSource parts, int partIndex, String name) {
    return Optional.ofNullable(readRanges(parts, partIndex).get(name))
        .map(range -> new ByteReader(parts.readRange(partIndex, range.offset(), range.length())));
  }

  /** Reads only the header, and returns the range of each section; none for version 1. */
  public static Map<String, Range> readRanges(PartSource parts, int partId) {
    return parseRanges(parts.readRange(partId, 0, MAX_HEADER_BYTES), partId);
  }

  /** The same, from a prefix of the part that has its {@code header}. */
  public static Map<String, Range> parseRanges(byte[] header, int partId) {
    return header[0] == 1
        ? Map.of()
        : new Part(header, "part " + partId, (String _) -> true).sections;
  }

  public boolean hasSection(String name) {
    return sections.containsKey(name);
  }

  public ByteReader openSection(String name) {
    Range range = sections.get(name);
    if (range == null) {
      throw createFailure("has no section " + name);
    }
    return new ByteReader(content, range.offset(), range.length());
  }

  private DeltaspanException createFailure(String reason) {
    return new DeltaspanException(ErrorCode.INTERNAL, formatName + " " + reason);
  }
}
