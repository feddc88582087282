package io.deltaspan.engine.deltastepping;

import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.deltastepping.single.PlainBatchReader;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.testing.MemoryArtifact;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SourceBatchPartTest {
  private static final long[][] COLUMNS = {
    {},
    {0},
    {UNREACHABLE, UNREACHABLE},
    {0, OVERFLOW - 1, UNREACHABLE},
    {1L << 62, UNREACHABLE, 0},
    {4096, 8192, UNREACHABLE, 12288},
    new SplittableRandom(1).longs(1000, 0, OVERFLOW).toArray()
  };

  @Test
  void readsEachColumnBackWithinSizeBound() {
    byte[] content = encodeColumns(COLUMNS);
    PlainBatchReader reader = createReader(content);
    for (int source = 0; source < COLUMNS.length; source++) {
      assertThat(reader.readWords(0, source)).isEqualTo(COLUMNS[source]);
      assertThat((long) encodeColumns(COLUMNS[source]).length)
          .isLessThanOrEqualTo(SourceBatchPart.getMaxColumnBytes(COLUMNS[source].length));
    }
    assertThatThrownBy(() -> reader.readWords(0, COLUMNS.length))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void reportsDataLostForChangedDistance() {
    byte[] content = encodeColumns(COLUMNS);
    content[content.length - 100] ^= 4;
    assertThatThrownBy(() -> createReader(content).readWords(0, COLUMNS.length - 1))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.DATA_LOST));
  }

  @Test
  void checksumDistinguishesOrderAndUnreachableFromZero() {
    assertThat(
            Stream.of(new long[] {0, 5}, new long[] {5, 0}, new long[] {UNREACHABLE, 5})
                .map(distances -> DistanceChecksum.computeChecksum(distances, 2)))
        .doesNotHaveDuplicates();
  }

  private static byte[] encodeColumns(long[]... columns) {
    SourceBatchPart part = new SourceBatchPart(columns.length);
    for (long[] column : columns) {
      part.appendColumn(
          column,
          column.length,
          DistanceChecksum.computeChecksum(column, column.length),
          SourceBatchPart.findMinimum(column, column.length));
    }
    return part.toByteArray();
  }

  private static PlainBatchReader createReader(byte[] content) {
    MemoryArtifact batch = new MemoryArtifact();
    batch.writePart(0, content);
    SnapshotLayout layout =
        new SnapshotLayout(false, WeightFormat.INTEGER, 0, 0, 0, 0, 0, 1, new int[1], new int[1]);
    return new PlainBatchReader(batch, new MemoryArtifact(), layout);
  }
}
