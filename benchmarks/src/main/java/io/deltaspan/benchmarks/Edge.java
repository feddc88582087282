package io.deltaspan.benchmarks;

import io.deltaspan.api.ShortestPath;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import java.math.BigDecimal;
import java.util.List;

/** An edge of a snapshot, whose {@code weight} is encoded in the snapshot's format. */
record Edge(long edgeId, long source, long target, long weight) {
  static Edge readRow(EdgeBatch edges, int row) {
    return new Edge(
        edges.edgeIds()[row], edges.sources()[row], edges.targets()[row], edges.weights()[row]);
  }

  /** Returns the edges of {@code path} in the direction of travel. */
  static List<Edge> parsePath(ShortestPath path, WeightFormat format) {
    return path.edges().stream()
        .map(
            edge ->
                new Edge(
                    Long.parseLong(edge.edgeId()),
                    Long.parseLong(edge.source()),
                    Long.parseLong(edge.target()),
                    parseWeight(edge.weight(), format)))
        .toList();
  }

  static long parseWeight(String text, WeightFormat format) {
    return format.float64()
        ? Double.doubleToLongBits(Double.parseDouble(text))
        : new BigDecimal(text).movePointRight(format.decimalCount()).longValueExact();
  }

  static long scaleWeight(long weight, double factor, WeightFormat format) {
    return format.float64()
        ? Double.doubleToLongBits(factor * Double.longBitsToDouble(weight))
        : Math.round(factor * (double) weight);
  }

  static EdgeBatch toBatch(List<Edge> edges) {
    return new EdgeBatch(
        edges.stream().mapToLong(Edge::source).toArray(),
        edges.stream().mapToLong(Edge::target).toArray(),
        edges.stream().mapToLong(Edge::weight).toArray(),
        edges.stream().mapToLong(Edge::edgeId).toArray());
  }
}
