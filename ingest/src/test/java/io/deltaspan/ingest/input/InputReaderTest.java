package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.LoadRequest.InputFile;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.tables.generate.GraphGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputReaderTest extends LoadFixture {
  @Test
  void readsTheSameEdgesWhereverAFileIsCut() {
    String text =
        "\ufeffTitle\r\nsrc,dst,cost,note\r\n0,1,1,\"a\r\n8,8,8,b\r\n\"\"\"\r\n\r\n# \"\r\n1,2,1.25,c\r\n2,3,10,";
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
    // The lines are too long for a cut to be moved to their start.
    String row = "10,20,30," + "x".repeat(9990) + "\n";
    InputFile file =
        upload(
            "a",
            "u,v,w,note\n" + row.repeat(300),
            IntStream.range(1, 100).map(i -> 30_000 * i + 100).toArray());
    LoadRequest request = createRequest(file);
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
    try (OutputStream output = Files.newOutputStream(file)) {
      GraphGenerator.create("transport", 15, 3).writeEdgeList(output);
    }
    Outcome generated =
        runWorkers(
            worker ->
                InputGenerator.generateEdges(
                    worker, new GenerateRequest("g", "transport", 15, 3), createMemory(worker)));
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
        .startsWith("INVALID_INPUT b, line 2: duplicate edge_id 20, first used at a, line 4;");
    assertThat(load(upload("a", "id,u,v,w\n1,5,6,1\n2,5,6,1\n2,5,6,1\n", 25)).error())
        .contains("line 4: duplicate edge_id 2");
    assertThat(load(upload("a", text), upload("b", "1,2,3")).error())
        .contains("a has a column for the edge_id, but b has none");
  }

  @Test
  void fallsBackToFloat64WithANote() {
    InputFile file = upload("a", "0,1,12.5\n\n1,2,0.30000000000000004\n", 9);
    Outcome outcome = load(file);
    assertThat(outcome.format().exactSums()).isEqualTo(new WordScale(2, -99));
    assertThat(outcome.edges()).containsExactly("0:0>1:12.5", "1:1>2:0.30000000000000004");
    assertThat(outcome.notes())
        .singleElement()
        .asString()
        .contains("a, line 3: weight 0.30000000000000004", "rounded once", "--weight-decimals");
    Outcome rounded = load(createRequest(file).withField("weight_decimals", 3));
    assertThat(rounded.edges()).containsExactly("0:0>1:12.5", "1:1>2:0.3");
    assertThat(rounded.notes()).containsExactly("rounded 1 weight(s) to 3 decimal(s)");
  }

  @Test
  void notesWeightsWhoseExactSumsNeedMoreThanTwoWords() {
    Outcome outcome = load(upload("a", "0,1,1e-30\n1,2,0\n"), upload("b", "2,3,1024\n"));
    assertThat(outcome.format().toDistanceLayout().getWordCount()).isEqualTo(3);
    assertThat(outcome.notes().getLast())
        .contains("from about 8e-31 to 1e+03", "need 159 bits", "--weight-decimals");
  }

  @Test
  void followsTheWeightOptions() {
    InputFile large = upload("a", "0,1,9000000000000000001\n");
    assertThat(load(large).edges()).containsExactly("0:0>1:9000000000000000001");
    assertThat(load(createRequest(large).withField("weight_type", "float64")).format())
        .isEqualTo(WeightFormat.FLOAT64);
    assertThat(
            load(createRequest(large, upload("b", "1,2,0.25")).withField("weight_decimals", 1))
                .error())
        .contains("b, line 1: weight 0.3", "does not fit");
    assertThat(load(upload("a", "0,1,9223372036854775807\n")).format().exactSums()).isNotNull();
  }

  @Test
  void takesTheDirectionFromTheFormat() {
    Function<String, Outcome> load =
        text -> load(createRequest(upload("a", text)).withField("directed", null));
    assertThat(load.apply("p sp 2 1\na 1 2 3\n").directed()).isTrue();
    assertThat(load.apply("%%MatrixMarket matrix coordinate integer symmetric\n2 2 1\n2 1 3\n"))
        .isEqualTo(new Outcome("", List.of("0:2>1:3"), WeightFormat.INTEGER, false, List.of()));
    assertThat(load.apply("p sp 2 2\na 1 2 3\n").error())
        .endsWith("a, line 1: the file declares 2 edges, but has 1");
    assertThat(load.apply("1 2 3\n").error()).endsWith("pass --directed or --undirected");
    assertThat(load.apply("source,target,weight\n").error()).endsWith("a contains no edges");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          p sp 5 2~a 2 3 1~a 3 4 1 | 1 | 5 |
          p sp 5 2~a 1 2 1~a 2 5 1 | 1 | 5 |
          p sp 5 2~a 1 2 1~a 4 0 1 | 0 | 5 |
          p sp 5 2~a 0 2 1~a 2 5 1 | 0 | 0 | its ids range from 0 to 5
          p sp 3 2~a 7 8 1~a 8 9 1 | 0 | 0 | its ids range from 7 to 9
          a 1 2 1~a 2 9 1          | 0 | 0 |
          %%MatrixMarket matrix coordinate real general~7 7 1~2 3 1 | 1 | 7 |
          """)
  void findsDeclaredVertices(String rows, long firstId, long vertexCount, String expectedNote) {
    List<InputFile> files =
        List.of(upload("a", rows.replace('~', '\n'), 15), upload("b", "0,99,1"));
    Outcome outcome =
        runWorkers(
            worker -> {
              LoadedEdges edges =
                  readEdges(worker, createRequest(files.toArray(LoadRequest.InputFile[]::new)));
              assertThat(edges.declaredVertices()).isEqualTo(new VertexRange(firstId, vertexCount));
              return edges;
            });
    assertThat(outcome.error()).isEmpty();
    assertThat(outcome.notes())
        .hasSize(expectedNote == null ? 0 : 1)
        .allMatch(note -> note.contains(expectedNote));
  }

  @Test
  void notesThatTextIdsCannotBeDeclared() {
    assertThat(load(upload("a", "p sp 5 1\na 1 2 1"), upload("b", "u,v,w\nx,2,1")).notes())
        .anyMatch(note -> note.contains("declares 5 vertices, but the vertex ids are text"));
  }

  @Test
  void reportsLostChunks() {
    InputFile file = upload("a", "1,2,3\n4,5,6\n", 6);
    UploadedChunk second = file.chunks().get(1);
    contentByChunkId.remove(second.chunkId());
    assertThat(load(file).error()).startsWith("INPUT_LOST");
  }

  @Test
  void refusesInputBeyondTheMemoryBudget() {
    budgetBytes = 500;
    assertThat(load(upload("a", "1,2,3\n".repeat(100))).error())
        .startsWith("INSUFFICIENT_CAPACITY")
        .contains("a load of 100 edges");
  }
}
