package io.deltaspan.faults;

import io.deltaspan.api.Distance;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.faults.Event.PointRead;
import io.deltaspan.faults.Event.Query;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.SequentialPaths.Step;
import io.deltaspan.testing.SequentialTerminalForest;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The expected replies about one job, by the manual's rules and a {@link GraphOracle}. */
final class ResultOracle {
  /** {@code source} is empty for a vertex that has no nearest source. */
  private record Row(String source, long vertex, long distance, int rank) {
    boolean isReached() {
      return distance != WeightFormat.UNREACHABLE;
    }
  }

  private final Oracles oracles;
  private final GraphSpec spec;
  private final Query query;
  private final GraphOracle graph;
  private final WeightFormat format;
  private final @Nullable SequentialTerminalForest terminalForest;
  private @Nullable Network network;

  ResultOracle(Oracles oracles, GraphSpec spec, Query query) {
    this.oracles = oracles;
    this.spec = spec;
    this.query = query;
    graph = oracles.getGraph(spec, query.inbound());
    format = graph.graph.weightFormat();
    terminalForest =
        query.sources().isEmpty() && query.vertices() != null
            ? new SequentialTerminalForest(graph.graph, parseIds(query.vertices()))
            : null;
  }

  Job.Summary computeSummary() {
    if (terminalForest != null) {
      return new Job.Summary(
          null,
          (long) terminalForest.edgeIds.size(),
          format.formatSum(terminalForest.totalWeight),
          (long) terminalForest.componentCount,
          null,
          null,
          null,
          Objects.requireNonNull(query.vertices()).size(),
          format.formatSum(terminalForest.linkLength.divide(BigDecimal.TWO)),
          null);
    }
    Job.Summary summary = graph.computeSummary(query.sources());
    return query.inbound()
        ? new Job.Summary(
            summary.sources(),
            null,
            null,
            null,
            null,
            null,
            SsspRequest.Direction.INBOUND,
            null,
            null,
            null)
        : summary;
  }

  Distance computeDistance(PointRead read) {
    Row row = findRow(read.source(), Long.parseLong(read.vertex()), null);
    return new Distance(
        read.source(),
        read.vertex(),
        row.isReached() ? format.format(row.distance()) : null,
        read.hasSum() && row.isReached() ? Map.of(Network.ATTRIBUTE, formatSum(row)) : null);
  }

  ShortestPath computePath(PointRead read) {
    Row row = findRow(read.source(), Long.parseLong(read.vertex()), null);
    return new ShortestPath(
        read.source(),
        read.vertex(),
        computeDistance(read).distance(),
        listEdges(row, read.hasSum()));
  }

  /** Returns the route in the direction of travel. */
  private List<ShortestPath.Edge> listEdges(Row row, boolean hasSum) {
    List<Step> steps = row.isReached() ? graph.listSteps(row.source(), row.vertex()) : List.of();
    List<ShortestPath.Edge> edges = new ArrayList<>();
    BigDecimal length = BigDecimal.ZERO;
    BigDecimal sum = BigDecimal.ZERO;
    for (Step step : query.inbound() ? steps.reversed() : steps) {
      length = length.add(format.toExactDecimal(step.weight()));
      sum = hasSum ? sum.add(getNetwork().getAttribute(step.edgeId())) : sum;
      edges.add(
          new ShortestPath.Edge(
              Long.toString(step.edgeId()),
              Long.toString(query.inbound() ? step.target() : step.source()),
              Long.toString(query.inbound() ? step.source() : step.target()),
              format.format(step.weight()),
              query.inbound() ? format.formatSum(length) : format.format(step.distance()),
              hasSum ? Map.of(Network.ATTRIBUTE, WeightFormat.INTEGER.formatSum(sum)) : null));
    }
    return edges;
  }

  private Network getNetwork() {
    if (network == null) {
      network = oracles.getNetwork(spec);
    }
    return network;
  }

  private String formatSum(Row row) {
    List<ShortestPath.Edge> edges = listEdges(row, true);
    return edges.isEmpty() ? (row.isReached() ? "0" : "") : getSum(edges.getLast());
  }

  private static String getSum(ShortestPath.Edge edge) {
    return String.join(",", Objects.requireNonNull(edge.sums()).values());
  }

  /** {@code demandRows} have the columns source, vertex and demand. */
  List<String> listFlowLines(List<String> demandRows) {
    Map<String, BigDecimal> flows = new HashMap<>();
    for (String demandRow : demandRows) {
      String[] fields = demandRow.split(",", -1);
      for (ShortestPath.Edge edge :
          listEdges(findRow(fields[0], Long.parseLong(fields[1]), null), false)) {
        flows.merge(
            joinFields(edge.edgeId(), edge.source(), edge.target()),
            new BigDecimal(fields[2]),
            BigDecimal::add);
      }
    }
    return prependHeader(
        "edge_id,source,target,flow",
        flows.entrySet().stream()
            .map(arc -> joinFields(arc.getKey(), WeightFormat.INTEGER.formatSum(arc.getValue()))));
  }

