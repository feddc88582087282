package io.deltaspan.benchmarks;

import io.deltaspan.api.Change;
import io.deltaspan.common.Hashing;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.tables.CsvRowWriter;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The changes of consecutive nights, which are numbered from 1. They are a function of the seed, so
 * separate processes agree on them. A factor applies to the base's weight, and does not accumulate.
 */
final class NightChanges {
  private static final double REPRICED_FRACTION = 0.9;
  private static final double MIN_FACTOR = 0.9;
  private static final double MAX_FACTOR = 6;

  /** The district's share of a factor's logarithm; the remainder is drawn for each edge. */
  private static final double DISTRICT_SHARE = 0.8;

  private static final int MAX_CLOSURES_PER_NIGHT = 20;

  private final BaseGraph graph;
  private final long seed;
  private final Long2IntMap closureNights = new Long2IntOpenHashMap();

  NightChanges(BaseGraph graph, long seed, int nightCount) {
    this.graph = graph;
    this.seed = seed;
    closureNights.defaultReturnValue(Integer.MAX_VALUE);
    SplittableRandom random = new SplittableRandom(seed);
    long closuresPerNight = Math.clamp(graph.getEdgeCount() / 1000, 1, MAX_CLOSURES_PER_NIGHT);
    for (int night = 1; night <= nightCount; night++) {
      for (int closure = 0; closure < closuresPerNight; closure++) {
        closureNights.mergeInt(random.nextLong(graph.getEdgeCount()), night, Math::min);
      }
    }
  }

  /** Returns the ids of the edges that are closed in nights {@code first} to {@code last}. */
  LongStream streamClosures(int first, int last) {
    return closureNights
        .keySet()
        .longStream()
        .filter(edgeId -> closureNights.get(edgeId) >= first && closureNights.get(edgeId) <= last)
        .sorted();
  }

  /** Returns the weight of the base's {@code edge} after {@code night}. */
  long computeWeight(Edge edge, int night) {
    if (night == 0) {
      return edge.weight();
    }
    if (!isRepriced(edge.edgeId(), night)) {
      return computeWeight(edge, night - 1);
    }
    // The square makes light congestion more common than heavy congestion.
    double congestion = drawUnit(3L * night + 1, graph.findDistrict(edge.source()));
    double exponent =
        DISTRICT_SHARE * congestion * congestion
            + (1 - DISTRICT_SHARE) * drawUnit(3L * night + 2, edge.edgeId());
    double factor = MIN_FACTOR * StrictMath.exp(exponent * StrictMath.log(MAX_FACTOR / MIN_FACTOR));
    return Edge.scaleWeight(edge.weight(), factor, graph.getWeightFormat());
  }

  private boolean isRepriced(long edgeId, int night) {
    return drawUnit(3L * night, edgeId) < REPRICED_FRACTION && closureNights.get(edgeId) > night;
  }

  private double drawUnit(long stream, long key) {
    return (Hashing.mixBits(Hashing.mixBits(Hashing.mixBits(seed) + stream) ^ key) >>> 11)
        * 0x1p-53;
  }

  static Path getDirectory(Path changesDirectory, int night) {
    return changesDirectory.resolve("night-" + night);
  }

  static Map<Change, List<Path>> listFiles(Path changesDirectory, int night) {
    Path directory = getDirectory(changesDirectory, night);
    return Map.of(
        Change.UPDATE_WEIGHTS, List.of(directory.resolve("weights")),
        Change.REMOVE_EDGES, List.of(directory.resolve("closures.csv")));
  }

  /** Writes and syncs one part of the new weights, and the closures, which every node needs. */
  void writePart(Path changesDirectory, int night, int partIndex, int partCount)
      throws IOException {
    Path directory = getDirectory(changesDirectory, night);
    Path weightsDirectory = Files.createDirectories(directory.resolve("weights"));
    Files.writeString(
        directory.resolve("closures.csv"),
        streamClosures(night, night)
            .mapToObj(edgeId -> edgeId + "\n")
            .collect(Collectors.joining("", "edge_id\n", "")));
    int firstBlock = (int) ((long) graph.getBlockCount() * partIndex / partCount);
    int endBlock = (int) (graph.getBlockCount() * (partIndex + 1L) / partCount);
    int windowSize = 2 * Runtime.getRuntime().availableProcessors();
    Path file = weightsDirectory.resolve("part-%05d-of-%05d.csv".formatted(partIndex, partCount));
    try (FileOutputStream output = new FileOutputStream(file.toFile())) {
      output.write("edge_id,weight\n".getBytes(StandardCharsets.US_ASCII));
      for (int start = firstBlock; start < endBlock; start += windowSize) {
        for (ByteArrayOutputStream text :
            IntStream.range(start, Math.min(endBlock, start + windowSize))
                .parallel()
                .mapToObj(block -> printWeights(graph.readBlock(block), night))
                .toList()) {
          text.writeTo(output);
        }
      }
      // Otherwise the write-back would compete with the timed refresh.
      output.getFD().sync();
    }
  }

  private ByteArrayOutputStream printWeights(EdgeBatch edges, int night) {
    ByteArrayOutputStream text = new ByteArrayOutputStream(16 * edges.getEdgeCount());
    CsvRowWriter writer = new CsvRowWriter(text, graph.getWeightFormat(), ',');
    for (int row = 0; row < edges.getEdgeCount(); row++) {
      if (isRepriced(edges.edgeIds()[row], night)) {
        writer.addId(edges.edgeIds()[row]);
        writer.addWeight(computeWeight(Edge.readRow(edges, row), night));
        writer.endRow();
      }
    }
    writer.flush();
    return text;
  }
}
