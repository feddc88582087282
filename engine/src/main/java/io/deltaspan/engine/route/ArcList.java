package io.deltaspan.engine.route;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The arcs that a cell returns, as columns. All arcs of one source and head are consecutive. */
public final class ArcList {
  private static final int FIXED_COLUMN_COUNT = 7;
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
    sums = Arrays.copyOfRange(columns, FIXED_COLUMN_COUNT, columns.length);
  }

  public static ArcList fromColumns(long[][] columns) {
    return new ArcList(
        Arrays.stream(columns).map(LongArrayList::wrap).toArray(LongArrayList[]::new));
  }

  public long[][] toColumns() {
    return Arrays.stream(columns).map(LongArrayList::toLongArray).toArray(long[][]::new);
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
