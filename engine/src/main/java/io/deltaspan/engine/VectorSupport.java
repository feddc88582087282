package io.deltaspan.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jdk.incubator.vector.VectorShape;

/** The vector operations that this processor and compiler turn into instructions. */
public final class VectorSupport {
  /** Tests set this property to run the kernels of other processors, emulated if necessary. */
  private static final Integer FORCED_BITS = Integer.getInteger("deltaspan.vectorBits", 0);

  public static final VectorShape SHAPE =
      FORCED_BITS == 0 ? VectorShape.preferredShape() : VectorShape.forBitSize(FORCED_BITS);

  /** Without the optimizing compiler, as on tiny nodes, every vector operation allocates. */
  public static final boolean HAS_INTRINSICS =
      !System.getProperty("java.vm.info", "").contains("emulated-client");

  /** Whether 16-bit lanes can be compressed and expanded, which the JDK does not tell. */
  public static final boolean HAS_COMPRESSION =
      SHAPE == VectorShape.S_512_BIT && (FORCED_BITS != 0 || hasProcessorFlag("avx512_vbmi2"));

  private VectorSupport() {}

  private static boolean hasProcessorFlag(String flag) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines.anyMatch(line -> line.contains(flag));
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }
}
