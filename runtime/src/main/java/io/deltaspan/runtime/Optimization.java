package io.deltaspan.runtime;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The optimizations against the failures that appear only at scale. All are on by default. A node
 * switches some off with {@code -Ddeltaspan.disabledRemedies=hub-delegation,adaptive-delta}. That
 * gains nothing and changes no result; use it only to measure an optimization by itself, as {@code
 * bin/benchmark scale-failures} does. journal/scale-failures.md has the measurements.
 */
public enum Optimization {
  /** Stores a hub's edges with their other ends. Without it one worker scans all of them. */
  HUB_DELEGATION,

  /** Gives a worker cells from all over the graph. Without it few workers share a wavefront. */
  INTERLEAVED_CELLS,

  /** Bounds a worker's arcs per superstep. Without it all wait for the most crowded cells. */
  WORK_BUDGET,

  /** Lets an idle worker relax later buckets. Without it the worker waits at the barrier. */
  LOOKAHEAD,

  /** Lets a worker scan lanes while it waits at a barrier. Without it all wait for the slowest. */
  BARRIER_OVERLAP,
  /** Lets Δ follow the measured re-relaxation. Without it the first Δ is used throughout. */
  ADAPTIVE_DELTA,

  /** Defers updates that are far ahead of the search. Without it many are frames of their own. */
  DEFERRED_UPDATES,

  /** Borůvka: one candidate per worker and component. Without it, one per edge. */
  COMBINED_CANDIDATES,

  /** Borůvka: one pointer query per worker and parent. Without it, one per child. */
  DEDUPLICATED_QUERIES,

  /** Borůvka: drops the edges that close a cycle on one worker. Without it, only loops. */
  CYCLE_FILTER,

  /** Borůvka: cells learn which hubs are connected. Without it, more hub edges reach the rounds. */
  HUB_LEVELS;

  /**
   * The system property that lists the labels of the disabled optimizations, separated by commas.
   */
  public static final String PROPERTY = "deltaspan.disabledRemedies";

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns the optimizations enabled in this JVM and, for a stage's worker, in all its peers'. */
  public static Set<Optimization> listEnabled() {
    return CommonSettings.findCurrent()
        .map(CommonSettings::optimizations)
        .orElseGet(() -> parseEnabled(System.getProperty(PROPERTY, "")));
  }

  /** An unknown label is refused: ignoring it would falsify the measurement of an optimization. */
  static Set<Optimization> parseEnabled(String disabledLabels) {
    Set<Optimization> enabled = EnumSet.allOf(Optimization.class);
    List<String> labels = enabled.stream().map(Optimization::getLabel).toList();
    for (String element : disabledLabels.split(",", -1)) {
      String label = element.strip();
      if (labels.contains(label)) {
        enabled.remove(values()[labels.indexOf(label)]);
      } else if (!label.isEmpty()) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            "%s contains the unknown label '%s'; expected any of %s"
                .formatted(PROPERTY, label, labels));
      }
    }
    return enabled;
  }
}
