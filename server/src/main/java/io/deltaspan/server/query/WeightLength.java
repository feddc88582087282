package io.deltaspan.server.query;

import io.deltaspan.tables.TableFormat;
import java.util.function.IntSupplier;

/**
 * Bounds the length of a snapshot's weights as text, by which its exports are cut.
 *
 * @param recordedBytes the layout's bound, which omits the cells that a release has stored
 * @param survey returns the bound of all cells. It may call their holders, so no task may call it
 */
record WeightLength(int recordedBytes, IntSupplier survey) {
  /** Weights up to this length, about 1e-13 and above, keep the cuts of the releases. */
  private static final int MAX_UNRECORDED_BYTES = 32;

  int boundBytes(TableFormat format) {
    return changesCuts(format)
        ? survey.getAsInt()
        : Math.max(ExportSelection.MAX_NUMBER_BYTES, recordedBytes);
  }

  /** Returns whether the pieces differ from those that a release may have planned or written. */
  boolean changesCuts(TableFormat format) {
    return format == TableFormat.CSV
        && survey.getAsInt() > Math.max(MAX_UNRECORDED_BYTES, recordedBytes);
  }
}
