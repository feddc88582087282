package io.deltaspan.jobs.trace;

import java.util.List;

/** A column of a {@link StageTrace}. The order is a stored format. */
enum TraceField {
  SUPERSTEP_COUNT(true),
  WORK(false),
  BUSIEST_WORK(true),
  REPEATED_WORK(false),
  BUSY_MICROS(false),
  BUSIEST_MICROS(true),
  WAIT_MICROS(false),
  BYTES_SENT(false),
  FRAME_COUNT(false),
  BUSIEST_BYTES_RECEIVED(true);

  static final List<TraceField> ALL = List.of(values());

  /** Whether the workers' values of one superstep are reduced by maximum, not by sum. */
  final boolean isMaximum;

  TraceField(boolean isMaximum) {
    this.isMaximum = isMaximum;
  }

  /** Reduces one worker's {@code value} into this column of {@code row}. */
  void addValue(long[] row, long value) {
    row[getColumn()] = isMaximum ? Math.max(row[getColumn()], value) : row[getColumn()] + value;
  }

  @SuppressWarnings("EnumOrdinal") // A row is an array in the order of this enum.
  int getColumn() {
    return ordinal();
  }
}