  /** Returns the header, and the rows in any order. */
  List<String> listExportLines(ExportRequest request, Function<String, ResultOracle> oracleOfJob) {
    if (terminalForest != null) {
      return graph.listForestLines(terminalForest.edgeIds.stream().mapToLong(id -> id).toArray());
    }
    if (query.sources().isEmpty()) {
      return graph.listExportLines(List.of());
    }
    Stream<Row> rows = streamRows(request);
    if (request.base() != null) {
      return listDifferenceLines(request, rows, oracleOfJob.apply(request.base()));
    }
    boolean isListed = request.targets() != null || request.pairs() != null;
    rows = rows.filter(row -> row.isReached() || (isListed && request.omitUnreached() == null));
    boolean hasSum = request.sum() != null;
    String sumHeader = hasSum ? "," + Network.ATTRIBUTE : "";
    if (request.routes() != null) {
      return prependHeader(
          "route_source,route_target,sequence,edge_id,source,target,weight,distance" + sumHeader,
          rows.flatMap(row -> formatRoute(row, hasSum)));
    }
    boolean hasRank = request.nearestCount() != null;
    boolean hasPredecessor = request.predecessors() != null;
    return prependHeader(
        "source,vertex,distance"
            + (hasRank ? ",rank" : "")
            + (hasPredecessor ? ",predecessor,edge_id" : "")
            + sumHeader,
        rows.map(
            row ->
                joinFields(row.source(), row.vertex(), formatDistance(row))
                    + (hasRank ? "," + (row.isReached() ? row.rank() : "") : "")
                    + (hasPredecessor ? "," + formatPredecessor(row) : "")
                    + (hasSum ? "," + formatSum(row) : "")));
  }

  /** Returns the selected rows, the unreached ones included. */
  private Stream<Row> streamRows(ExportRequest request) {
    ExportRequest.Pairs pairs = request.pairs();
    if (pairs != null) {
      long[] vertexIds = parseIds(pairs.vertices());
      return IntStream.range(0, vertexIds.length)
          .mapToObj(index -> findRow(pairs.sources().get(index), vertexIds[index], request))
          .distinct();
    }
    return Arrays.stream(
            request.targets() == null ? graph.getVertexIds() : parseIds(request.targets()))
        .boxed()
        .flatMap(vertex -> listRows(vertex, request).stream());
  }

  private List<Row> listRows(long vertex, ExportRequest request) {
    List<Row> rows =
        Objects.requireNonNullElse(request.sources(), query.sources()).stream()
            .map(source -> findRow(source, vertex, request))
            .toList();
    if (!isNearest(request) && request.nearestCount() == null) {
      return rows;
    }
    List<Row> nearest = new ArrayList<>();
    rows.stream()
        .filter(Row::isReached)
        .sorted(
            Comparator.comparingLong(Row::distance)
                .thenComparingInt(row -> query.sources().indexOf(row.source())))
        .limit(Objects.requireNonNullElse(request.nearestCount(), 1))
        .forEachOrdered(
            row -> nearest.add(new Row(row.source(), vertex, row.distance(), nearest.size() + 1)));
    return nearest.isEmpty() ? List.of(new Row("", vertex, WeightFormat.UNREACHABLE, 0)) : nearest;
  }

  private Row findRow(String source, long vertex, @Nullable ExportRequest filter) {
    long distance = graph.findDistance(source, vertex);
    boolean isBeyond =
        filter != null
            && filter.maxDistance() != null
            && distance != WeightFormat.UNREACHABLE
            && format.toExactDecimal(distance).compareTo(new BigDecimal(filter.maxDistance())) > 0;
    return new Row(source, vertex, isBeyond ? WeightFormat.UNREACHABLE : distance, 0);
  }

  private List<String> listDifferenceLines(
      ExportRequest request, Stream<Row> rows, ResultOracle base) {
    boolean isNearest = isNearest(request);
    return prependHeader(
        "source,vertex,base_distance,distance" + (isNearest ? ",base_source" : ""),
        rows.mapMulti(
            (row, lines) -> {
              Row baseRow =
                  isNearest
                      ? base.listRows(row.vertex(), request).getFirst()
                      : base.findRow(row.source(), row.vertex(), request);
              if (!row.equals(baseRow)) {
                lines.accept(
                    joinFields(
                            row.source(),
                            row.vertex(),
                            formatDistance(baseRow),
                            formatDistance(row))
                        + (isNearest ? "," + baseRow.source() : ""));
              }
            }));
  }

  private Stream<String> formatRoute(Row row, boolean hasSum) {
    String ends =
        query.inbound()
            ? joinFields(row.vertex(), row.source())
            : joinFields(row.source(), row.vertex());
    if (!row.isReached()) {
      return Stream.of(ends + ",".repeat(hasSum ? 7 : 6));
    }
    List<ShortestPath.Edge> edges = listEdges(row, hasSum);
    return IntStream.range(0, edges.size())
        .mapToObj(
            index -> {
              ShortestPath.Edge edge = edges.get(index);
              return joinFields(
                      ends,
                      index + 1,
                      edge.edgeId(),
                      edge.source(),
                      edge.target(),
                      edge.weight(),
                      edge.distance())
                  + (hasSum ? "," + getSum(edge) : "");
            });
  }

  private String formatPredecessor(Row row) {
    List<Step> steps = row.isReached() ? graph.listSteps(row.source(), row.vertex()) : List.of();
    return steps.isEmpty() ? "," : joinFields(steps.getLast().source(), steps.getLast().edgeId());
  }

  private String formatDistance(Row row) {
    return row.isReached() ? format.format(row.distance()) : "";
  }

  private static boolean isNearest(ExportRequest request) {
    return Boolean.TRUE.equals(request.nearest());
  }

  private static long[] parseIds(List<String> ids) {
    return ids.stream().mapToLong(Long::parseLong).toArray();
  }

  private static String joinFields(Object... fields) {
    return String.join(",", Stream.of(fields).map(String::valueOf).toList());
  }

  private static List<String> prependHeader(String header, Stream<String> rows) {
    return Stream.concat(Stream.of(header), rows).toList();
  }
}
