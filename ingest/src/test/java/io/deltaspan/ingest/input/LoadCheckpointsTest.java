package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.Json;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestWorkers;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadCheckpointsTest extends LoadFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "source,target,weight;%d,-%d,%d",
        "source,target,weight;town %d,town %d,0.%d123456789012345",
        "source,target,weight,reverse_weight;%d,%d,%d,-1"
      })
  void restoresTheEdgesThatWereRead(String format) {
    String[] lines = format.split(";", -1);
    String text =
        IntStream.rangeClosed(1, 300)
            .mapToObj(row -> lines[1].formatted(row, row * 7 % 101, row % 13))
            .collect(Collectors.joining("\n", lines[0] + "\n", "\n"));
    LoadRequest request = createRequest(upload("edges.csv", text, 1000, 2000));
    MemoryArtifact parts = new MemoryArtifact();
    LoadCheckpoints.Edges stored = writeCheckpoint(request, parts);

    Outcome expected = load(request);
    assertThat(expected.edges()).hasSize(300);
    assertThat(
            runWorkers(
                worker -> LoadCheckpoints.readEdges(worker, createMemory(worker), stored, parts)))
        .isEqualTo(expected);
  }

  @Test
  void restoresARowThatIsClosedInBothDirections() {
    LoadRequest request =
        createRequest(upload("edges.csv", "u,v,cost,reverse_cost\n1,2,3,4\n7,8,-1,-1\n"));
    MemoryArtifact parts = new MemoryArtifact();
    LoadCheckpoints.Edges stored = writeCheckpoint(request, parts);

    Outcome restored =
        runWorkers(
            worker -> LoadCheckpoints.readEdges(worker, createMemory(worker), stored, parts));
    assertThat(restored.edges()).containsExactly("0:1>2:3/4", "1:7>8:-/-");
    assertThat(restored).isEqualTo(load(request));
  }

  @Test
  void restoresTheSchemaAndTheEndpointsOfSkippedRows() {
    LoadRequest request =
        createRequest(upload("edges.csv", "u,v,cost\n1,2,3\n7,8,\n"))
            .withField("skip_missing_weights", true);
    MemoryArtifact parts = new MemoryArtifact();
    LoadCheckpoints.Edges stored = writeCheckpoint(request, parts);

    List<LoadedEdges> shares =
        TestWorkers.runWorkers(
            3,
            1,
            new MemoryArtifact(),
            worker -> LoadCheckpoints.readEdges(worker, createMemory(worker), stored, parts));
    InputSchema expected =
        TestWorkers.runWorkers(3, 1, new MemoryArtifact(), worker -> readEdges(worker, request))
            .getFirst()
            .schema();
    assertThat(shares.getFirst().schema()).isNotNull().isEqualTo(expected);
    assertThat(expected.maxEdgeId()).isEqualTo(1L);
    assertThat(
            shares.stream()
                .flatMap(share -> share.skippedRows().stream())
                .flatMap(chunk -> chunk.columns().stream())
                .map(column -> column.readLongs()[0]))
        .containsExactly(7L, 8L);
  }

  private LoadCheckpoints.Edges writeCheckpoint(LoadRequest request, MemoryArtifact parts) {
    LoadCheckpoints.Edges written =
        TestWorkers.runWorkers(
                3,
                1,
                parts,
                worker -> LoadCheckpoints.writeEdges(worker, readEdges(worker, request)))
            .getFirst();
    return Json.decode(Json.encode(written), LoadCheckpoints.Edges.class);
  }
}
