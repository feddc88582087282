package io.deltaspan.ingest.input;

import static io.deltaspan.testing.ParquetSamples.readSample;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.ValueOptions;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedParquetTest {
  private record MemoryFile(String getName, byte[] bytes) implements FileContent {
    @Override
    public long getSizeBytes() {
      return bytes.length;
    }

    @Override
    public void readFully(long offset, ByteBuffer target) {
      target.put(bytes, (int) offset, target.remaining());
    }
  }

  /** Writes a huge variable-length integer at every offset, and so into every count and size. */
  @ParameterizedTest
  @ValueSource(
      strings = {"duckdb", "arrow-dictionary", "arrow-version-2", "fastparquet-range-index"})
  void endsOnEveryHugeCount(String name) {
    int refusalCount = 0;
    for (int offset = 0; offset + 5 <= readSample(name).length; offset++) {
      for (byte highBits : new byte[] {2, 7}) {
        byte[] bytes = readSample(name);
        ByteBuffer.wrap(bytes, offset, 5).putInt(-1).put(highBits);
        try (ParquetReader reader = new ParquetReader(new MemoryFile(name, bytes))) {
          FileLayout layout = reader.detectLayout(new ColumnResolver(null, ValueOptions.DEFAULT));
          for (ParquetReader.Slice slice : reader.listSlices(ParquetReader.MAX_SLICE_ROW_COUNT)) {
            var _ = reader.readSlice(slice, layout, ValueOptions.DEFAULT);
          }
        } catch (DeltaspanException failure) {
          assertThat(failure.getCode()).as("offset %d", offset).isEqualTo(ErrorCode.INVALID_INPUT);
          refusalCount++;
        }
      }
    }
    assertThat(refusalCount).isPositive();
  }
}
