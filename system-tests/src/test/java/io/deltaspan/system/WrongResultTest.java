package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.common.Json;
import io.deltaspan.engine.mst.ForestPart;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Stores a wrong result under valid checksums, so that only the certificate check can find it. */
@Timeout(300)
class WrongResultTest {
  @Test
  void verifyExitsWithOneOnSpanningTreeThatIsNotMinimal() {
    try (TestCluster cluster =
        new TestCluster("wrong-result", "--nodes=3", "--fault-tolerance=1")) {
      // The tree has the edges of weight 1 and 2.
      String name = cluster.loadText("0,1,1\n1,2,2\n0,2,3\n", "--undirected", "--wait-for-index");
      Job tree = cluster.runJob("mst", name);
      assertThat(cluster.runJob("verify", tree.jobId()).summary().valid()).isTrue();

      // The restart also empties the nodes' caches of decoded parts.
      cluster.getLauncher().kill();
      List<BlobStore> stores =
          cluster.getLauncher().getNodes().stream()
              .map(node -> new BlobStore(node.getDataDirectory().resolve("blobs")))
              .toList();
      // A verification stores nothing, so the tree is the latest artifact.
      long artifactId =
          stores.stream()
              .flatMap(store -> store.listBlobs().stream())
              .mapToLong(BlobId::artifactId)
              .max()
              .orElseThrow();
      BlobId part = new BlobId(artifactId, 0);
      List<BlobStore> replicas = stores.stream().filter(store -> store.containsBlob(part)).toList();
      assertThat(replicas).hasSize(2);
      for (BlobStore store : replicas) {
        BitSet edges = ForestPart.decode(store.readRange(part, 0, Integer.MAX_VALUE));
        assertThat(edges.cardinality()).isEqualTo(2);
        int treeEdgeIndex = edges.nextSetBit(0);
        edges.set(edges.nextClearBit(0));
        edges.clear(treeEdgeIndex);
        store.writeBlob(part, ForestPart.encode(edges));
      }
      cluster.startNodes();

      assertThat(cluster.exportLines(tree)).hasSize(3).contains("2,0,2,3");
      CommandResult result = cluster.run("verify", tree.jobId(), "--json");
      assertThat(result.exitCode()).as(result.error()).isEqualTo(1);
      Job verification = Json.decode(result.output().getBytes(StandardCharsets.UTF_8), Job.class);
      assertThat(verification.state()).isEqualTo("complete");
      assertThat(verification.summary().valid()).isFalse();
      assertThat(verification.summary().violations())
          .anyMatch(violation -> violation.contains("summary"))
          .anyMatch(violation -> violation.contains("edge"));
    }
  }
}
