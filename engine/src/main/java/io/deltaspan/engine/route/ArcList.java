package io.deltaspan.engine.route;

import io.deltaspan.engine.route.RouteCells.Cursor;
import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The arcs that a cell returns, as columns. All arcs of one source and head are consecutive. */
public final class ArcList {
  private static final int FIXED_COLUMN_COUNT = 8;
  private static final List<ArcKind> KINDS = List.of(ArcKind.values());

  /** Indexes among the job's sources. */
  final LongArrayList sources;

  /** Indexes into {@link #KINDS}. */
  private final LongArrayList kinds;

  // Vertex addresses.
  final LongArrayList heads;
  final LongArrayList tails;

  final LongArrayList edgeIds;
  final LongArrayList weights;

  /** The words of the head's distance, for each arc of kind {@link ArcKind#UNKNOWN}. */
  final LongArrayList headDistances;

  /** The rank and the arc of a {@link Cursor}; empty if the walk is complete. */
  private final LongArrayList cursor;

  /** Per sum, the words of each arc's value. */
  final LongArrayList[] sums;

  private final LongArrayList[] columns;

  ArcList(int sumCount) {
    this(
        Stream.generate(LongArrayList::new)
            .limit(FIXED_COLUMN_COUNT + sumCount)
            .toArray(LongArrayList[]::new));
  }

  private ArcList(LongArrayList[] columns) {
    this.columns = columns;
    sources = columns[0];
    kinds = columns[1];
    heads = columns[2];
    tails = columns[3];
    edgeIds = columns[4];
    weights = columns[5];
    headDistances = columns[6];
    cursor = columns[7];
    sums = Arrays.copyOfRange(columns, FIXED_COLUMN_COUNT, columns.length);
  }

  public static ArcList fromColumns(long[][] columns) {
    return new ArcList(
        Arrays.stream(columns).map(LongArrayList::wrap).toArray(LongArrayList[]::new));
  }

  public long[][] toColumns() {
    return Arrays.stream(columns).map(LongArrayList::toLongArray).toArray(long[][]::new);
  }

  /** Estimates the heap of an arc on its way: encoded, decoded, and with its tail's distance. */
  public static long estimateArcBytes(DistanceLayout arithmetic, RouteOptions options) {
    return 2L
        * Long.BYTES
        * (FIXED_COLUMN_COUNT + 2L * arithmetic.getWordCount() + options.countSumWords());
  }

  void setCursor(Cursor next) {
    cursor.add(next.rank());
    cursor.add(next.arc());
  }

  @Nullable Cursor findCursor() {
    return cursor.isEmpty() ? null : new Cursor((int) cursor.getLong(0), (int) cursor.getLong(1));
  }

  int getArcCount() {
    return heads.size();
  }

  @SuppressWarnings("EnumOrdinal")
  void addKind(ArcKind kind) {
    kinds.add(kind.ordinal());
  }

  ArcKind getKind(int index) {
    return KINDS.get((int) kinds.getLong(index));
  }
}
