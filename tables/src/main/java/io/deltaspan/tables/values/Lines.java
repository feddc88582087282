package io.deltaspan.tables.values;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds lines in bytes. A line ends with LF, CRLF or CR. */
public final class Lines {
  public static final String COMMENTED_ROW_CAUSE =
      "the line may be a comment or a row that starts like one; remove the line, or quote its first field";

  private static final Pattern COMMENT_PREFIX =
      Pattern.compile("^(?!" + NullMarkers.SPREADSHEET_ERROR + ")(#+|%+|//|```\\w*\\s*$)");

  private static final Pattern FIRST_WORD = Pattern.compile("[^\\s,;:|\"]+");

  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");
  private static final char REPLACEMENT = '\ufffd';

  private Lines() {}

  /**
   * Returns whether {@code text} is a comment or a Markdown fence. An error such as #N/A is
   * neither.
   */
  public static boolean isComment(String text) {
    String stripped = text.stripLeading();
    // The test of the first character only saves time.
    return !stripped.isEmpty()
        && !Character.isLetterOrDigit(stripped.charAt(0))
        && COMMENT_PREFIX.matcher(stripped).lookingAt();
  }

  /** Returns whether {@code text} is a comment that could start with a text id, such as #12. */
  public static boolean isAmbiguousComment(String text) {
    String content = isComment(text) ? stripCommentPrefix(text) : "";
    return !content.isEmpty() && !Character.isWhitespace(content.charAt(0));
  }

  /** Returns whether the first word of {@code text} is a number or a null marker. */
  public static boolean startsWithId(String text) {
    Matcher word = FIRST_WORD.matcher(text);
    return word.find()
        && (NumberParser.isNumeric(word.group())
            || (!word.group().matches("\\W+") && NullMarkers.mayBeMissing(word.group())));
  }

  public static String stripCommentPrefix(String text) {
    return COMMENT_PREFIX.matcher(text.stripLeading()).replaceFirst("");
  }

  public static boolean isTerminator(int value) {
    return value == '\n' || value == '\r';
  }

  /**
   * Returns the offset of the first terminator from {@code start}, or the length of {@code bytes}.
   */
  public static int findTerminator(byte[] bytes, int start) {
    int offset = start;
    while (offset < bytes.length && !isTerminator(bytes[offset])) {
      offset++;
    }
    return offset;
  }

  /** Returns the start of the line after the one that ends at {@code end}. */
  public static int skipTerminator(byte[] bytes, int end) {
    boolean crlf = end + 1 < bytes.length && bytes[end] == '\r' && bytes[end + 1] == '\n';
    return Math.min(bytes.length, end + (crlf ? 2 : 1));
  }

  public static boolean isUtf8(byte[] bytes, int start, int end) {
    try {
      var _ =
          StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, start, end - start));
      return true;
    } catch (CharacterCodingException _) {
      return false;
    }
  }

  /** Throws unless {@code bytes[start, end)}, which {@code subject} names, is UTF-8. */
  public static void requireUtf8(byte[] bytes, int start, int end, String subject) {
    if (!isUtf8(bytes, start, end)) {
      throw new InvalidRowException(
          "%s %s is not UTF-8 text; save the file as UTF-8"
              .formatted(subject, InvalidRowException.quoteText(decodeText(bytes, start, end))));
    }
  }

  /**
   * Decodes UTF-8 without a byte order mark. Of other encodings it keeps only currency symbols, so
   * text that is stored or copied needs a check.
   */
  public static String decodeText(byte[] bytes, int start, int end) {
    String text = new String(bytes, start, end - start, StandardCharsets.UTF_8);
    if (text.indexOf(REPLACEMENT) >= 0) {
      text = decodeWithCurrencies(ByteBuffer.wrap(bytes, start, end - start));
    }
    return text.startsWith("\ufeff") ? text.substring(1) : text;
  }

  /** Follows each replacement character with the currency symbol of Windows-1252 that it hides. */
  private static String decodeWithCurrencies(ByteBuffer input) {
    CharBuffer output = CharBuffer.allocate(2 * input.remaining());
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    while (true) {
      CoderResult result = decoder.decode(input, output, true);
      if (!result.isError()) {
        return output.flip().toString();
      }
      char character = WINDOWS_1252.decode(input.slice(input.position(), 1)).get();
      output.put(REPLACEMENT);
      if (Character.getType(character) == Character.CURRENCY_SYMBOL) {
        // ISO 8859-15 has the euro sign in place of the generic one.
        output.put(character == '¤' ? '€' : character);
      }
      input.position(input.position() + result.length());
    }
  }

  /**
   * Returns the offset of the terminator that ends the record at {@code start}, skipping those in
   * quoted fields, or the length of {@code bytes}.
   */
  public static int findRecordEnd(byte[] bytes, int start, Separator separator) {
    boolean quoted = false;
    boolean quoteOpens = true;
    for (int offset = start; offset < bytes.length; offset++) {
      byte value = bytes[offset];
      if (quoted) {
        quoted = value != '"';
      } else if (isTerminator(value)) {
        return offset;
      } else if (value == '"' && quoteOpens) {
        quoted = true;
      } else {
        quoteOpens =
            separator.matches(value) || (quoteOpens && value == ' ' && separator != Separator.TAB);
      }
    }
    return bytes.length;
  }
}
