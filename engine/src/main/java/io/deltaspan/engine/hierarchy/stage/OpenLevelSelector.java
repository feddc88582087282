package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.TopGroups;
import io.deltaspan.engine.hierarchy.query.StoredLevels;
import java.util.BitSet;

/**
 * Decides from which level an update leaves its changed groups {@linkplain TopGroups open}. Their
 * contractions would follow each other on one node, whereas all workers share the searches of the
 * larger top graph (journal/open-groups.md).
 */
final class OpenLevelSelector {
  /** Bounds the top graph, whose distances a result stores, by the stored level's vertices. */
  private static final int MAX_VERTEX_GROWTH = 3;

  /** If that is more, it may have this fraction of the vertices that the first level leaves. */
  private static final int FIRST_LEVEL_DIVISOR = 4;

  /** The top graph may take this fraction of a node's memory, so that a batch still copies it. */
  private static final int MEMORY_DIVISOR = 36;

  /** The elapsed time of a group's contraction on a node's threads, per arc of its members. */
  private static final long CONTRACTION_NANOS_PER_ARC = 250;

  private static final long SEARCH_NANOS_PER_ARC = 12;
  private static final int EXPECTED_SOURCE_COUNT = 500;

  private OpenLevelSelector() {}

  /** Returns the lowest level that pays off, or {@link BuildStage#NO_OPEN_LEVEL}. */
  static int selectLevel(IndexSummary base, BuildStage update, BuildPlanner planner) {
    long storedVertexCount =
        base.levels.get(StoredLevels.chooseLevel(base, 1)).remainingVertexCount();
    long maxVertexCount =
        Math.max(
            MAX_VERTEX_GROWTH * storedVertexCount,
            base.levels.getFirst().remainingVertexCount() / FIRST_LEVEL_DIVISOR);
    long nodeMemoryBytes = planner.nodeWorkerCount() * planner.memoryBudgetBytes();
    int selected = BuildStage.NO_OPEN_LEVEL;
    long maxSavedNanos = 0;
    long contractionNanos = 0;
    BitSet openParts = new BitSet();
    for (int level = base.levels.size(); level > 1; level--) {
      long maxArcCount = 0;
      for (int group : update.listChanged(level)) {
        openParts.set(update.findPart(level, group));
        maxArcCount = Math.max(maxArcCount, base.levels.get(level - 1).groupArcCounts()[group]);
      }
      contractionNanos += estimateContractionNanos(maxArcCount);
      PartSize top = new TopGroups(base.levels, openParts, base.getUpdate().groupSizes()).size;
      if (top.vertexCount() > maxVertexCount
          || top.memoryBytes() > nodeMemoryBytes / MEMORY_DIVISOR) {
        break;
      }
      long addedArcCount = top.arcCount() - base.levels.getLast().remainingArcCount();
      long savedNanos =
          contractionNanos - estimateSearchNanos(addedArcCount, planner.workerCount());
      if (savedNanos > maxSavedNanos) {
        maxSavedNanos = savedNanos;
        selected = level;
      }
    }
    return selected;
  }

  static long estimateContractionNanos(long memberArcCount) {
    return CONTRACTION_NANOS_PER_ARC * memberArcCount;
  }

  /** Returns the time that {@code arcCount} arcs of the top graph add to a depot run. */
  static long estimateSearchNanos(long arcCount, int workerCount) {
    // Loading the graph costs about as much as one search.
    long searchCount = 1L + Math.ceilDiv(EXPECTED_SOURCE_COUNT, workerCount);
    return SEARCH_NANOS_PER_ARC * searchCount * arcCount;
  }
}
