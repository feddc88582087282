package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.common.Json;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Stores a wrong result under valid checksums, so that only the certificate check can find it. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WrongResultTest {
  private final ProcessCluster cluster =
      new ProcessCluster("wrong-result", "--nodes=3", "--fault-tolerance=1");

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void verifyExitsWithOneOnSpanningTreeThatIsNotMinimal() {
    // The tree has the edges of weight 1 and 2.
    String name = cluster.loadText("0,1,1\n1,2,2\n0,2,3\n", "--undirected", "--wait-for-index");
    Job tree = cluster.runJob("mst", name);
    assertThat(cluster.runJob("verify", tree.jobId()).summary().valid()).isTrue();

    replaceLatestParts(
        1,
        parts -> {
          assertThat(parts.getLast())
              .isEqualTo(ForestPart.encode(BitSet.valueOf(new long[] {0b011})));
          return ForestPart.encode(BitSet.valueOf(new long[] {0b110}));
        });

    assertThat(cluster.exportLines(tree)).hasSize(3).contains("2,0,2,3");
    assertThat(listViolations(tree))
        .anyMatch(violation -> violation.contains("summary"))
        .anyMatch(violation -> violation.contains("edge"));
  }

  @Test
  void violationsNameVerticesByTheirTextIds() {
    // The last id has the characters that are special in a regular expression's replacement.
    String name =
        cluster.loadText(
            "u,v,w\nNLRTM,vertex 7,1\nvertex 7,$1\\x,2\n", "--undirected", "--wait-for-index");
    cluster.runJob("sssp", name, "--source=NLRTM");
    Job job = cluster.runJob("sssp", name, "--source=$1\\x");

    // The part of the cell, and that of its group, which has the distances of the cell's core.
    replaceLatestParts(2, parts -> parts.get(parts.size() - 2));

    assertThat(listViolations(job))
        .anyMatch(
            violation -> violation.endsWith("vertex $1\\x has distance 3, but it is the source"))
        .anyMatch(violation -> violation.contains("vertex NLRTM has distance 0"))
        .anyMatch(violation -> violation.contains("the summary of source $1\\x"));
  }

  /**
   * Replaces each of the first {@code partCount} parts of the latest output by a function of that
   * part of all outputs, oldest first. The restart also empties the nodes' caches of decoded parts.
   */
  private void replaceLatestParts(int partCount, Function<List<byte[]>, byte[]> replacement) {
    cluster.getLauncher().kill();
    List<BlobStore> stores =
        cluster.getLauncher().getNodes().stream()
            .map(node -> new BlobStore(node.getDataDirectory().resolve("blobs")))
            .toList();
    for (int partIndex = 0; partIndex < partCount; partIndex++) {
      replaceLatestPart(stores, partIndex, replacement);
    }
    cluster.startNodes();
  }

  private static void replaceLatestPart(
      List<BlobStore> stores, int partIndex, Function<List<byte[]>, byte[]> replacement) {
    SortedMap<Long, byte[]> parts = new TreeMap<>();
    for (BlobStore store : stores) {
      for (BlobId blob : store.listBlobs()) {
        if (blob.equals(new BlobId(blob.artifactId(), partIndex))) {
          parts.put(blob.artifactId(), store.readRange(blob, 0, Integer.MAX_VALUE));
        }
      }
    }
    // A job's details are an artifact of one part; a step's output has its manifest too.
    parts
        .keySet()
        .removeIf(id -> stores.stream().noneMatch(store -> store.containsBlob(new BlobId(id, 1))));
    BlobId part = new BlobId(parts.lastKey(), partIndex);
    byte[] content = replacement.apply(List.copyOf(parts.values()));
    List<BlobStore> replicas = stores.stream().filter(store -> store.containsBlob(part)).toList();
    assertThat(replicas).hasSize(2);
    for (BlobStore store : replicas) {
      store.deleteBlob(part);
      store.writeBlob(part, content);
    }
  }

  private List<String> listViolations(Job job) {
    CommandResult result = cluster.run("verify", job.jobId(), "--json");
    assertThat(result.exitCode()).as(result.error()).isEqualTo(1);
    Job verification = Json.decode(result.output().getBytes(StandardCharsets.UTF_8), Job.class);
    assertThat(verification.state()).as(result.output()).isEqualTo("complete");
    assertThat(verification.summary().valid()).isFalse();
    return verification.summary().violations();
  }
}
