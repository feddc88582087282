package io.deltaspan.common;

/** The version check of stored formats. */
public final class FormatVersion {
  private FormatVersion() {}

  /** Returns a reader positioned after the version byte that starts {@code content}. */
  public static ByteReader openPart(byte[] content, String formatName, int expectedVersion) {
    ByteReader input = new ByteReader(content);
    check(formatName, input.getByte(), expectedVersion);
    return input;
  }

  public static void check(String formatName, int version, int expectedVersion) {
    if (version != expectedVersion) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "%s has format version %d; this release reads version %d"
              .formatted(formatName, version, expectedVersion));
    }
  }
}
