package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.result.TargetTable;
import org.jspecify.annotations.Nullable;

/**
 * What the batch part of a cell has before its columns: the {@link StoredLevels stored level} in
 * one byte, and then the cell's {@link TargetTable}, if any. Without either it is empty.
 */
final class CellPreamble {
  private record LevelKey() implements PartSource.DerivedKey<Integer> {}

  private CellPreamble() {}

  static byte[] encode(int storedLevel, @Nullable TargetTable table) {
    ByteWriter output = new ByteWriter();
    if (storedLevel > 0 || table != null) {
      output.putByte(storedLevel);
    }
    if (table != null) {
      table.write(output);
    }
    return output.toByteArray();
  }

  /** All cells of a batch have the same level, so a node reads it from one of them. */
  static int readStoredLevel(PartSource batchParts, int cellIndex) {
    return batchParts.getDerived(
        new LevelKey(),
        () -> {
          ByteReader input = SourceBatchPart.readPreamble(batchParts, cellIndex, 1);
          return input.hasRemaining() ? input.getByte() : 0;
        },
        _ -> Integer.BYTES);
  }

  static @Nullable TargetTable readTable(PartSource batchParts, int cellIndex) {
    return readTable(SourceBatchPart.readPreamble(batchParts, cellIndex, Integer.MAX_VALUE));
  }

  static @Nullable TargetTable readTable(ByteReader input) {
    if (input.getRemaining() <= 1) {
      return null;
    }
    var _ = input.getByte();
    return TargetTable.read(input);
  }
}
