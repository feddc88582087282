package io.deltaspan.benchmarks;

import static io.deltaspan.benchmarks.Scenario.DEPOTS;
import static io.deltaspan.benchmarks.Scenario.NO_INDEX;

import io.deltaspan.runtime.Optimization;
import io.deltaspan.testing.SkewedWorkload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One job of {@link ScaleFailureCommand}. It runs with all optimizations, and once without each of
 * {@code optimizations}.
 *
 * @param model a generator's model, or the label of a {@link SkewedWorkload}
 * @param delta the user's Δ, or null for the automatic one
 */
record ScaleFailureCase(
    String failure,
    String model,
    Scenario job,
    @Nullable Long delta,
    List<Optimization> optimizations) {

  static List<ScaleFailureCase> listCases() {
    long smallDelta = SkewedWorkload.MEAN_WEIGHT / 1000;
    long largeDelta = SkewedWorkload.MEAN_WEIGHT * 1000;
    return List.of(
        create("F1", "transport", DEPOTS),
        create(
            "F1",
            "transport",
            NO_INDEX,
            Optimization.HUB_DELEGATION,
            Optimization.INTERLEAVED_CELLS,
            Optimization.WORK_BUDGET,
            Optimization.LOOKAHEAD),
        create("F1", "large-hubs", DEPOTS),
        create("F1", "large-hubs", NO_INDEX, Optimization.HUB_DELEGATION),
        create("F1", "medium-hubs", NO_INDEX, Optimization.HUB_DELEGATION),
        create("F1", "one-district", DEPOTS),
        create("F1", "one-district", NO_INDEX, Optimization.WORK_BUDGET, Optimization.LOOKAHEAD),
        create("F2", "transport", NO_INDEX, Optimization.DEFERRED_UPDATES),
        create("F2", "kronecker", NO_INDEX),
        createWithDelta("medium-hubs", smallDelta),
        createWithDelta("medium-hubs", largeDelta),
        createWithDelta("large-hubs", largeDelta),
        create("F2", "mixed-scales", DEPOTS),
        create("F2", "mixed-scales", NO_INDEX),
        createWithDelta("mixed-scales", 1_000_000_000_000L),
        create("F2", "log-uniform-weights", NO_INDEX),
        create("F2", "long-chains", NO_INDEX),
        create("F2", "tied-weights", NO_INDEX),
        createForest("giant-component"),
        createForest("tied-giant-component"),
        create("F3", "large-hubs", Scenario.MST, Optimization.HUB_DELEGATION),
        create(
            "F3",
            "kronecker",
            Scenario.MST,
            Optimization.COMBINED_CANDIDATES,
            Optimization.HUB_LEVELS),
        create("F3", "long-chains", Scenario.MST),
        create("F3", "transport", Scenario.MST));
  }

  private static ScaleFailureCase createForest(String model) {
    return create(
        "F3",
        model,
        Scenario.MST,
        Optimization.COMBINED_CANDIDATES,
        Optimization.DEDUPLICATED_QUERIES,
        Optimization.CYCLE_FILTER);
  }

  private static ScaleFailureCase create(
      String failure, String model, Scenario job, Optimization... optimizations) {
    return new ScaleFailureCase(failure, model, job, null, List.of(optimizations));
  }

  private static ScaleFailureCase createWithDelta(String model, long delta) {
    return new ScaleFailureCase("F2", model, NO_INDEX, delta, List.of(Optimization.ADAPTIVE_DELTA));
  }
}
