package io.deltaspan.ingest.columns;

import io.deltaspan.ingest.input.ValueTable;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * The values that a derivation's base has for the keys of a cell, also if those keys were in other
 * cells of the base.
 *
 * @param keysOfCell reads the keys of a cell of the base
 * @param valuesOfCell reads the columns of a cell of the base
 * @param cellsOfKeys returns, for ascending keys, a cell of the base that has each, or a negative
 *     value
 */
record BaseValues(
    IntFunction<long[]> keysOfCell,
    IntFunction<long[][]> valuesOfCell,
    Function<long[], int[]> cellsOfKeys) {
  /**
   * Replaces each {@link ValueTable#ABSENT} value that the base has; true if nothing has changed.
   */
  boolean completeValues(int cell, long[] keys, long[][] values) {
    long[] oldKeys = keysOfCell.apply(cell);
    long[][] oldValues = valuesOfCell.apply(cell);
    if (Arrays.equals(keys, oldKeys)) {
      for (int row = 0; row < keys.length; row++) {
        copyRow(oldValues, row, values, row);
      }
      return Arrays.deepEquals(values, oldValues);
    }
    Long2IntMap openRows = new Long2IntOpenHashMap();
    for (int row = 0; row < keys.length; row++) {
      for (long[] column : values) {
        if (column[row] == ValueTable.ABSENT) {
          openRows.put(keys[row], row);
        }
      }
    }
    copyRows(oldKeys, oldValues, openRows, values);
    Arrays.stream(cellsOfKeys.apply(openRows.keySet().longStream().sorted().toArray()))
        .filter(other -> other >= 0)
        .distinct()
        .forEach(
            other ->
                copyRows(keysOfCell.apply(other), valuesOfCell.apply(other), openRows, values));
    return false;
  }

  private static void copyRows(
      long[] oldKeys, long[][] oldValues, Long2IntMap openRows, long[][] values) {
    for (int oldRow = 0; oldRow < oldKeys.length; oldRow++) {
      if (openRows.containsKey(oldKeys[oldRow])) {
        copyRow(oldValues, oldRow, values, openRows.remove(oldKeys[oldRow]));
      }
    }
  }

  private static void copyRow(long[][] oldValues, int oldRow, long[][] values, int row) {
    for (int column = 0; column < values.length; column++) {
      if (values[column][row] == ValueTable.ABSENT) {
        values[column][row] = oldValues[column][oldRow];
      }
    }
  }
}
