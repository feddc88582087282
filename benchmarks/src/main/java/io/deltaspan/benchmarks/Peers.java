package io.deltaspan.benchmarks;

import io.deltaspan.client.LocalFiles;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Runs other systems' binaries, and reads the times that they report, which exclude loading. */
final class Peers {
  private static final Pattern GAPBS_TIME = Pattern.compile("Average Time:\\s+([0-9.]+)");
  private static final Pattern GAPBS_EDGE_COUNT = Pattern.compile("nodes and (\\d+) ");
  private static final Pattern PBBS_TIME = Pattern.compile("(?:Parlay|PBBS) time:\\s+([0-9.]+)");

  @Option(names = "--gapbs", paramLabel = "PATH", description = "The sssp binary of GAPBS.")
  @Nullable Path gapbsBinary;

  @Option(
      names = "--gapbs-graph",
      paramLabel = "FILE",
      description = "The same graph as a .wsg file.")
  @Nullable Path gapbsGraph;

  @Option(
      names = "--gapbs-delta",
      paramLabel = "D",
      description = "Its bucket width (default: 200).")
  int gapbsDelta = 200;

  @Option(
      names = "--gapbs-sources",
      paramLabel = "N",
      description = "Depots timed per repeat (default: 3).")
  int gapbsSourceCount = 3;

  @Option(
      names = "--pbbs",
      paramLabel = "PATH",
      description = "A minimum spanning forest binary of PBBS.")
  @Nullable Path pbbsBinary;

  @Option(
      names = "--pbbs-graph",
      paramLabel = "FILE",
      description = "The same graph as a WeightedEdgeArray.")
  @Nullable Path pbbsGraph;

  void validateOptions() {
    ReportCommand.requireUsage(
        (gapbsBinary == null) == (gapbsGraph == null)
            && (pbbsBinary == null) == (pbbsGraph == null),
        "pass --gapbs with --gapbs-graph, and --pbbs with --pbbs-graph");
  }

  /** Returns the mean seconds per source, over depots that differ between repeats. */
  OptionalDouble timeGapbs(List<String> depots, int repeatIndex, long edgeCount) {
    return IntStream.range(0, gapbsBinary == null ? 0 : gapbsSourceCount)
        .mapToObj(index -> depots.get((repeatIndex * gapbsSourceCount + index) % depots.size()))
        .mapToDouble(source -> timeGapbsSource(source, edgeCount))
        .average();
  }

  private double timeGapbsSource(String source, long edgeCount) {
    String output = runPeer(gapbsBinary, "-f", gapbsGraph, "-r", source, "-n", 1, "-d", gapbsDelta);
    // GAPBS drops loops and parallel edges, so it may count fewer.
    long peerEdgeCount = (long) findNumber(GAPBS_EDGE_COUNT, output);
    if (peerEdgeCount > edgeCount || peerEdgeCount < edgeCount / 2) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "--gapbs-graph has %d edges, but the workload has %d"
              .formatted(peerEdgeCount, edgeCount));
    }
    return findNumber(GAPBS_TIME, output);
  }

  OptionalDouble timePbbs() {
    return pbbsBinary == null
        ? OptionalDouble.empty()
        : OptionalDouble.of(findNumber(PBBS_TIME, runPeer(pbbsBinary, "-r", 1, pbbsGraph)));
  }

  private static double findNumber(Pattern pattern, String output) {
    Matcher matcher = pattern.matcher(output);
    if (!matcher.find()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "the peer's output lacks '" + pattern + "':\n" + output);
    }
    return Double.parseDouble(matcher.group(1));
  }

  private static String runPeer(@Nullable Object... arguments) {
    List<String> command = Arrays.stream(arguments).map(String::valueOf).toList();
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (Futures.awaitResult(process.onExit()).exitValue() != 0) {
        throw new IOException("it failed:\n" + output);
      }
      return output;
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot run " + command, failure);
    }
  }
}
