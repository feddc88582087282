package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.query.JoinedCores.Exit;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The groups that differ between two indexes. It decides from a source's earlier distances in these
 * groups alone whether all of its distances in the other groups stay equal
 * (journal/affected-sources.md).
 *
 * <p>They do if the terminals of the {@link JoinedCores} keep theirs. No distance has decreased if
 * no path through the new cores is shorter than a terminal's distance. None has increased if every
 * terminal whose distance came through the earlier cores, from the source's exit or a strictly
 * closer terminal, still gets it that way, and all paths of length 0 between terminals remain: by
 * induction on the distance, every section of an earlier shortest path then has a replacement.
 */
final class ChangedRegion {
  private final JoinedCores earlier;
  private final JoinedCores current;
  private final boolean hasEqualInterface;

  /** Both have the same groups. */
  ChangedRegion(JoinedCores earlier, JoinedCores current) {
    this.earlier = earlier;
    this.current = current;
    hasEqualInterface = current.hasInterfaceOf(earlier);
  }

  int countEarlierRows(int group) {
    return earlier.countRows(group);
  }

  /**
   * Returns one source's new distances in each group, unless its distances outside the groups may
   * have changed.
   */
  Optional<List<long[]>> repairDistances(
      List<long[]> earlierDistances, Exit earlierExit, Exit currentExit) {
    if (!hasEqualInterface) {
      return Optional.empty();
    }
    long[] distances = earlier.gatherDistances(earlierDistances);
    JoinedCores.Search search = current.new Search();
    if (!search.confirmDistances(distances, currentExit)
        || earlier.isAnyDerived(search.listEntryTerminals(), distances, earlierExit)) {
      return Optional.empty();
    }
    return Optional.of(
        IntStream.range(0, current.countGroups()).mapToObj(search::selectDistances).toList());
  }
}
