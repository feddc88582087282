package io.deltaspan.cli.launcher;

import com.sun.management.OperatingSystemMXBean;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The heap and worker threads of one node, and the JVM options that suit them. */
public record NodeResources(long heapBytes, int threadCount) {
  /** Options appended to the computed ones, which they override. */
  public static final String OPTIONS_VARIABLE = "DELTASPAN_NODE_JAVA_OPTIONS";

  private static final String PROCESSORS_PROPERTY = "deltaspan.hostProcessors";
  private static final long MIN_HEAP_BYTES = 64L << 20;
  private static final long SMALL_HEAP_BYTES = 512L << 20;

  /** A node with no more heap than this is one of hundreds on its host. */
  private static final long TINY_HEAP_BYTES = 128L << 20;

  /**
   * Any node may become a voter or the leader. The others never grow into this part of the heap.
   */
  private static final long TINY_HEAP_HEADROOM_BYTES = 192L << 20;

  /** A tiny node keeps its heap close to its live data (journal/thousand-nodes.md). */
  private static final List<String> TINY_NODE_OPTIONS =
      List.of(
          "-Xmn4m",
          "-XX:MinHeapFreeRatio=20",
          "-XX:MaxHeapFreeRatio=40",
          "-XX:-ShrinkHeapInSteps",
          "--finalization=disabled");

  /** What a JVM needs beside its heap, at the least. */
  private static final long NON_HEAP_BYTES = 64L << 20;

  private static final double HOST_MEMORY_FRACTION = 0.7;
  private static final double BUDGET_FRACTION = 0.8;
  private static final Path HUGE_PAGE_MODES =
      Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

  /**
   * The optimizing compiler does not inline a method again whose code has more bytes than this. The
   * default, 2500, costs a first load a tenth more time (journal/node-warm-up.md).
   */
  private static final int MAX_INLINED_CODE_BYTES = 700;

  /**
   * Compiles each vector loop of the index's sweeps once, and not again inside every caller, and
   * keeps their callers from the optimizing compiler. A first job otherwise spends more CPU time on
   * compiling than on sweeping (journal/sweep-warm-up.md).
   */
  private static final List<String> SWEEP_COMPILATION_OPTIONS =
      Stream.concat(
              Stream.of(
                      "simd.*::relax*",
                      "simd.*::summarize*",
                      "simd.*::*Row",
                      "query.*::sweep*",
                      "query.*::runSearch",
                      "query.*::appendColumn")
                  .map("-XX:CompileCommand=dontinline,io.deltaspan.engine.hierarchy.%s"::formatted),
              Stream.of(
                      "LevelDataflow",
                      "FutureCache",
                      "IndexedBatchTasks",
                      "BatchSweeper",
                      "SweepTotals",
                      "SweepWarmUp")
                  .map(
                      "-XX:CompileCommand=CompileThresholdScaling,io.deltaspan.engine.hierarchy.query.%s::*,5.0"
                          ::formatted))
          .toList();

  public NodeResources {
    if (heapBytes < MIN_HEAP_BYTES || threadCount < 1) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "a node needs at least 64m of memory and 1 thread, but has %d bytes and %d threads"
              .formatted(heapBytes, threadCount));
    }
  }

  /** Divides this host's memory and processors among {@code nodeCount} nodes. */
  public static NodeResources divideHost(int nodeCount) {
    long hostBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long heapBytes = (long) (HOST_MEMORY_FRACTION * hostBytes / nodeCount) - NON_HEAP_BYTES;
    return new NodeResources(
        Math.max(MIN_HEAP_BYTES, heapBytes),
        Math.max(1, Runtime.getRuntime().availableProcessors() / nodeCount));
  }

  /** Returns the host's processors, which a small node's JVM is told to ignore. */
  public static int countHostProcessors() {
    return Integer.getInteger(PROCESSORS_PROPERTY, Runtime.getRuntime().availableProcessors());
  }

  /** Replaces the components for which a value is given. */
  public NodeResources override(@Nullable Long newHeapBytes, @Nullable Integer newThreadCount) {
    return new NodeResources(
        Objects.requireNonNullElse(newHeapBytes, heapBytes),
        Objects.requireNonNullElse(newThreadCount, threadCount));
  }

  /** Returns the part of the heap for jobs and caches; the rest is headroom for the collector. */
  public long getBudgetBytes() {
    return (long) (BUDGET_FRACTION * heapBytes);
  }

  /**
   * A node that has its machine to itself touches its whole heap at the start. Page faults would
   * otherwise make its collections five times as long (journal/scheduling-delay.md).
   */
  public List<String> listDedicatedJavaOptions() {
    return Stream.concat(
            Stream.of("-XX:InitialRAMPercentage=100", "-XX:+AlwaysPreTouch"),
            listJavaOptions().stream())
        .toList();
  }

  public List<String> listJavaOptions() {
    List<String> overrides =
        Stream.of(System.getenv().getOrDefault(OPTIONS_VARIABLE, "").split("\\s+"))
            .filter(option -> !option.isEmpty())
            .toList();

    List<String> options = new ArrayList<>();
    Collections.addAll(
        options,
        "-Xmx" + ((heapBytes + (isTiny() ? TINY_HEAP_HEADROOM_BYTES : 0)) >> 20) + "m",
        "--add-modules=jdk.incubator.vector",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:+UseCompactObjectHeaders",
        "-XX:InlineSmallCode=" + MAX_INLINED_CODE_BYTES);
    // The JVM refuses two collectors, so this one cannot be overridden by a later option.
    if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.add(isSmall() ? "-XX:+UseSerialGC" : "-XX:+UseG1GC");
    }
    if (isSmall()) {
      Collections.addAll(
          options,
          "-Xms8m",
          "-Xss512k",
          "-XX:ActiveProcessorCount=1",
          "-D" + PROCESSORS_PROPERTY + "=" + countHostProcessors(),
          "-XX:CICompilerCount=2",
          "-XX:-UsePerfData",
          "-XX:ReservedCodeCacheSize=48m");
      if (isTiny()) {
        options.addAll(TINY_NODE_OPTIONS);
      }
    } else {
      // Pages that the heap returns between jobs cost the next job a page fault each.
      options.add("-XX:MaxHeapFreeRatio=100");
      options.add("-XX:ParallelGCThreads=" + threadCount);
      options.add("-XX:ConcGCThreads=" + Math.ceilDiv(threadCount, 4));
      if (hasTransparentHugePages()) {
        options.add("-XX:+UseTransparentHugePages");
      }
    }
    if (threadCount > 1) {
      options.add("-XX:CompileCommand=quiet");
      options.addAll(SWEEP_COMPILATION_OPTIONS);
    }
    options.addAll(overrides);
    return options;
  }

  private boolean isSmall() {
    return threadCount == 1 && heapBytes <= SMALL_HEAP_BYTES;
  }

  boolean isTiny() {
    return isSmall() && heapBytes <= TINY_HEAP_BYTES;
  }

  private static boolean hasTransparentHugePages() {
    try {
      return !Files.readString(HUGE_PAGE_MODES).contains("[never]");
    } catch (IOException unsupported) {
      return false;
    }
  }
}
