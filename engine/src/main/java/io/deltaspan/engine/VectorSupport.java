package io.deltaspan.engine;

import io.deltaspan.common.ProcessorFlags;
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
      SHAPE == VectorShape.S_512_BIT
          && (FORCED_BITS != 0 || ProcessorFlags.hasFlag("avx512_vbmi2"));

  /**
   * An array of this size exceeds half a G1 region, so it starts one and its rows are aligned. A
   * region has at most 32 MiB, and is otherwise 1/2048 of the heap, rounded up to a power of two.
   */
  public static final int ALIGNED_ARRAY_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2048, 1 << 19, 1 << 24);

  private VectorSupport() {}
}
