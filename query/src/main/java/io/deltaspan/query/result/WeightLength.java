package io.deltaspan.query.result;

import io.deltaspan.query.rows.ExportSelection;
import io.deltaspan.tables.TableFormat;
import java.util.function.IntSupplier;

/**
 * Bounds the length of a snapshot's weights as text, by which its exports are cut.
 *
 * @param recordedBytes the layout's bound, which omits the cells that a release has stored
 * @param survey returns the bound of all cells. It may call their replica nodes, so no task may
 *     call it
 */
public record WeightLength(int recordedBytes, IntSupplier survey) {
  public int boundBytes(TableFormat format) {
    return Math.max(
        ExportSelection.MAX_NUMBER_BYTES,
        format == TableFormat.CSV ? survey.getAsInt() : recordedBytes);
  }
}
