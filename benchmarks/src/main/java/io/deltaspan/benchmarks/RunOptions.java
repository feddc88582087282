package io.deltaspan.benchmarks;

import io.deltaspan.client.LocalFiles;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that all benchmark commands share. */
final class RunOptions {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Option(names = "--scale", description = "About 2^scale vertices (default: 20).")
  int scale = 20;

  @Option(
      names = "--seed",
      description = "Seed of the graph, the depots and the checked samples (default: 1).")
  long seed = 1;

  @Option(
      names = "--sources",
      paramLabel = "N",
      converter = PositiveCountConverter.class,
      description = "Sources of the depot run (default: 500).")
  int sourceCount = 500;

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description = "Where a cluster's temporary directory goes.")
  Path workDirectory = LocalFiles.getTemporaryDirectory();

  /** Parses an option that counts sources, runs or nodes. */
  static final class PositiveCountConverter implements CommandLine.ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("[1-9][0-9]{0,8}")) {
        throw new CommandLine.TypeConversionException("'" + text + "' is not a positive integer");
      }
      return Integer.valueOf(text);
    }
  }
}
