package io.deltaspan.benchmarks;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.EdgeBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Reads {@code source target weight} rows of integers, sharing no code with the product's parser.
 */
final class IntegerEdgeList {
  private final List<LongArrayList> columns =
      List.of(new LongArrayList(), new LongArrayList(), new LongArrayList());
  private final Path file;
  private long value = -1;
  private int columnIndex;

  private IntegerEdgeList(Path file) {
    this.file = file;
  }

  static EdgeBatch readEdges(Path file) throws IOException {
    IntegerEdgeList list = new IntegerEdgeList(file);
    byte[] block = new byte[1 << 20];
    try (InputStream input = Files.newInputStream(file)) {
      for (int length; (length = input.read(block)) >= 0; ) {
        for (int index = 0; index < length; index++) {
          list.consumeByte(block[index]);
        }
      }
    }
    list.consumeByte('\n');
    return new EdgeBatch(
        list.columns.get(0).toLongArray(),
        list.columns.get(1).toLongArray(),
        list.columns.get(2).toLongArray(),
        LongStream.range(0, list.columns.get(2).size()).toArray());
  }

  private void consumeByte(int character) {
    if (character >= '0' && character <= '9') {
      value = 10 * Math.max(0, value) + (character - '0');
      return;
    }
    requireLayout(" \t,\r\n".indexOf(character) >= 0);
    if (value >= 0) {
      requireLayout(columnIndex < columns.size());
      columns.get(columnIndex++).add(value);
      value = -1;
    }
    if (character == '\n') {
      requireLayout(columnIndex % columns.size() == 0);
      columnIndex = 0;
    }
  }

  private void requireLayout(boolean condition) {
    if (!condition) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "the oracles read only rows of three integers, unlike row %d of %s; pass --oracle-sources 0"
              .formatted(columns.get(2).size() + 1, file));
    }
  }
}
