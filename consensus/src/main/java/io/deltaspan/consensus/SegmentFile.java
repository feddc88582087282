package io.deltaspan.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A log segment of Ratis: a header, then for each entry its length, the entry and a CRC-32C of
 * both, then zeros. The reader of Ratis cannot look past a damaged entry, and deletes files.
 *
 * @param lastIndex {@link Long#MAX_VALUE} for an open segment
 */
record SegmentFile(Path path, long firstIndex, long lastIndex) {
  /**
   * Invalid bytes that valid entries follow.
   *
   * @param index the first entry that is unreadable
   * @param laterIndex the last valid entry after it
   * @param mayBeTorn whether a power loss before the last sync can have left it: a disk persists
   *     the sectors of one write in any order, and the others keep their zeros
   * @param laterCommit the last commit that the entries after it record
   */
  record Gap(long index, long laterIndex, boolean mayBeTorn, @Nullable TermIndex laterCommit) {}

  private record Frame(LogEntryProto entry, int endOffset) {}

  /** Ratis syncs a segment after this many entries at the latest. */
  static final int MAX_UNSYNCED_ENTRY_COUNT = 128;

  private static final int SECTOR_BYTES = 512;

  private static final Pattern NAME =
      Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

  // An entry starts with these two fields, neither of which is ever 0.
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;
  private static final int INDEX_TAG = LogEntryProto.INDEX_FIELD_NUMBER << 3;

  static Optional<SegmentFile> parseName(Path path) {
    Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
    if (!name.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        name.group(1) != null
            ? new SegmentFile(path, Long.parseLong(name.group(1)), Long.MAX_VALUE)
            : new SegmentFile(path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
  }

  /**
   * Passes the entries up to the first invalid one to {@code consumer}, and describes the valid
   * entries after that, if there are any.
   */
  Optional<Gap> readEntries(Consumer<LogEntryProto> consumer) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    boolean isContiguous = Arrays.equals(Arrays.copyOf(bytes, HEADER.length), HEADER);
    boolean mayBeTorn = isContiguous && lastIndex == Long.MAX_VALUE;
    long nextIndex = firstIndex;
    long laterIndex = 0;
    TermIndex laterCommit = null;
    int previousEnd = HEADER.length;
    for (int offset = HEADER.length; offset < bytes.length; ) {
      Frame frame = bytes[offset] == 0 ? null : parseFrame(bytes, offset);
      if (frame == null) {
        offset++;
        continue;
      }
      LogEntryProto entry = frame.entry();
      isContiguous &= offset == previousEnd && entry.getIndex() == nextIndex;
      if (isContiguous) {
        consumer.accept(entry);
        nextIndex++;
      } else {
        mayBeTorn &=
            offset == previousEnd
                ? entry.getIndex() == laterIndex + 1
                : hasUnwrittenSector(bytes, previousEnd, offset);
        laterIndex = Math.max(laterIndex, entry.getIndex());
        if (entry.hasMetadataEntry()) {
          // A leader's commit index is always that of an entry of its own term.
          laterCommit =
              TermIndex.valueOf(entry.getTerm(), entry.getMetadataEntry().getCommitIndex());
        }
      }
      offset = frame.endOffset();
      previousEnd = offset;
    }
    mayBeTorn &= laterIndex - nextIndex < MAX_UNSYNCED_ENTRY_COUNT;
    return laterIndex == 0
        ? Optional.empty()
        : Optional.of(new Gap(nextIndex, laterIndex, mayBeTorn, laterCommit));
  }

  /** Returns whether some sector that ends in the range has only zeros from {@code start} on. */
  private static boolean hasUnwrittenSector(byte[] bytes, int start, int end) {
    return IntStream.rangeClosed(start / SECTOR_BYTES + 1, end / SECTOR_BYTES)
        .map(sectorCount -> sectorCount * SECTOR_BYTES)
        .anyMatch(limit -> hasOnlyZeros(bytes, Math.max(start, limit - SECTOR_BYTES), limit));
  }

  private static boolean hasOnlyZeros(byte[] bytes, int start, int end) {
    return IntStream.range(start, end).allMatch(index -> bytes[index] == 0);
  }

  /** Frees the zeros after the last entry. Changes nothing if any other byte follows it. */
  void removePadding() throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int offset = HEADER.length;
    for (Frame frame; offset < bytes.length && (frame = parseFrame(bytes, offset)) != null; ) {
      offset = frame.endOffset();
    }
    if (hasOnlyZeros(bytes, offset, bytes.length)) {
      try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
        file.truncate(offset).force(true);
      }
    }
  }

  /** The cheap checks come first, since a search after damage tries every offset. */
  private @Nullable Frame parseFrame(byte[] bytes, int offset) {
    CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
    try {
      int length = input.readRawVarint32();
      int start = offset + input.getTotalBytesRead();
      if (length <= 0
          || length > bytes.length - start - Integer.BYTES
          || input.readRawByte() != TERM_TAG
          || input.readRawVarint64() <= 0
          || input.readRawByte() != INDEX_TAG
          || Long.compareUnsigned(input.readRawVarint64() - firstIndex, bytes.length) > 0) {
        return null;
      }
      int end = start + length;
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, offset, end - offset);
      return ByteBuffer.wrap(bytes).getInt(end) == (int) checksum.getValue()
          ? new Frame(LogEntryProto.parser().parseFrom(bytes, start, length), end + Integer.BYTES)
          : null;
    } catch (IOException _) {
      return null;
    }
  }
}
