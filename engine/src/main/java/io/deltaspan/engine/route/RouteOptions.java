package io.deltaspan.engine.route;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.EdgeAttribute;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a {@link RouteTracer} recovers of each route.
 *
 * @param attributes the attributes that are summed along it
 * @param countsEdges whether the number of its edges is a further sum, after those
 */
public record RouteOptions(Detail detail, List<EdgeAttribute> attributes, boolean countsEdges) {
  /** The arcs that a {@link RouteTree} has. */
  public enum Detail {
    /** Only the last arc of each route, and no sums. */
    LAST_ARC,

    /** Each unbranched run of arcs in a cell is one arc, of which only the sums are valid. */
    SUMS,

    ALL_ARCS
  }

  int countSumWords() {
    return listSumLayouts().stream().mapToInt(DistanceLayout::getWordCount).sum();
  }

  /** Returns the arithmetic of each sum. */
  public List<DistanceLayout> listSumLayouts() {
    return Stream.concat(
            attributes.stream().map(attribute -> attribute.format().toDistanceLayout()),
            Stream.of(DistanceLayout.FIXED_POINT).filter(_ -> countsEdges))
        .toList();
  }
}
