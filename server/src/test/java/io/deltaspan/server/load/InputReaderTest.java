package io.deltaspan.server.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.LoadRequest.InputFile;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.engine.Worker;
import io.deltaspan.formats.generate.GraphGenerator;
import io.deltaspan.graph.EdgeBatch;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.transport.Exchange;
import io.deltaspan.transport.LocalWorkers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputReaderTest {
  private static final int[] NODE_ID_OF_RANK = {7, 7, 9};

  @TempDir Path directory;
  private Path importDirectory;
  private ImportDirectories imports;
  private Map<Integer, UploadStore> stores;
  private long budgetBytes = 1 << 30;

  private record TestWorker(Exchange getExchange, long getMemoryBudgetBytes) implements Worker {
    @Override
    public void reportProgress(String phase, double fraction) {
      assertThat(fraction).isBetween(0.0, 1.0);
    }

    @Override
    public void writePart(int partIndex, byte[] content) {
      throw new UnsupportedOperationException();
    }
  }

  /** What all workers agreed on, and their edges as {@code id:source>target:weight} by id. */
  private record Outcome(
      String error,
      List<String> edges,
      WeightFormat format,
      boolean directed,
      List<String> notes) {}

  @BeforeEach
  void createStores() throws IOException {
    importDirectory = Files.createDirectory(directory.resolve("import"));
    imports = new ImportDirectories(List.of(importDirectory));
    stores =
        Map.of(
            7, new UploadStore(directory.resolve("7")), 9, new UploadStore(directory.resolve("9")));
  }

  @Test
  void readsTheSameEdgesWhereverAFileIsCut() {
    String text =
        "\ufeffTitle\r\nsrc,dst,cost,note\r\n0,1,1,\"a\r\n8,8,8,b\r\n\"\"\"\r\n\r\n# \"\r\n1,2,1.25,c\r\n2,3,10";
    for (int offset = 0; offset <= text.length() + 2; offset++) {
      assertThat(load(upload("a.csv", text, offset)).edges())
          .as("cut at %d", offset)
          .containsExactly("0:0>1:1", "1:1>2:1.25", "2:2>3:10");
    }
    assertThat(load(upload("a.csv", text, IntStream.range(0, text.length()).toArray())).edges())
        .hasSize(3);
  }

  @Test
  void repairsChunksCutInsideLinesInParallel() {
    InputFile file =
        upload(
            "a", "10,20,30\n".repeat(300), IntStream.range(1, 100).map(i -> 27 * i + 4).toArray());
    LoadRequest request = new LoadRequest("g", true, List.of(file), null, null, null);
    Outcome outcome =
        runWorkers(
            worker -> {
              LoadedEdges edges = readEdges(worker, request);
              assertThat(worker.getExchange().getCounters().superstepCount()).isLessThan(30);
              return edges;
            });
    assertThat(outcome.edges()).hasSize(300).allMatch(edge -> edge.endsWith(":10>20:30"));
  }

  @Test
  void reportsTheEarliestBadLineWhereverAFileIsCut() {
    String text = "src,dst,cost,note\r\n0,1,1,\"a\nb\"\r\n\r\n1,2,-1,c\nx,2,3\n";
    for (int offset = 0; offset <= text.length(); offset++) {
      Outcome outcome =
          load(
              upload("a.csv", "1,2,3\n"),
              upload("b.csv", text, offset),
              upload("c.csv", "1,2,x\n"));
      assertThat(outcome.error())
          .as("cut at %d", offset)
          .startsWith("INVALID_INPUT b.csv, line 5: weight '-1' is negative");
    }
  }

  @Test
  void numbersRowsAcrossFilesAndDirectoryParts() throws IOException {
    Path parts = Files.createDirectory(importDirectory.resolve("parts"));
    Files.writeString(parts.resolve("b"), "weight;source;target\n0,5;3;4\n");
    Files.writeString(parts.resolve("a"), "2 3 7");
    Files.writeString(parts.resolve("empty"), "");
    Files.writeString(parts.resolve("_SUCCESS"), "1 1 1");
    Outcome outcome = load(upload("first", "1,2,3\n"), new InputFile("parts", null));
    assertThat(outcome.edges()).containsExactly("0:1>2:3", "1:2>3:7", "2:3>4:0.5");
    assertThat(outcome.format()).isEqualTo(new WeightFormat(false, 1));
  }

  @Test
  void importsTheGraphThatItGenerates() throws IOException {
    Path file = importDirectory.resolve("graph.wel");
    GraphGenerator.create("transport", 15, 3).writeEdgeList(file);
    Outcome generated =
        runWorkers(
            worker ->
                InputReader.generateEdges(worker, new GenerateRequest("g", "transport", 15, 3)));
    assertThat(generated.edges())
        .hasSizeGreaterThan(100_000)
        .isEqualTo(load(new InputFile(file.toString(), null)).edges());
    Files.writeString(file, "1 2 x\n", StandardOpenOption.APPEND);
    assertThat(load(new InputFile("graph.wel", null)).error())
        .contains("line " + (generated.edges().size() + 1) + ":");
  }

  @Test
  void confinesImportsToTheirDirectories() throws IOException {
    Path outside = Files.writeString(directory.resolve("outside"), "1 2 3\n");
    Files.createSymbolicLink(
        Files.createDirectory(importDirectory.resolve("parts")).resolve("link"), outside);
    for (String name : List.of(outside.toString(), "../outside", "parts/link", "parts", "absent")) {
      assertThatThrownBy(() -> load(new InputFile(name, null)))
          .hasMessageContaining("does not exist inside the import directories");
    }
  }

  @Test
  void checksExplicitEdgeIds() {
    String text = "edge_id,source,target,weight\n30,0,1,1\n\n20,1,2,1\n10,2,0,1\n";
    assertThat(load(upload("a", text, 38)).edges())
        .containsExactly("10:2>0:1", "20:1>2:1", "30:0>1:1");
    assertThat(
            load(upload("a", text, 38), upload("b", "id,u,v,w\n20,5,6,1\n20,5,6,1\n20,5,6,1\n"))
                .error())
        .isEqualTo("INVALID_INPUT b, line 2: duplicate edge_id 20, first used at a, line 4");
    assertThat(load(upload("a", "id,u,v,w\n1,5,6,1\n2,5,6,1\n2,5,6,1\n", 25)).error())
        .contains("line 4: duplicate edge_id 2");
    assertThat(load(upload("a", text), upload("b", "1,2,3")).error())
        .endsWith("a has an edge_id column, but b has none");
  }

  @Test
  void fallsBackToFloat64WithANote() {
    InputFile file = upload("a", "0,1,12.5\n\n1,2,0.30000000000000004\n", 9);
    Outcome outcome = load(file);
    assertThat(outcome.format()).isEqualTo(WeightFormat.FLOAT64);
    assertThat(outcome.edges()).containsExactly("0:0>1:12.5", "1:1>2:0.30000000000000004");
    assertThat(outcome.notes())
        .singleElement()
        .asString()
        .contains("a, line 3: weight 0.30000000000000004", "shortcuts", "--weight-decimals");
    Outcome rounded = load(new LoadRequest("g", true, List.of(file), null, null, 3));
    assertThat(rounded.edges()).containsExactly("0:0>1:12.5", "1:1>2:0.3");
    assertThat(rounded.notes()).containsExactly("rounded 1 weight(s) to 3 decimal(s)");
  }

  @Test
  void followsTheWeightOptions() {
    InputFile large = upload("a", "0,1,9000000000000000001\n");
    assertThat(load(large).edges()).containsExactly("0:0>1:9000000000000000001");
    assertThat(load(new LoadRequest("g", true, List.of(large), null, "float64", null)).format())
        .isEqualTo(WeightFormat.FLOAT64);
    assertThat(
            load(new LoadRequest("g", true, List.of(large, upload("b", "1,2,0.25")), null, null, 1))
                .error())
        .contains("b, line 1: weight 0.3", "does not fit");
    assertThat(load(upload("a", "0,1,9223372036854775807\n")).format())
        .isEqualTo(WeightFormat.FLOAT64);
  }

  @Test
  void takesTheDirectionFromTheFormat() {
    Function<String, Outcome> load =
        text -> load(new LoadRequest("g", null, List.of(upload("a", text)), null, null, null));
    assertThat(load.apply("p sp 2 1\na 1 2 3\n").directed()).isTrue();
    assertThat(load.apply("%%MatrixMarket matrix coordinate integer symmetric\n2 2 1\n2 1 3\n"))
        .isEqualTo(new Outcome("", List.of("0:2>1:3"), WeightFormat.INTEGER, false, List.of()));
    assertThat(load.apply("p sp 2 2\na 1 2 3\n").error())
        .endsWith("a, line 1: the file declares 2 edges, but has 1");
    assertThat(load.apply("1 2 3\n").error()).endsWith("pass --directed or --undirected");
    assertThat(load.apply("source,target,weight\n").error()).endsWith("a contains no edges");
  }

  @Test
  void reportsLostChunks() {
    InputFile file = upload("a", "1,2,3\n4,5,6\n", 6);
    UploadedChunk second = file.chunks().get(1);
    assertThat(load(new InputFile("a", List.of(new UploadedChunk(second.chunkId(), 8, 6)))).error())
        .startsWith("INPUT_LOST");
    stores.get(second.nodeId()).deleteChunks(List.of(second.chunkId()));
    assertThat(load(file).error()).startsWith("INPUT_LOST");
  }

  @Test
  void refusesInputBeyondTheMemoryBudget() {
    budgetBytes = 1000;
    assertThat(load(upload("a", "1,2,3\n".repeat(100))).error())
        .startsWith("INSUFFICIENT_CAPACITY")
        .contains("3200 bytes");
  }

  private InputFile upload(String name, String text, int... cutOffsets) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    List<UploadedChunk> chunks = new ArrayList<>();
    for (int i = 0; i <= cutOffsets.length; i++) {
      int start = i == 0 ? 0 : cutOffsets[i - 1];
      int end = i == cutOffsets.length ? bytes.length : cutOffsets[i];
      int nodeId = i % 2 == 0 ? 7 : 9;
      chunks.add(
          stores
              .get(nodeId)
              .storeChunk(new ByteArrayInputStream(bytes, start, end - start), nodeId));
    }
    return new InputFile(name, chunks);
  }

  private Outcome load(InputFile... files) {
    return load(new LoadRequest("g", true, List.of(files), null, null, null));
  }

  private Outcome load(LoadRequest request) {
    InputReader.validateRequest(request, imports);
    return runWorkers(worker -> readEdges(worker, request));
  }

  private LoadedEdges readEdges(Worker worker, LoadRequest request) {
    UploadStore store = stores.get(NODE_ID_OF_RANK[worker.getExchange().getRank()]);
    return InputReader.readEdges(
        worker, request, new InputReader.NodeContext(store, imports, NODE_ID_OF_RANK));
  }

  private Outcome runWorkers(Function<Worker, LoadedEdges> task) {
    Map<Long, String> edges = Collections.synchronizedMap(new TreeMap<>());
    List<Outcome> outcomes =
        LocalWorkers.run(
            NODE_ID_OF_RANK.length,
            1,
            exchange -> {
              try {
                LoadedEdges loaded = task.apply(new TestWorker(exchange, budgetBytes));
                for (EdgeBatch batch : loaded.batches()) {
                  for (int i = 0; i < batch.getEdgeCount(); i++) {
                    String edge =
                        batch.edgeIds()[i]
                            + ":"
                            + batch.sources()[i]
                            + ">"
                            + batch.targets()[i]
                            + ":"
                            + loaded.weightFormat().format(batch.weights()[i]);
                    assertThat(edges.put(batch.edgeIds()[i], edge)).isNull();
                  }
                }
                return new Outcome(
                    "", List.of(), loaded.weightFormat(), loaded.directed(), loaded.notes());
              } catch (DeltaspanException e) {
                return new Outcome(
                    e.getCode() + " " + e.getMessage(), List.of(), null, false, List.of());
              }
            });
    Outcome first = outcomes.getFirst();
    assertThat(outcomes).containsOnly(first);
    return new Outcome(
        first.error(),
        List.copyOf(edges.values()),
        first.format(),
        first.directed(),
        first.notes());
  }
}
