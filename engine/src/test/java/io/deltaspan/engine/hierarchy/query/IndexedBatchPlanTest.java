package io.deltaspan.engine.hierarchy.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.MemoryArtifact;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sizes are about those of the generator's {@code float} at scale 21, on five small nodes. */
class IndexedBatchPlanTest {
  private static final int CELL_COUNT = 30;
  private static final int WORKER_COUNT = 10;
  private static final long WORKER_BYTES = 80 << 20;

  private static SnapshotLayout createLayout() {
    return new SnapshotLayout(
        false,
        new WeightFormat(true, 0, new WordScale(2, -80)),
        2_100_000,
        8_370_000,
        8,
        27_000,
        30_000,
        1,
        IntStream.range(0, CELL_COUNT).map(_ -> 70_000).toArray(),
        IntStream.range(0, CELL_COUNT).map(_ -> 280_000).toArray());
  }

  private static IndexSummary createSummary() {
    return createSummary(1348);
  }

  private static IndexSummary createSummary(long topBytes) {
    MemoryArtifact index = new MemoryArtifact();
    index.writePart(
        CELL_COUNT,
        IndexSummary.encode(
            List.of(
                new IndexLevel(
                    new CellGroups(new int[] {0, 15, 30}),
                    31,
                    new long[] {217_154, 221_476},
                    2702,
                    32_152,
                    673_720),
                new IndexLevel(
                    new CellGroups(new int[] {0, 2}), 33, new long[] {38_226}, 8, 56, topBytes)),
            new IndexSummary.Update(1, Pruning.NONE, 0, "", List.of())));
    return IndexSummary.load(index, CELL_COUNT);
  }

  private static IndexedBatchPlan createPlan(int sourceCount) {
    long[] sources =
        IntStream.range(0, sourceCount)
            .mapToLong(source -> VertexAddress.pack(source % CELL_COUNT, source))
            .toArray();
    return IndexedBatchPlan.create(
        createLayout(), createSummary(), sources, WORKER_COUNT, WORKER_BYTES, MemoryBackoff.NONE);
  }

  private static double estimateMemoryShare(int sourceCount) {
    return createPlan(sourceCount)
        .estimateShares(createLayout(), createSummary(), WORKER_COUNT, 2 * WORKER_BYTES)
        .total();
  }

  @Test
  void needsMostOfTheBudgetOnlyIfTheMemoryLimitsItsWidth() {
    assertThat(estimateMemoryShare(500)).isGreaterThan(0.5).isLessThanOrEqualTo(1);
    assertThat(estimateMemoryShare(1)).isPositive().isLessThan(0.1);
  }

  @Test
  void leavesHalfOfTheBudgetBesideOneSourceWithTheLargestTopGraph() {
    long nodeBytes = 2 * WORKER_BYTES;
    assertThat(
            createPlan(1)
                .estimateShares(
                    createLayout(), createSummary(nodeBytes / 9), WORKER_COUNT, nodeBytes)
                .peak())
        .isBetween(1.0 / 3, 0.5);
  }

  private static double estimateOwnShare(int sourceCount, long topBytes) {
    return createPlan(sourceCount)
        .estimateShares(createLayout(), createSummary(topBytes), WORKER_COUNT, 2 * WORKER_BYTES)
        .own();
  }

  @Test
  void chargesABatchThatSharesTheTopGraphOnlyForItsRowsAndGroups() {
    double clusterBytes = (double) (WORKER_COUNT * WORKER_BYTES);
    double rowShare = 27_000 * 2 * Long.BYTES / clusterBytes;
    double groupShare = (217_154 + 221_476 + 38_226) * 2 * Long.BYTES / clusterBytes;
    assertThat(estimateOwnShare(1, 2 * WORKER_BYTES / 9))
        .isEqualTo(estimateOwnShare(1, 1348))
        .isBetween(rowShare + groupShare, 0.1);
    assertThat(estimateOwnShare(2, 1348)).isGreaterThan(estimateOwnShare(1, 1348) + rowShare);
    assertThat(estimateOwnShare(16, 1348)).isGreaterThan(16 * rowShare + groupShare);
  }

  @Test
  void leavesRoomForFourCopiesOfTheCellsRows() {
    long rowBytesPerSource = 32_000L * 2 * Long.BYTES;
    assertThat(4 * rowBytesPerSource * createPlan(500).sourceAddresses().length)
        .isLessThanOrEqualTo(WORKER_COUNT * WORKER_BYTES / 3);
  }

  /** The sizes are extrapolated to {@code transport-31}, on 40 machines of 8 cores and 32 GB. */
  @Test
  void admitsTwoWholeDepotRunsOnTheLargestGraph() {
    int cellCount = 8192;
    SnapshotLayout layout =
        new SnapshotLayout(
            false,
            WeightFormat.INTEGER,
            1L << 31,
            8_500_000_000L,
            8,
            22_000_000,
            28_000_000,
            1,
            IntStream.range(0, cellCount).map(_ -> 1 << 18).toArray(),
            IntStream.range(0, cellCount).map(_ -> 1_040_000).toArray());
    long[] vertexCounts = {5_600_000, 2_800_000, 1_400_000, 700_000, 300_000};
    List<IndexLevel> levels = new ArrayList<>();
    for (int level = 0; level < vertexCounts.length; level++) {
      int groupCount = 1024 >> (2 * level);
      long[] arcCounts = new long[groupCount];
      Arrays.fill(arcCounts, 300_000L << level);
      CellGroups groups = CellGroups.divideMembers(groupCount * (level == 0 ? 8 : 4), groupCount);
      long arcCount = 20 * vertexCounts[level];
      levels.add(new IndexLevel(groups, 0, arcCounts, vertexCounts[level], arcCount, 9 * arcCount));
    }
    IndexSummary summary =
        new IndexSummary(
            IndexSummary.encode(
                levels, new IndexSummary.Update(1, Pruning.NONE, 0, "", List.of())));
    long[] sources =
        IntStream.range(0, 500).mapToLong(source -> VertexAddress.pack(16 * source, 0)).toArray();
    long workerBytes = 2_200_000_000L;

    IndexedBatchPlan plan =
        IndexedBatchPlan.create(layout, summary, sources, 320, workerBytes, MemoryBackoff.NONE);

    assertThat(plan.sourceAddresses()).hasSize(500);
    assertThat(plan.estimateShares(layout, summary, 320, 8 * workerBytes).total()).isLessThan(0.5);
  }

  @Test
  void limitsConcurrentSweepsToAThirdOfTheMemory() {
    long sweepBytes = WORKER_BYTES / 2;
    long concurrentCount =
        Math.min(
            WORKER_COUNT,
            WORKER_COUNT * WORKER_BYTES / createPlan(500).computeReservation(sweepBytes));
    assertThat(concurrentCount * sweepBytes).isLessThanOrEqualTo(WORKER_COUNT * WORKER_BYTES / 3);
  }
}
