package io.deltaspan.common;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * The kernel's cache of file content. It hides a damaged or dead device until the next reboot, so
 * whatever verifies a stored file evicts it first.
 */
public final class PageCache {
  private static final class Functions {
    static final FunctionDescriptor OF_DESCRIPTOR =
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
    static final MethodHandle OPEN =
        DurableFiles.linkFunction(
            "open", OF_DESCRIPTOR.insertArgumentLayouts(0, ValueLayout.ADDRESS));
    static final MethodHandle ADVISE =
        DurableFiles.linkFunction(
            "posix_fadvise",
            OF_DESCRIPTOR.insertArgumentLayouts(
                0, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    static final MethodHandle CLOSE = DurableFiles.linkFunction("close", OF_DESCRIPTOR);
  }

  private static final boolean IS_SUPPORTED =
      Linker.nativeLinker().defaultLookup().find("posix_fadvise").isPresent();
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private PageCache() {}

  /**
   * Makes the next read of the synced content of {@code file} go to the device. If the file cannot
   * be opened, that read reports the error.
   */
  public static void evictFile(Path file) {
    if (!IS_SUPPORTED) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) Functions.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        var _ = (int) Functions.ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        var _ = (int) Functions.CLOSE.invokeExact(descriptor);
      }
    } catch (Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw DeltaspanException.from(failure);
    }
  }
}
