package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.Snapshot;
import io.deltaspan.common.Json;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which exports of a snapshot have the rows of its isolated vertices. */
class IsolatedVertexExportTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  @Test
  void exportsIsolatedVerticesInEveryFormat() throws Exception {
    String name = cluster.loadText("p sp 4 2\na 1 2 5\na 2 3 7\n");
    String path = "/v1/snapshots/" + name + "/export";
    Path file = cluster.getImportDirectory().resolve(name + ".parquet");
    Path streamed = file.resolveSibling(name + "-streamed.parquet");
    cluster.run("snapshot", "export", name, "--output", file).requireSuccess();
    Files.write(streamed, postRequest(path, Map.of("format", "parquet")));
    for (Path export : List.of(file, streamed)) {
      CommandResult load =
          cluster.run(
              "load", export, "--name", ProcessCluster.createName(), "--directed", "--json");
      assertThat(load.decodeJson(Snapshot.class).vertexCount()).isEqualTo(4);
    }
    assertThat(planExport(path, "csv").export().firstVertexRowId()).isNotNull();
    assertThat(planExport(path, "parquet").export().firstVertexRowId()).isNotNull();
  }

  /** A piece whose export lacks the plan's first_vertex_row_id has only edges. */
  @Test
  void servesEveryPlannedPieceWithoutIsolatedVertices() throws Exception {
    String rows =
        "u,v,w\n"
            + "a".repeat(1000)
            + ",b,1\n"
            + IntStream.range(0, 20_000)
                .mapToObj(id -> "b,v" + id + ",\n")
                .collect(Collectors.joining());
    String name = cluster.loadText(rows, "--undirected", "--skip-missing-weights");
    String path = "/v1/snapshots/" + name + "/export";
    ExportPlan plan = planExport(path, "csv");
    assertThat(plan.countPieces()).isGreaterThan(plan.cells().size());
    long edgeCount = 0;
    for (ExportPiece piece : plan.streamPieces().toList()) {
      Map<String, Object> request =
          Map.of("export", Map.of(), "cell", piece.cell(), "index", piece.index());
      String table = new String(postRequest(path + "-piece", request), StandardCharsets.UTF_8);
      assertThat(table).startsWith("edge_id,source,target,weight\n");
      edgeCount += table.lines().count() - 1;
    }
    assertThat(edgeCount).isEqualTo(1);
  }

  private ExportPlan planExport(String exportPath, String format) throws Exception {
    return Json.decode(
        postRequest(exportPath + "-plan", Map.of("format", format)), ExportPlan.class);
  }

  private byte[] postRequest(String path, Object body) throws Exception {
    String address = cluster.getClientConfig().addresses().getFirst();
    return cluster
        .sendAsRoot(
            ProcessCluster.createRequest(address, "POST", path, Json.toTree(body).toString()),
            HttpResponse.BodyHandlers.ofByteArray())
        .body();
  }
}
