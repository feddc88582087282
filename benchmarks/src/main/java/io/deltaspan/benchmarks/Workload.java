package io.deltaspan.benchmarks;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.tables.schema.IdList;
import io.deltaspan.tables.schema.TableOptions;
import io.deltaspan.testing.SkewedWorkload;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The graph and the depots of a benchmark: generated on the nodes, or read from files. */
final class Workload {
  static final String SNAPSHOT = "benchmark";

  @Mixin RunOptions options = new RunOptions();

  @Option(
      names = "--model",
      description =
          GraphGenerator.MODELS + "; or a workload of scale-failures (default: transport).")
  String model = "transport";

  @Option(
      names = "--edges",
      paramLabel = "FILE",
      description = "Load this edge list instead of generating one.")
  @Nullable Path edgesFile;

  @Option(
      names = "--sources-file",
      paramLabel = "FILE",
      description = "The depots; required with --edges, except by night and day.")
  @Nullable Path sourcesFile;

  @Option(names = "--directed", description = "The rows of --edges are one-way.")
  boolean directed;

  @Option(
      names = "--weight-type",
      description = "Weight type of --edges: auto (default) or float64.")
  @Nullable String weightType;

  String getDescription() {
    return edgesFile != null
        ? edgesFile.toString()
        : model + "-" + options.scale + ", seed " + options.seed;
  }

  /** Returns at most {@code count} distinct depots. */
  List<String> listDepots(int count) {
    if (sourcesFile != null) {
      return IdList.readFile(sourcesFile, null, TableOptions.createDefault(), () -> false)
          .ids()
          .stream()
          .distinct()
          .limit(count)
          .toList();
    }
    ReportCommand.requireUsage(edgesFile == null, "--edges requires --sources-file");
    return LongStream.of(
            findSkewedWorkload()
                .map(skewed -> skewed.drawDepots(getSideLength(), count, options.seed))
                .orElseGet(
                    () ->
                        GraphGenerator.create(model, options.scale, options.seed)
                            .drawDepots(count)))
        .mapToObj(Long::toString)
        .toList();
  }

  /** Returns the depots of {@code --sources-file}, or else random vertices of {@code graph}. */
  List<String> listDepots(BaseGraph graph) {
    return sourcesFile != null
        ? listDepots(options.sourceCount)
        : graph.drawVertices(options.sourceCount);
  }

  private Optional<SkewedWorkload> findSkewedWorkload() {
    return Stream.of(SkewedWorkload.values())
        .filter(each -> each.getLabel().equals(model))
        .findAny();
  }

  private int getSideLength() {
    return (int) Math.pow(2, options.scale / 2.0);
  }

  Job loadSnapshot(DeltaspanClient client) throws IOException {
    if (edgesFile != null) {
      LoadOptions options = new LoadOptions(SNAPSHOT, directed).withWeightType(weightType);
      if (edgesFile.toString().endsWith(".wel")) {
        // The format has no header, also if its first row is 0 1 2.
        options = options.withColumns(List.of("source", "target", "weight"));
      }
      return client.loadFiles(List.of(edgesFile), options, ProgressListener.NONE);
    }
    if (findSkewedWorkload().isPresent()) {
      TestGraph graph = readGraph();
      Path file = Files.createTempFile("deltaspan-", ".csv");
      try {
        graph.writeCsv(file);
        LoadOptions options =
            new LoadOptions(SNAPSHOT, graph.directed()).withWeightType(weightType);
        return client.loadFiles(List.of(file), options, ProgressListener.NONE);
      } finally {
        Files.delete(file);
      }
    }
    Job job =
        client.submitGenerate(new GenerateRequest(SNAPSHOT, model, options.scale, options.seed));
    return client.awaitCompletion(job, ProgressListener.NONE);
  }

  /** Returns the whole graph, for the oracles. */
  TestGraph readGraph() throws IOException {
    if (edgesFile != null) {
      boolean roundsSums = "float64".equals(weightType);
      TestGraph graph = EdgeListReader.readGraph(edgesFile, directed, roundsSums);
      return graph.weightFormat().float64() && !roundsSums ? graph.withExactSums() : graph;
    }
    Optional<SkewedWorkload> skewed = findSkewedWorkload();
    if (skewed.isPresent()) {
      return skewed.get().createGraph(getSideLength(), options.seed);
    }
    GraphGenerator generator = GraphGenerator.create(model, options.scale, options.seed);
    List<EdgeBatch> blocks =
        IntStream.range(0, generator.getBlockCount())
            .parallel()
            .mapToObj(generator::generateBlock)
            .toList();
    TestGraph graph =
        new TestGraph(
            TestGraph.concatenateBatches(blocks).edges(), false, generator.getWeightFormat());
    return graph.weightFormat().float64() ? graph.withExactSums() : graph;
  }
}
