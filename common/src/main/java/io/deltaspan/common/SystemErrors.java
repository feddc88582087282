package io.deltaspan.common;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Recognizes errors for which the JDK has no exception type. It reports only the C library's
 * message, in the language of the process.
 */
public final class SystemErrors {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = "Linux".equals(System.getProperty("os.name")) ? 122 : 69;
  private static final MethodHandle STRERROR =
      DurableFiles.linkFunction(
          "strerror", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT));

  private SystemErrors() {}

  /** Returns whether {@code failure} is ENOSPC or EDQUOT, in this process's language or English. */
  public static boolean isDiskFull(IOException failure) {
    String message = failure.toString().toLowerCase(Locale.ROOT);
    return Stream.of(
            describeError(ENOSPC),
            describeError(EDQUOT),
            "no space left on device",
            "quota exceeded")
        .anyMatch(text -> message.contains(text.toLowerCase(Locale.ROOT)));
  }

  /** Synchronized, since {@code strerror} may reuse its buffer. */
  @SuppressWarnings("restricted")
  private static synchronized String describeError(int errorNumber) {
    try {
      MemorySegment text =
          ((MemorySegment) STRERROR.invokeExact(errorNumber)).reinterpret(Integer.MAX_VALUE);
      // MemorySegment.getString refuses the charsets of some locales, such as EUC-JP.
      long length = 0;
      while (text.get(ValueLayout.JAVA_BYTE, length) != 0) {
        length++;
      }
      return new String(
          text.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE),
          Charset.forName(System.getProperty("sun.jnu.encoding"), Charset.defaultCharset()));
    } catch (Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw DeltaspanException.from(failure);
    }
  }
}
