package io.deltaspan.storage;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.FormatVersion;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The framing of a blob on disk. Each block has its own checksum, so a range is verified without
 * reading the rest.
 *
 * <pre>
 * magic, version, content length, header checksum    4 bytes each
 * block checksums                                    4 bytes per 64 KiB of content
 * content
 * </pre>
 *
 * <p>Every checksum is a CRC32C that also covers the blob's id and the block's index, so a file
 * under the wrong name fails too.
 */
final class BlobFile {
  /** The file is not what was written. */
  static final class DamagedException extends IOException {
    DamagedException(String message) {
      super(message);
    }
  }

  private static final int MAGIC = 0x42505344;
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 16;
  private static final int BLOCK_BYTES = 1 << 16;

  private BlobFile() {}

  static void writeBlob(Path file, BlobId id, byte[] content) throws IOException {
    ByteWriter header =
        new ByteWriter().putInt(MAGIC).putInt(FORMAT_VERSION).putInt(content.length);
    header.putInt(computeChecksum(id, -1, header.getArray(), 0, header.getSize()));
    for (int start = 0; start < content.length; start += BLOCK_BYTES) {
      int length = Math.min(BLOCK_BYTES, content.length - start);
      header.putInt(computeChecksum(id, start / BLOCK_BYTES, content, start, length));
    }
    DurableFiles.writeFile(file, header.toByteArray(), content);
  }

  /** Reads and verifies {@code length} bytes at {@code offset}, or fewer where the content ends. */
  static byte[] readRange(Path file, BlobId id, int offset, int length) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      int contentLength = readContentLength(input, id);
      int start = Math.min(offset, contentLength);
      int end = start + Math.min(length, contentLength - start);
      int firstBlock = start / BLOCK_BYTES;
      int endBlock = Math.ceilDiv(end, BLOCK_BYTES);
      int base = firstBlock * BLOCK_BYTES;
      ByteReader checksums =
          new ByteReader(
              readBytes(input, HEADER_BYTES + 4L * firstBlock, 4 * (endBlock - firstBlock)));
      long contentStart = HEADER_BYTES + 4L * Math.ceilDiv(contentLength, BLOCK_BYTES);
      byte[] blocks =
          readBytes(
              input, contentStart + base, Math.min(endBlock * BLOCK_BYTES, contentLength) - base);
      for (int block = firstBlock; block < endBlock; block++) {
        int position = block * BLOCK_BYTES - base;
        int blockLength = Math.min(BLOCK_BYTES, blocks.length - position);
        if (checksums.getInt() != computeChecksum(id, block, blocks, position, blockLength)) {
          throw new DamagedException("checksum mismatch in block " + block);
        }
      }
      return blocks.length == end - start
          ? blocks
          : Arrays.copyOfRange(blocks, start - base, end - base);
    } catch (EOFException _) {
      throw new DamagedException("the file is truncated");
    }
  }

  private static int readContentLength(RandomAccessFile input, BlobId id) throws IOException {
    byte[] header = readBytes(input, 0, HEADER_BYTES);
    ByteReader fields = new ByteReader(header);
    int magic = fields.getInt();
    int version = fields.getInt();
    int contentLength = fields.getInt();
    if (magic != MAGIC || fields.getInt() != computeChecksum(id, -1, header, 0, HEADER_BYTES - 4)) {
      throw new DamagedException("checksum mismatch in the header");
    }
    FormatVersion.check("blob " + id, version, FORMAT_VERSION);
    return contentLength;
  }

  private static byte[] readBytes(RandomAccessFile input, long position, int length)
      throws IOException {
    byte[] bytes = new byte[length];
    input.seek(position);
    input.readFully(bytes);
    return bytes;
  }

  private static int computeChecksum(BlobId id, int block, byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        new ByteWriter()
            .putLong(id.artifactId())
            .putInt(id.partIndex())
            .putInt(block)
            .toByteArray());
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
