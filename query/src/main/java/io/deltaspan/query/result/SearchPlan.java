package io.deltaspan.query.result;

import io.deltaspan.api.Search;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.hierarchy.build.IndexBuilder;
import io.deltaspan.engine.hierarchy.build.IndexOutput;
import io.deltaspan.engine.plan.SearchMethod;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.util.List;
import java.util.Locale;

/**
 * How a snapshot is searched from some sources, why, and how long that is expected to take.
 *
 * @param expectedSeconds on the idle cluster, without any wait for the index
 */
public record SearchPlan(
    SearchMethod method, Reason reason, int sourceCount, float expectedSeconds) {
  /** Why a method is used. The order is a stored format. */
  public enum Reason {
    SMALL_CORE("the index has contracted the graph, so the sweeps take most of the time"),
    LARGE_CORE(
        "long edges, hubs or uniform regions leave the index a large core, whose search takes most of the time"),
    INDEX_BUILDING(
        "the index is being built; the time is that of a road network, without the wait"),
    NO_INDEX_YET("the snapshot has no index yet, or its build has failed"),
    INDEX_DECLINED("the job was submitted with no_index"),
    ROUNDED_SUMS(
        "the weight type float64 rounds every addition, so shortcuts would change distances"),
    NO_LOCALITY("most edges join different cells or lead to hubs, so an index would not be faster"),
    POOR_CONTRACTION("the graph hardly contracts, so an index would not be faster"),
    LOW_MEMORY("the search of the index's core does not fit a worker's memory");

    private final String text;

    Reason(String text) {
      this.text = text;
    }
  }

  /** The time to start, commit and acknowledge a job. */
  private static final double FIXED_SECONDS = 0.3;

  /**
   * Returns the plan for the snapshot's present index.
   *
   * @param waitsForIndex whether the search starts only after a build that is under way
   */
  public static SearchPlan create(
      SnapshotRecord snapshot,
      boolean noIndex,
      boolean waitsForIndex,
      int sourceCount,
      int workerCount) {
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    IndexOutput index =
        snapshot.index() == null
            ? null
            : StageOutput.decodeDetail(snapshot.index(), IndexOutput.class);
    if (noIndex) {
      return planPlainSearch(layout, Reason.INDEX_DECLINED, sourceCount, workerCount);
    }
    boolean isWorthBuilding = IndexBuilder.isWorthBuilding(layout);
    if (index == null ? waitsForIndex && isWorthBuilding : index.useful()) {
      double sweepNanos = SearchMethod.INDEX.estimateNanos(layout, sourceCount);
      double coreNanos =
          index == null
              ? 0
              : SearchMethod.estimateCoreNanos(layout, index.coreArcCount(), sourceCount);
      Reason reason =
          index == null
              ? Reason.INDEX_BUILDING
              : coreNanos > sweepNanos ? Reason.LARGE_CORE : Reason.SMALL_CORE;
      return new SearchPlan(
          SearchMethod.INDEX, reason, sourceCount, toSeconds(sweepNanos + coreNanos, workerCount));
    }
    Reason reason;
    if (!layout.weightFormat().toDistanceLayout().isAssociative()) {
      reason = Reason.ROUNDED_SUMS;
    } else if (!isWorthBuilding) {
      reason = Reason.NO_LOCALITY;
    } else {
      reason = index == null ? Reason.NO_INDEX_YET : Reason.POOR_CONTRACTION;
    }
    return planPlainSearch(layout, reason, sourceCount, workerCount);
  }

  public static SearchPlan planPlainSearch(
      SnapshotLayout layout, Reason reason, int sourceCount, int workerCount) {
    return planSearch(
        layout,
        SearchMethod.choosePlainMethod(layout, sourceCount),
        reason,
        sourceCount,
        workerCount);
  }

  public static SearchPlan planSearch(
      SnapshotLayout layout, SearchMethod method, Reason reason, int sourceCount, int workerCount) {
    return new SearchPlan(
        method,
        reason,
        sourceCount,
        toSeconds(method.estimateNanos(layout, sourceCount), workerCount));
  }

  public static int countWorkers(List<NodeRecord> nodes) {
    return nodes.stream()
        .filter(node -> node.state() == NodeRecord.State.UP)
        .mapToInt(NodeRecord::threadCount)
        .sum();
  }

  private static float toSeconds(double workerNanos, int workerCount) {
    return (float) (FIXED_SECONDS + workerNanos / 1e9 / Math.max(1, workerCount));
  }

  @SuppressWarnings("EnumOrdinal")
  public ByteWriter write(ByteWriter output) {
    output.putByte(method.ordinal()).putByte(reason.ordinal()).putVarLong(sourceCount);
    return output.putInt(Float.floatToIntBits(expectedSeconds));
  }

  @SuppressWarnings("EnumOrdinal")
  public static SearchPlan read(ByteReader input) {
    return new SearchPlan(
        SearchMethod.values()[input.getByte()],
        Reason.values()[input.getByte()],
        input.getVarInt(),
        Float.intBitsToFloat(input.getInt()));
  }

  public Search describeSearch() {
    return new Search(
        method.name().toLowerCase(Locale.ROOT),
        reason.text,
        sourceCount,
        Math.round(10.0 * expectedSeconds) / 10.0);
  }
}
