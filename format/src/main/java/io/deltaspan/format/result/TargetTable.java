package io.deltaspan.format.result;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PatchedColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rounded distances from all sources of a batch to some vertices of one cell. A target is
 * stored as its differences from the previous one, which is near it.
 *
 * @param localIndexes ascending
 * @param rows by target and then by source
 */
public record TargetTable(int[] localIndexes, long[][] rows) {
  public void write(ByteWriter output) {
    PatchedColumn.writeAscendingInts(output, localIndexes);
    for (int target = 0; target < rows.length; target++) {
      long[] row = rows[target];
      long[] previous = target == 0 ? new long[row.length] : rows[target - 1];
      long[] codes = new long[row.length];
      for (int source = 0; source < row.length; source++) {
        // Modulo 2^63, UNREACHABLE is -1, so it is as near to a distance as 0 is.
        long difference = (row[source] - previous[source]) << 1 >> 1;
        codes[source] = difference << 1 ^ difference >> 63;
      }
      PatchedColumn.writeLongs(output, codes);
    }
  }

  public static TargetTable read(ByteReader input) {
    int[] localIndexes = PatchedColumn.readAscendingInts(input);
    long[][] rows = new long[localIndexes.length][];
    for (int target = 0; target < rows.length; target++) {
      long[] row = PatchedColumn.readLongs(input);
      long[] previous = target == 0 ? new long[row.length] : rows[target - 1];
      for (int source = 0; source < row.length; source++) {
        row[source] =
            (previous[source] + (row[source] >>> 1 ^ -(row[source] & 1))) & Long.MAX_VALUE;
      }
      rows[target] = row;
    }
    return new TargetTable(localIndexes, rows);
  }

  /**
   * Returns the distances by source and then by vertex, or null unless the table has all of {@code
   * vertices}.
   */
  public long @Nullable [][] selectColumns(int[] sources, int[] vertices) {
    long[][] columns = new long[sources.length][vertices.length];
    for (int index = 0; index < vertices.length; index++) {
      int target = Arrays.binarySearch(localIndexes, vertices[index]);
      if (target < 0) {
        return null;
      }
      for (int lane = 0; lane < sources.length; lane++) {
        columns[lane][index] = rows[target][sources[lane]];
      }
    }
    return columns;
  }
}
