package io.deltaspan.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotBuilderTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 80);
  }

  @ParameterizedTest
  @org.junit.jupiter.params.provider.MethodSource("listSeeds")
  void randomGraphsKeepEveryInvariant(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph = RandomGraphs.createGraph(seed, seed % 8 == 0 ? 12_000 : 400);
    long[] thresholds = {PartitionOptions.AUTOMATIC, PartitionOptions.NO_HUBS, 1, 5, 20};
    int[] cellSizes = seed % 8 == 0 ? new int[] {300, 3000} : new int[] {0, 1, 2, 7, 40, 150};
    PartitionOptions options =
        new PartitionOptions(
            thresholds[random.nextInt(thresholds.length)],
            cellSizes[random.nextInt(cellSizes.length)]);
    LoadedSnapshot snapshot =
        LoadedSnapshot.loadGraph(graph, 1 + random.nextInt(9), seed, options).checkInvariants();
    if (options.maxCellVertexCount() != PartitionOptions.AUTOMATIC) {
      assertThat(snapshot.getCells())
          .allMatch(cell -> cell.layout().firstHub() <= options.maxCellVertexCount());
    }
  }

  @Test
  void emptyGraphIsInvalidInput() {
    TestGraph graph = TestGraph.fromTriples(false);
    assertThatThrownBy(() -> LoadedSnapshot.loadGraph(graph, 3, 1, PartitionOptions.DEFAULT))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 9223372036854775807", "9223372036854775807, 9223372036854775807"})
  void singleEdgeMakesOneCell(long source, long target) {
    TestGraph graph = TestGraph.fromTriples(true, source, target, WeightFormat.OVERFLOW - 1);
    LoadedSnapshot snapshot = LoadedSnapshot.loadGraph(graph, 5, 3, PartitionOptions.DEFAULT);
    assertThat(snapshot.checkInvariants().layout().countCells()).isEqualTo(1);
  }
}
