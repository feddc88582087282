package io.deltaspan.testing;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The small files that write_parquet_samples.py writes with pyarrow, pandas, DuckDB and Spark. */
public final class ParquetSamples {
  private ParquetSamples() {}

  public static byte[] readSample(String name) {
    try (InputStream input =
        ParquetSamples.class.getResourceAsStream("/parquet/" + name + ".parquet")) {
      return Objects.requireNonNull(input, name).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
