package io.deltaspan.tables.edges;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Turns gzip, zstd and UTF-16 files, which can only be read from their start, into plain text. */
public final class TextDecoder {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int SIGNATURE_BYTES = 4;
  private static final Pattern GZIP = Pattern.compile("\\x1f\\x8b");

  /** A frame, or the skippable frame with which pzstd begins. */
  private static final Pattern ZSTD = Pattern.compile("\\x28\\xb5\\x2f\\xfd|[P-_]\\x2a\\x4d\\x18");

  private static final Pattern UTF_16 = Pattern.compile("\\xff\\xfe|\\xfe\\xff");

  private TextDecoder() {}

  /** Returns whether a file that starts with {@code head} needs {@link #decodeFile}. */
  public static boolean isEncoded(byte[] head) {
    return Stream.of(GZIP, ZSTD, UTF_16).anyMatch(signature -> hasSignature(head, signature));
  }

  /** Writes the text of {@code file}. Throws INVALID_INPUT if it is truncated or damaged. */
  public static void decodeFile(FileContent file, OutputStream output) {
    try (InputStream text = new BufferedInputStream(openDecompressed(file), BUFFER_BYTES)) {
      text.mark(SIGNATURE_BYTES);
      boolean isUtf16 = hasSignature(text.readNBytes(SIGNATURE_BYTES), UTF_16);
      text.reset();
      if (isUtf16) {
        Writer writer = new OutputStreamWriter(output, StandardCharsets.UTF_8);
        new InputStreamReader(text, StandardCharsets.UTF_16).transferTo(writer);
        writer.flush();
      } else {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int length; (length = text.read(buffer)) >= 0; ) {
          output.write(buffer, 0, length);
        }
      }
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

  private static InputStream openDecompressed(FileContent file) throws IOException {
    byte[] head = file.readRange(0, SIGNATURE_BYTES);
    if (hasSignature(head, ZSTD)) {
      return new ZstdFileStream(file);
    }
    InputStream input = new BufferedInputStream(file.openStream(), BUFFER_BYTES);
    if (hasSignature(head, GZIP)) {
      // The JDK's reader takes a truncated or damaged header of a later member for the end.
      return GzipCompressorInputStream.builder()
          .setInputStream(input)
          .setDecompressConcatenated(true)
          .get();
    }
    return input;
  }

  private static boolean hasSignature(byte[] head, Pattern signature) {
    int length = Math.min(head.length, SIGNATURE_BYTES);
    return signature.matcher(new String(head, 0, length, StandardCharsets.ISO_8859_1)).lookingAt();
  }
}
