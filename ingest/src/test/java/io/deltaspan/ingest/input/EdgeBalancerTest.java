package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.ingest.partition.EdgeChunk;
import io.deltaspan.testing.LocalWorkers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EdgeBalancerTest {
  @TempDir Path directory;

  @Test
  void spreadsEveryEdgeOnceAndEvenly() {
    long[][] idRanges = {{}, {0, 70_000, 200_000}, {200_000, 200_010}, {200_010, 300_000}, {}};
    List<List<EdgeBatch>> shares =
        LocalWorkers.run(
            idRanges.length,
            1,
            exchange -> {
              long[] bounds = idRanges[exchange.getRank()];
              try (SpillStore store = new SpillStore(directory)) {
                List<EdgeChunk> chunks = new ArrayList<>();
                for (int index = 1; index < bounds.length; index++) {
                  long[] ids = LongStream.range(bounds[index - 1], bounds[index]).toArray();
                  chunks.add(
                      EdgeChunk.storeBatch(
                          store,
                          new EdgeBatch(
                              addOffset(ids, 1), addOffset(ids, 2), addOffset(ids, 3), ids)));
                }
                EdgeBalancer.balanceEdges(exchange, chunks, store);
                return chunks.stream().map(EdgeChunk::takeBatch).toList();
              }
            });
    assertThat(shares)
        .allMatch(share -> share.stream().mapToInt(EdgeBatch::getEdgeCount).sum() == 60_000);
    List<EdgeBatch> all = shares.stream().flatMap(List::stream).toList();
    assertThat(
            all.stream().flatMapToLong(batch -> Arrays.stream(batch.edgeIds())).sorted().toArray())
        .isEqualTo(LongStream.range(0, 300_000).toArray());
    for (EdgeBatch batch : all) {
      assertThat(new long[][] {batch.sources(), batch.targets(), batch.weights()})
          .isDeepEqualTo(
              new long[][] {
                addOffset(batch.edgeIds(), 1),
                addOffset(batch.edgeIds(), 2),
                addOffset(batch.edgeIds(), 3)
              });
    }
  }

  private static long[] addOffset(long[] values, long offset) {
    return Arrays.stream(values).map(value -> value + offset).toArray();
  }
}
