package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of one cell or group for a block of sources, as the differences from a
 * <em>baseline</em>: its rows in an earlier stage (journal/sweep-reuse.md).
 *
 * @param baselineId the stage that computed the baseline, or {@link #NO_BASELINE}
 * @param baseline the rows of all sources, possibly followed by other bytes; null if omitted
 * @param changedSources the ascending indexes in the block of the sources whose rows differ
 * @param changedRows the rows of those sources
 */
record BlockRows(
    long baselineId, byte @Nullable [] baseline, int[] changedSources, byte[] changedRows) {
  /** The id of rows that no later stage will refer to. */
  static final long NO_BASELINE = 0;

  static BlockRows createComplete(long baselineId, byte[] rows) {
    return new BlockRows(baselineId, rows, new int[0], new byte[0]);
  }

  BlockRows withBaseline(byte[] rows) {
    return new BlockRows(baselineId, rows, changedSources, changedRows);
  }

  /** The baseline comes first, so that {@link #decode} need not copy it. */
  byte[] encode() {
    byte[] rows = baseline == null ? new byte[0] : baseline;
    int tailLength = Long.BYTES + Integer.BYTES * (2 + changedSources.length) + changedRows.length;
    ByteWriter output = new ByteWriter(rows.length + tailLength).putBytes(rows, 0, rows.length);
    output.putLong(baselineId).putInt(changedSources.length);
    Arrays.stream(changedSources).forEach(output::putInt);
    return output.putBytes(changedRows, 0, changedRows.length).putInt(rows.length).getArray();
  }

  static BlockRows decode(byte[] content) {
    int end = content.length - Integer.BYTES;
    int baselineLength = new ByteReader(content, end, Integer.BYTES).getInt();
    ByteReader input = new ByteReader(content, baselineLength, end - baselineLength);
    long baselineId = input.getLong();
    int[] changedSources = new int[input.getInt()];
    Arrays.setAll(changedSources, _ -> input.getInt());
    return new BlockRows(
        baselineId,
        baselineLength == 0 ? null : content,
        changedSources,
        input.getBytes(input.getRemaining()));
  }
}
