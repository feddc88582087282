package io.deltaspan.tables.compression;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.schema.SchemaResolver;
import io.deltaspan.tables.values.InvalidRowException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.compress.MemoryLimitException;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;

/** Turns compressed and UTF-16 files, which can only be read from their start, into plain text. */
public final class TextDecoder {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int TRANSCODED_CHAR_COUNT = 8192;
  private static final char NONCHARACTER = '\uffff';
  private static final int SIGNATURE_BYTES = 10;
  private static final int MAX_INSPECTED_BYTES = 512;
  private static final Pattern GZIP = Pattern.compile("\\x1f\\x8b");

  /** A frame, or the skippable frame with which pzstd begins. */
  private static final Pattern ZSTD = Pattern.compile("\\x28\\xb5\\x2f\\xfd|[P-_]\\x2a\\x4d\\x18");

  private static final Pattern PARALLEL_ZSTD = Pattern.compile("P\\x2a\\x4d\\x18\\x04\\x00");

  /** The header of a member of bgzip, whose last member is always empty. */
  private static final Pattern BGZF = Pattern.compile("(?s)\\x1f\\x8b\\x08\\x04.{8}BC\\x02\\x00");

  private static final Pattern XZ = Pattern.compile("\\xfd7zX");

  /** The header, and the start of a block or the end of an empty stream. */
  private static final Pattern BZIP2 = Pattern.compile("BZh[1-9](1AY&SY|\\x17rE8P\\x90)");

  private static final Pattern UTF_16 = Pattern.compile("\\xff\\xfe|\\xfe\\xff");

  private interface TextReader {
    void readText(InputStream text, boolean isUtf16) throws IOException;
  }

  private TextDecoder() {}

  /** Returns whether a file that starts with {@code head} needs {@link #decodeFile}. */
  public static boolean isEncoded(byte[] head) {
    return isCompressed(head) || hasSignature(head, UTF_16);
  }

  /** Returns the bit offset of the first block of a gzip file whose content is not UTF-16. */
  public static Optional<Long> findFirstGzipBlock(FileContent file) {
    return GzipSegment.findFirstBlock(file.readRange(0, SchemaResolver.HEAD_SIZE_BYTES))
        .filter(
            _ -> {
              boolean[] isUtf8 = {false};
              readDecompressed(file, 0, (_, isUtf16) -> isUtf8[0] = !isUtf16);
              return isUtf8[0];
            });
  }

  public static boolean isParallelZstd(FileContent file) {
    return hasSignature(file.readRange(0, SIGNATURE_BYTES), PARALLEL_ZSTD);
  }

  private static void requireEndMarker(FileContent file) throws IOException {
    // A member ends with the size of its text.
    if (hasSignature(file.readRange(0, MAX_INSPECTED_BYTES), BGZF)
        && ByteBuffer.wrap(file.readRange(file.getSizeBytes() - Integer.BYTES, Integer.BYTES))
                .getInt()
            != 0) {
      throw new EOFException("it lacks the empty member with which bgzip ends a file");
    }
  }

  private static boolean isCompressed(byte[] head) {
    return Stream.of(GZIP, ZSTD, XZ, BZIP2).anyMatch(signature -> hasSignature(head, signature));
  }

  /**
   * Returns whether {@code file} is empty, or is uncompressed text whose last line has no ending.
   * Parquet has its own end marker, and compressed text is checked once it is decoded.
   */
  public static boolean lacksFinalNewline(FileContent file) {
    byte[] head = file.readRange(0, MAX_INSPECTED_BYTES);
    boolean isUtf16 = hasSignature(head, UTF_16);
    if (isCompressed(head) || (!isUtf16 && decodeBytes(head).indexOf(0) >= 0)) {
      return false;
    }
    String tail = decodeBytes(file.readRange(Math.max(0, file.getSizeBytes() - 2), 2));
    return !tail.matches(!isUtf16 ? "(?s).?[\r\n]" : head[0] == -1 ? "[\r\n]\0" : "\0[\r\n]");
  }

