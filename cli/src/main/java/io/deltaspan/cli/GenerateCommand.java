package io.deltaspan.cli;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.tables.generate.GraphGenerator;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Generate an undirected test graph, on the nodes or as a local edge list.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  deltaspan generate transport --scale 22 --name t22 --sources-output depots.txt",
      "  deltaspan generate kronecker --scale 18 --seed 7 --output edges.txt"
    })
final class GenerateCommand extends BaseCommand implements Runnable {
  static final int DEPOT_COUNT = 500;

  @Parameters(paramLabel = "MODEL", description = GraphGenerator.MODELS + ".")
  String model;

  @Option(names = "--scale", required = true, paramLabel = "S", description = "About 2^S vertices.")
  int scale;

  @Option(names = "--seed", paramLabel = "N", description = "The random seed (default: 1).")
  long seed = 1;

  @Option(names = "--name", paramLabel = "NAME", description = "Load the graph as this snapshot.")
  @Nullable String name;

  @Option(names = "--output", paramLabel = "FILE", description = "Write the graph to this file.")
  @Nullable Path outputFile;

  @Option(
      names = "--sources-output",
      paramLabel = "FILE",
      description = "Write 500 depots to this file.")
  @Nullable Path sourcesFile;

  @Option(names = "--wait-for-index", description = "Also wait until the index is built.")
  boolean waitForIndex;

  @Mixin PriorityOption priority;

  @Override
  public void run() {
    requireUsage((name == null) != (outputFile == null), "pass either --name or --output");
    GraphGenerator generator = GraphGenerator.create(model, scale, seed);
    for (Path file : Stream.of(sourcesFile, outputFile).filter(Objects::nonNull).toList()) {
      requireUsage(
          Stream.of(ExportCommand.PARQUET_NAME, ExportCommand.UNSUPPORTED_NAME)
              .noneMatch(pattern -> pattern.matcher(file.toString()).matches()),
          "the output is " + file + ", but generate writes only uncompressed text");
    }
    Console console = getConsole();
    boolean printsResult = true;
    if (sourcesFile != null) {
      byte[] depots =
          (String.join("\n", drawDepots(generator)) + "\n").getBytes(StandardCharsets.UTF_8);
      printsResult = console.writeFile(sourcesFile, output -> output.write(depots));
    }
    if (outputFile != null) {
      if (console.writeFile(outputFile, generator::writeEdgeList) && printsResult) {
        console.printResult(Map.of("output", outputFile.toString()), "wrote " + outputFile);
      }
    } else if (name != null) {
      DeltaspanClient client = createClient();
      Job job =
          awaitCompletion(
              client,
              client.submitGenerate(new GenerateRequest(name, model, scale, seed, priority.value)));
      if (printsResult) {
        reportSnapshot(client, client.getSnapshotOfJob(job), waitForIndex);
      } else if (waitForIndex) {
        client.awaitIndex(client.getSnapshotOfJob(job), console.createProgressListener("index"));
      }
    }
  }

  static List<String> drawDepots(GraphGenerator generator) {
    return LongStream.of(generator.drawDepots(DEPOT_COUNT)).mapToObj(Long::toString).toList();
  }
}
