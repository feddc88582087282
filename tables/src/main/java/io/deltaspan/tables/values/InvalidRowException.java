package io.deltaspan.tables.values;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** A fault in one line. The catcher knows the file and the line number, and adds them. */
public final class InvalidRowException extends RuntimeException {
  private static final int MAX_QUOTED_LENGTH = 80;

  public InvalidRowException(String cause) {
    super(cause);
  }

  /** Returns the error that the user sees for {@code cause} at a one-based line of a file. */
  public static DeltaspanException createError(String fileName, long lineNumber, String cause) {
    return createError(describeLine(fileName, lineNumber) + ": " + cause);
  }

  public static DeltaspanException createError(String message) {
    return new DeltaspanException(ErrorCode.INVALID_INPUT, message);
  }

  public static String describeLine(String fileName, long lineNumber) {
    return fileName + ", line " + lineNumber;
  }

  /** Quotes user text for a message: shortened, and without control characters. */
  public static String quoteText(String text) {
    String shortened =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return "'" + shortened.replaceAll("\\p{Cc}", " ") + "'";
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
