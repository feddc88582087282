package io.deltaspan.jobs.sssp;

import io.deltaspan.api.Search;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.hierarchy.build.IndexOutput;
import io.deltaspan.engine.plan.SearchPlanner;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.engine.strategy.SearchProblem.IndexAvailability;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Translates between the {@link SearchPlanner} and the records of the catalog and the API. */
public final class SearchPlans {
  private SearchPlans() {}

  /**
   * Returns the plan of a job that is submitted now.
   *
   * @param isBuilding whether a build of the snapshot's index is under way
   */
  public static SearchPlan predictPlan(
      SnapshotRecord snapshot,
      boolean noIndex,
      boolean isBuilding,
      int sourceCount,
      int workerCount) {
    return SearchPlanner.predictPlan(
        describeProblem(snapshot, noIndex, isBuilding, sourceCount, null), workerCount);
  }

  static SearchProblem describeProblem(
      SnapshotRecord snapshot,
      boolean noIndex,
      boolean isBuilding,
      int sourceCount,
      @Nullable SearchMethod previousMethod) {
    IndexAvailability index;
    long coreArcCount = 0;
    if (noIndex) {
      index = IndexAvailability.DECLINED;
    } else if (snapshot.index() == null) {
      index = isBuilding ? IndexAvailability.BUILDING : IndexAvailability.MISSING;
    } else {
      IndexOutput output = StageOutput.decodeDetail(snapshot.index(), IndexOutput.class);
      index = output.useful() ? IndexAvailability.READY : IndexAvailability.UNUSED;
      coreArcCount = output.useful() ? output.coreArcCount() : 0;
    }
    return new SearchProblem(
        LoadDetail.decodeLayout(snapshot), sourceCount, index, coreArcCount, previousMethod);
  }

  public static int countWorkers(List<NodeRecord> nodes) {
    return nodes.stream()
        .filter(node -> node.state() == NodeRecord.State.UP)
        .mapToInt(NodeRecord::threadCount)
        .sum();
  }

  public static Search describePlan(SearchPlan plan) {
    return new Search(
        plan.method().name().toLowerCase(Locale.ROOT),
        plan.reason().getText(),
        plan.sourceCount(),
        Math.round(10.0 * plan.expectedSeconds()) / 10.0);
  }
}
