package io.deltaspan.tables.generate;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.CsvRowWriter;
import io.deltaspan.tables.generate.TransportModel.Extra;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Generates the standard undirected graphs in independent blocks. Vertex ids and row order are
 * shuffled, so neither carries locality. Instances are immutable.
 */
public final class GraphGenerator {
  /** The names of the models; docs/cli.md says what each stands for. */
  public static final String MODELS =
      "transport, float, raster, layers, express, skips, flights, terminals, free_zones, random, kronecker or attachment";

  public static final int MIN_SCALE = 12;
  public static final int MAX_SCALE = 31;

  private static final int MAX_BLOCK_SCALE = 16;
  private static final int MIN_BLOCK_COUNT_SCALE = 4;
  private static final long DEPOT_STREAM_ID = 1L << 62;

  private final GraphModel model;
  private final WeightFormat weightFormat;
  private final int scale;
  private final long seed;
  private final int blockScale;
  private final IdShuffle shuffle;

  private GraphGenerator(GraphModel model, WeightFormat weightFormat, int scale, long seed) {
    this.weightFormat = weightFormat;
    this.model = model;
    this.scale = scale;
    this.seed = seed;
    blockScale = Math.min(MAX_BLOCK_SCALE, scale - MIN_BLOCK_COUNT_SCALE);
    shuffle = new IdShuffle(scale, seed);
  }

  /** Returns a generator of one of the {@link #MODELS}, with 2^scale vertex ids. */
  public static GraphGenerator create(String model, int scale, long seed) {
    if (scale < MIN_SCALE || scale > MAX_SCALE) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "scale must be from " + MIN_SCALE + " to " + MAX_SCALE + ", but is " + scale);
    }
    String name = model.toLowerCase(Locale.ROOT);
    GraphModel graph =
        switch (name) {
          case "transport", "float" -> new TransportModel(scale, seed, Extra.NONE);
          case "flights" -> new TransportModel(scale, seed, Extra.FLIGHTS);
          case "terminals" -> new TransportModel(scale, seed, Extra.TERMINALS);
          case "raster" -> new RasterModel(scale, seed);
          case "layers" -> new LayersModel(scale, seed);
          case "express" -> new ExpressModel(scale, seed);
          case "skips" -> new SkipsModel(scale, seed);
          case "free_zones" -> new FreeZonesModel(scale, seed);
          case "attachment" -> new AttachmentModel(scale, seed);
          case "random" -> new RandomModel(scale, seed);
          case "kronecker" -> new KroneckerModel(scale, seed);
          default ->
              throw new DeltaspanException(
                  ErrorCode.INVALID_INPUT, "model must be " + MODELS + ", but is '" + model + "'");
        };
    return new GraphGenerator(
        graph, name.equals("float") ? WeightFormat.FLOAT64 : WeightFormat.INTEGER, scale, seed);
  }

  /** Returns the encoding of the generated weights. */
  public WeightFormat getWeightFormat() {
    return weightFormat;
  }

  public int getBlockCount() {
    return 1 << (scale - blockScale);
  }

  public long estimateEdgeCount() {
    return (long) (model.getMeanEdgesPerIndex() * (1L << scale));
  }

  /**
   * Generates one block. Edge ids increase in row order, with a gap after each block, so they break
   * ties as the row indexes of {@link #writeEdgeList} do.
   */
  public EdgeBatch generateBlock(int blockIndex) {
    Objects.checkIndex(blockIndex, getBlockCount());
    // The margin exceeds 15 standard deviations of the edge count at every block size.
    int capacity =
        ((int) Math.ceil(model.getMeanEdgesPerIndex()) << blockScale)
            + (16 << (blockScale / 2))
            + 256;
    LongArrayList sources = new LongArrayList(capacity);
    LongArrayList targets = new LongArrayList(capacity);
    LongArrayList weights = new LongArrayList(capacity);
    GraphModel.EdgeSink sink =
        (source, target, weight) -> {
          sources.add(shuffle.toId(source));
          targets.add(shuffle.toId(target));
          // A seventh has all 17 digits, as computed travel times do.
          weights.add(weightFormat.float64() ? Double.doubleToLongBits(weight / 7) : (long) weight);
        };
    long firstIndex = (long) blockIndex << blockScale;
    for (long index = firstIndex; index < firstIndex + (1L << blockScale); index++) {
      model.generateEdges(shuffle.toId(shuffle.toId(index)), sink);
    }
    if (sources.size() > capacity) {
      throw new IllegalStateException(
          "block "
              + blockIndex
              + " has "
              + sources.size()
              + " edges but "
              + capacity
              + " edge ids");
    }
    long[] edgeIds = new long[sources.size()];
    Arrays.setAll(edgeIds, row -> (long) blockIndex * capacity + row);
    return new EdgeBatch(
        sources.toLongArray(), targets.toLongArray(), weights.toLongArray(), edgeIds);
  }

  /** Returns {@code count} distinct vertex ids; a shorter draw is a prefix of a longer one. */
  public long[] drawDepots(int count) {
    long maxCount = (1L << scale) / 8;
    if (count < 0 || count > maxCount) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "depot count must be from 0 to " + maxCount + " at scale " + scale + ", but is " + count);
    }
    RandomStream random = new RandomStream(seed, DEPOT_STREAM_ID);
    LongLinkedOpenHashSet depots = new LongLinkedOpenHashSet(count);
    while (depots.size() < count) {
      depots.add(shuffle.toId(model.drawDepot(random)));
    }
    return depots.toLongArray();
  }

  /** Writes all edges as {@code source target weight} lines, using every processor. */
  public void writeEdgeList(OutputStream output) throws IOException {
    int windowSize = 2 * Runtime.getRuntime().availableProcessors();
    Deque<CompletableFuture<byte[]>> window = new ArrayDeque<>();
    for (int i = 0; i < getBlockCount(); i++) {
      int blockIndex = i;
      window.add(CompletableFuture.supplyAsync(() -> printBlock(blockIndex)));
      if (window.size() == windowSize) {
        output.write(window.remove().join());
      }
    }
    while (!window.isEmpty()) {
      output.write(window.remove().join());
    }
  }

  private byte[] printBlock(int blockIndex) {
    EdgeBatch batch = generateBlock(blockIndex);
    ByteArrayOutputStream text = new ByteArrayOutputStream(24 * batch.getEdgeCount());
    CsvRowWriter writer = new CsvRowWriter(text, weightFormat, ' ');
    for (int row = 0; row < batch.getEdgeCount(); row++) {
      writer.addId(batch.sources()[row]);
      writer.addId(batch.targets()[row]);
      writer.addWeight(batch.weights()[row]);
      writer.endRow();
    }
    writer.flush();
    return text.toByteArray();
  }
}
