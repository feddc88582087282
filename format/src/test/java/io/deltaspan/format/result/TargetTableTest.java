package io.deltaspan.format.result;

import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class TargetTableTest {
  private static final String STORED_TABLE =
      "030000000000000003000002070102c300030000020400011a03031501020040ffff0300002a01ffffffffff0303051501000040ffff0700002a01ffffffffff03";

  private final TargetTable table =
      new TargetTable(
          new int[] {3, 70, 71},
          new long[][] {{5, UNREACHABLE, 0}, {2, 1L << 62, OVERFLOW}, {UNREACHABLE, 0, 1}});

  @Test
  void keepsItsStoredFormat() {
    ByteWriter output = new ByteWriter();
    table.write(output);
    assertThat(HexFormat.of().formatHex(output.toByteArray())).isEqualTo(STORED_TABLE);

    TargetTable stored = TargetTable.read(new ByteReader(HexFormat.of().parseHex(STORED_TABLE)));
    assertThat(stored.localIndexes()).isEqualTo(table.localIndexes());
    assertThat(stored.rows()).isDeepEqualTo(table.rows());
  }

  @Test
  void selectsColumnsOnlyIfItHasAllVertices() {
    assertThat(table.selectColumns(new int[] {2, 0}, new int[] {71, 3, 71}))
        .isDeepEqualTo(new long[][] {{1, 0, 1}, {UNREACHABLE, 5, UNREACHABLE}});
    assertThat(table.selectColumns(new int[] {0}, new int[] {3, 4})).isNull();
  }
}
