package io.deltaspan.ingest.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.LoadRequest.InputFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node imports from the directory that is named by its id. */
class ShardedImportTest extends LoadFixture {
  private static final int[] NODE_ID_OF_RANK = {7, 7, 9};
  private static final LoadRequest REQUEST = createRequest(new InputFile("edges", null));

  private final Set<String> digests = ConcurrentHashMap.newKeySet();

  private ImportDirectories openImports(Object nodeId) {
    return new ImportDirectories(List.of(importDirectory.resolve("" + nodeId)));
  }

  /** The text has no final newline. */
  private void writeShard(Object nodeId, String name, int shard, int rowCount) throws IOException {
    Path parent = Files.createDirectories(importDirectory.resolve(nodeId + "/edges"));
    try (OutputStream file = Files.newOutputStream(parent.resolve(name));
        OutputStream output = name.endsWith(".gz") ? new GZIPOutputStream(file) : file) {
      output.write(
          IntStream.range(0, rowCount)
              .mapToObj(row -> (1_000_000 + row) + ",1000000," + shard)
              .collect(Collectors.joining("\n", "source,target,weight\n", ""))
              .getBytes(UTF_8));
    }
  }

  private Outcome loadShards(boolean isSharded) {
    return runWorkers(
        worker -> {
          InputReader.NodeContext node =
              new InputReader.NodeContext(
                  spillDirectory,
                  this::readUpload,
                  openImports(isSharded ? NODE_ID_OF_RANK[worker.getExchange().getRank()] : "all"),
                  NODE_ID_OF_RANK);
          InputDigester digester = new InputDigester(worker.getExchange(), REQUEST, node);
          LoadedEdges edges =
              InputReader.readEdges(
                  worker, REQUEST, node.withDigester(digester), createMemory(worker));
          digests.add(digester.computeFingerprint().contentDigest());
          return edges;
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {".csv", ".csv.gz"})
  void loadsShardsOfSeveralNodesLikeOneDirectory(String suffix) throws IOException {
    for (int shard = 0; shard < 4; shard++) {
      for (Object nodeId : List.of("all", shard == 2 ? 7 : 9)) {
        writeShard(nodeId, "part-" + shard + "-of-4" + suffix, shard, shard == 1 ? 70_000 : 3);
      }
    }
    Outcome expected = loadShards(false);

    assertThat(expected.edges()).hasSize(70_009);
    assertThat(loadShards(true)).isEqualTo(expected);
    assertThat(digests).hasSize(1);
    assertThat(LoadRequestValidator.measureInputBytes(REQUEST, openImports(7)))
        .isEqualTo(4 * Files.size(importDirectory.resolve("7/edges/part-2-of-4" + suffix)));
  }

  @Test
  void refusesAMissingShardASecondCopyAndAnotherFileOfOneNode() throws IOException {
    writeShard(7, "part-0-of-3.csv", 0, 1);
    writeShard(9, "part-1-of-3.csv", 1, 1);
    assertThat(loadShards(true).error())
        .contains("edges/part-*-of-3.csv: the nodes that take part in the load have 2 of these");

    writeShard(9, "part-2-of-3.csv", 2, 1);
    writeShard(9, "late.csv", 2, 1);
    assertThat(loadShards(true).error()).contains("late.csv: node 9 has it, but another node");

    writeShard(7, "late.csv", 2, 1);
    assertThat(loadShards(true).edges()).hasSize(4);

    writeShard(7, "part-2-of-3.csv", 2, 1);
    assertThat(loadShards(true).error()).contains("the nodes 7 and 9 have separate copies");
  }
}
