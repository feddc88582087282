package io.deltaspan.engine.route;

import io.deltaspan.engine.route.RouteCells.Cursor;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the {@link ArcList} of one cell. It holds the column of one attribute at a time. */
final class ArcWriter {
  private final SnapshotLayout snapshot;
  private final PartSource cells;
  private final IncomingArcs arcs;
  private final int wordCount;
  private final List<EdgeAttribute> attributes;
  private final List<DistanceLayout> sumLayouts;
  private final ArcList output;

  // The cell's arcs whose values are not yet in the sums, and the output's arc of each.
  private final IntArrayList summandArcs = new IntArrayList();
  private final IntArrayList summandIndexes = new IntArrayList();

  ArcWriter(SnapshotLayout snapshot, PartSource cells, IncomingArcs arcs, RouteOptions options) {
    this.snapshot = snapshot;
    this.cells = cells;
    this.arcs = arcs;
    wordCount = snapshot.weightFormat().toDistanceLayout().getWordCount();
    attributes = options.attributes();
    sumLayouts = options.listSumLayouts();
    output = new ArcList(sumLayouts.size());
  }

  int getArcCount() {
    return output.getArcCount();
  }

  void addArc(int source, ArcKind kind, int arc) {
    output.sources.add(source);
    output.addKind(kind);
    output.heads.add(getAddress(arcs.heads()[arc]));
    output.tails.add(getAddress(arcs.tails()[arc]));
    output.edgeIds.add(arcs.edgeIds()[arc]);
    output.weights.add(arcs.weights()[arc]);
    addSummand(arc);
  }

  /** Follows each arc of kind {@link ArcKind#UNKNOWN}. */
  void addHeadDistance(long[] distances, int index) {
    output.headDistances.addElements(
        output.headDistances.size(), distances, index * wordCount, wordCount);
  }

  /** Extends the last arc back over {@code arc}, which enters its tail. */
  void extendLastArc(int arc) {
    output.tails.set(getArcCount() - 1, getAddress(arcs.tails()[arc]));
    addSummand(arc);
  }

  private void addSummand(int arc) {
    if (!sumLayouts.isEmpty()) {
      summandArcs.add(arc);
      summandIndexes.add(getArcCount() - 1);
    }
  }

  /** Completes the sums of all arcs so far. */
  void computeSums() {
    for (int sum = 0; sum < sumLayouts.size() && !summandArcs.isEmpty(); sum++) {
      DistanceLayout arithmetic = sumLayouts.get(sum);
      output.sums[sum].size(getArcCount() * arithmetic.getWordCount());
      long[] totals = output.sums[sum].elements();
      long[] values =
          sum < attributes.size() ? arcs.loadAttribute(cells, attributes.get(sum)) : null;
      for (int summand = 0; summand < summandArcs.size(); summand++) {
        int index = summandIndexes.getInt(summand);
        if (values == null) {
          totals[index]++;
        } else {
          arithmetic.addDistances(
              totals, index, values, summandArcs.getInt(summand), totals, index);
        }
      }
    }
    summandArcs.clear();
    summandIndexes.clear();
  }

  /** {@code cursor} is null if the walk is complete. */
  ArcList finishList(@Nullable Cursor cursor) {
    computeSums();
    if (cursor != null) {
      output.setCursor(cursor);
    }
    return output;
  }

  private long getAddress(int localIndex) {
    CellLayout layout = arcs.layout();
    if (localIndex < layout.ownedCount()) {
      return VertexAddress.pack(layout.cellIndex(), localIndex);
    }
    return localIndex < layout.getFirstGhost()
        ? snapshot.getHubAddress(layout.hubIndexes()[localIndex - layout.firstHub()])
        : layout.ghostAddresses()[localIndex - layout.getFirstGhost()];
  }
}
