package io.deltaspan.engine.hierarchy.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopSearchersTest {
  @ParameterizedTest
  @CsvSource({"400, 2, 500, 250, 2", "40, 8, 250, 32, 8", "40, 8, 5, 1, 5", "2, 4, 32, 2, 16"})
  void fillsANodesWorkersBeforeUsingTheNextNode(
      int nodeCount, int workerCount, int blockCount, int expectedNodeCount, long maxBlockCount) {
    TopSearchers searchers = new TopSearchers(IntStream.range(0, nodeCount).toArray(), workerCount);

    Map<Integer, Long> blockCounts =
        IntStream.range(0, blockCount)
            .mapToObj(block -> searchers.listBlockOwnerIds(block, blockCount)[0])
            .collect(Collectors.groupingBy(id -> id, Collectors.counting()));

    assertThat(blockCounts.keySet())
        .hasSize(expectedNodeCount)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(searchers.listNodeIds(blockCount)).boxed().toList());
    assertThat(blockCounts.values()).allMatch(count -> count <= maxBlockCount);
    assertThat(searchers.listBlockOwnerIds(blockCount - 1, blockCount))
        .hasSize(Math.min(3, nodeCount))
        .doesNotHaveDuplicates();
  }
}
