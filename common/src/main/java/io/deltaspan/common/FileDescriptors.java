package io.deltaspan.common;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;

/** The descriptors that the process has inherited, of which the JDK exposes only 0 to 2. */
public final class FileDescriptors {
  private static final int SEEK_END = 2;

  private FileDescriptors() {}

  /** Moves the offset of {@code descriptor} to the end of its file. A pipe has no offset. */
  public static void seekToEnd(int descriptor) {
    FunctionDescriptor signature = FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);
    try {
      var _ =
          (long)
              DurableFiles.linkFunction("lseek", signature).invokeExact(descriptor, 0L, SEEK_END);
    } catch (Throwable failure) {
      throw DeltaspanException.from(failure);
    }
  }
}
