package io.deltaspan.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The instruction set extensions that Linux lists for this host. */
public final class ProcessorFlags {
  private ProcessorFlags() {}

  /** Returns false also where the list cannot be read. */
  public static boolean hasFlag(String flag) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines.anyMatch(line -> line.contains(flag));
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }
}