  /**
   * Writes the text of {@code file}. Throws INVALID_INPUT if it is truncated or damaged, or if its
   * compression window needs more than {@code maxWindowBytes}.
   */
  public static void decodeFile(FileContent file, OutputStream output, long maxWindowBytes) {
    readDecompressed(
        file,
        maxWindowBytes,
        (text, isUtf16) -> {
          if (isUtf16) {
            transcodeText(file.getName(), text, output, Long.MAX_VALUE);
          } else {
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int length; (length = text.read(buffer)) >= 0; ) {
              output.write(buffer, 0, length);
            }
          }
        });
  }

  /** Returns the first {@code maxBytes} of the text of {@code file}, or all if it has fewer. */
  public static byte[] decodeHead(FileContent file, int maxBytes, long maxWindowBytes) {
    ByteArrayOutputStream head = new ByteArrayOutputStream();
    readDecompressed(
        file,
        maxWindowBytes,
        (text, isUtf16) -> {
          if (isUtf16) {
            transcodeText(file.getName(), text, head, maxBytes);
          } else {
            head.write(text.readNBytes(maxBytes));
          }
        });
    return Arrays.copyOf(head.toByteArray(), Math.min(head.size(), maxBytes));
  }

  /** Writes UTF-16 as UTF-8, until at least {@code minCharCount} characters are written. */
  private static void transcodeText(
      String fileName, InputStream text, OutputStream output, long minCharCount)
      throws IOException {
    // A decoder that reports malformed input does not return the text before it, nor its line.
    Reader reader =
        new InputStreamReader(
            text,
            StandardCharsets.UTF_16
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(NONCHARACTER)));
    Writer writer = new OutputStreamWriter(output, StandardCharsets.UTF_8);
    char[] buffer = new char[TRANSCODED_CHAR_COUNT];
    long lineNumber = 1;
    long charCount = 0;
    for (int length;
        charCount <= minCharCount && (length = reader.read(buffer)) >= 0;
        charCount += length) {
      for (int index = 0; index < length; index++) {
        lineNumber += buffer[index] == '\n' ? 1 : 0;
        if (buffer[index] == NONCHARACTER) {
          throw InvalidRowException.createError(
              fileName,
              lineNumber,
              "the UTF-16 text is malformed, as when a field or the file is cut inside a character; correct the line");
        }
      }
      writer.write(buffer, 0, length);
    }
    writer.flush();
  }

  private static void readDecompressed(FileContent file, long maxWindowBytes, TextReader reader) {
    try (InputStream text =
        new BufferedInputStream(openDecompressed(file, maxWindowBytes), BUFFER_BYTES)) {
      text.mark(SIGNATURE_BYTES);
      boolean isUtf16 = hasSignature(text.readNBytes(SIGNATURE_BYTES), UTF_16);
      text.reset();
      reader.readText(text, isUtf16);
    } catch (MemoryLimitException e) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "%s: its compression window exceeds the %d MiB that one worker may use; decompress the file, or compress it with a lower level and without a long window"
              .formatted(file.getName(), e.getMemoryLimitInKb() >> 10),
          e);
    } catch (IOException e) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          file.getName()
              + ": the compressed file is truncated or damaged ("
              + Objects.requireNonNullElse(e.getMessage(), "unexpected end")
              + ")",
          e);
    }
  }

  private static InputStream openDecompressed(FileContent file, long maxWindowBytes)
      throws IOException {
    byte[] head = file.readRange(0, SIGNATURE_BYTES);
    if (hasSignature(head, ZSTD)) {
      return new ZstdFileStream(file, maxWindowBytes);
    }
    InputStream input = new BufferedInputStream(file.openStream(), BUFFER_BYTES);
    if (hasSignature(head, GZIP)) {
      requireEndMarker(file);
      // The JDK's reader takes a truncated or damaged header of a later member for the end.
      return GzipCompressorInputStream.builder()
          .setInputStream(input)
          .setDecompressConcatenated(true)
          .get();
    }
    if (hasSignature(head, XZ)) {
      return XZCompressorInputStream.builder()
          .setInputStream(input)
          .setDecompressConcatenated(true)
          .setMemoryLimitKiB((int) Math.min(Integer.MAX_VALUE, maxWindowBytes >> 10))
          .get();
    }
    return hasSignature(head, BZIP2) ? new BZip2CompressorInputStream(input, true) : input;
  }

  private static boolean hasSignature(byte[] head, Pattern signature) {
    return signature.matcher(decodeBytes(head)).lookingAt();
  }

  private static String decodeBytes(byte[] bytes) {
    return new String(
        bytes, 0, Math.min(bytes.length, MAX_INSPECTED_BYTES), StandardCharsets.ISO_8859_1);
  }
}
