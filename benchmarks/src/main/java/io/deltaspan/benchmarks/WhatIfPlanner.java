package io.deltaspan.benchmarks;

import io.deltaspan.api.ShortestPath;
import io.deltaspan.benchmarks.BaseGraph.Neighborhood;
import io.deltaspan.benchmarks.WhatIf.Kind;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.WeightFormat;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Draws the what-ifs of a day before it starts.
 *
 * @param routeReader returns the base's path from a depot to a target
 */
record WhatIfPlanner(
    BaseGraph graph,
    List<String> depots,
    List<String> targets,
    BiFunction<String, String, ShortestPath> routeReader,
    SplittableRandom random) {
  static final List<String> USERS =
      IntStream.rangeClosed(1, 40).mapToObj(number -> "analyst-" + number).toList();

  /** Each ten consecutive what-ifs have these kinds, in a random order. */
  private static final List<Kind> KINDS =
      List.of(
          Kind.CLOSURE,
          Kind.CLOSURE,
          Kind.CLOSURE,
          Kind.UPGRADE,
          Kind.UPGRADE,
          Kind.NEW_LINKS,
          Kind.DISTRICT,
          Kind.DISTRICT,
          Kind.DISTRICT,
          Kind.SCATTERED);

  private static final int SCATTERED_EDGE_COUNT = 400;
  private static final int MAX_ROUTE_ATTEMPT_COUNT = 1000;

  /** The first {@code warmUpCount} what-ifs are closures. */
  List<WhatIf> drawWhatIfs(int warmUpCount, int timedCount) {
    List<Kind> kinds = new ArrayList<>(Collections.nCopies(warmUpCount, Kind.CLOSURE));
    while (kinds.size() < warmUpCount + timedCount) {
      List<Kind> shuffled = new ArrayList<>(KINDS);
      Collections.shuffle(shuffled, random);
      kinds.addAll(shuffled);
    }
    List<Neighborhood> neighborhoods = new ArrayList<>();
    List<WhatIf> drafts =
        kinds.subList(0, warmUpCount + timedCount).stream()
            .map(kind -> drawWhatIf(kind, neighborhoods))
            .toList();
    Iterator<List<Edge>> districts = graph.findEdges(neighborhoods).iterator();
    return drafts.stream()
        .map(draft -> draft.kind() == Kind.DISTRICT ? congestEdges(draft, districts.next()) : draft)
        .toList();
  }

  /** A district gets no edges yet; its neighborhood is added to {@code neighborhoods}. */
  private WhatIf drawWhatIf(Kind kind, List<Neighborhood> neighborhoods) {
    ShortestPath path = drawRoute();
    List<Edge> route = Edge.parsePath(path, graph.getWeightFormat());
    String user = SkewedReadTimer.drawSkewed(USERS, random);
    WhatIf draft = new WhatIf(kind, user, path.source(), List.of(), List.of());
    return switch (kind) {
      case CLOSURE -> withEdges(draft, drawSection(route, 1, 20), List.of());
      case UPGRADE -> repriceEdges(draft, drawSection(route, 5, 200), random.nextDouble(0.5, 0.9));
      case NEW_LINKS ->
          withEdges(
              draft,
              List.of(),
              IntStream.range(0, drawSize(1, 5)).mapToObj(_ -> drawBypass(route)).toList());
      case DISTRICT -> {
        long centerId = route.get(random.nextInt(route.size())).target();
        neighborhoods.add(new Neighborhood(centerId, drawSize(10, 5000)));
        yield draft;
      }
      case SCATTERED -> {
        long[] edgeIds =
            random.longs(SCATTERED_EDGE_COUNT, 0, graph.getEdgeCount()).distinct().toArray();
        yield congestEdges(
            draft, LongStream.of(edgeIds).parallel().mapToObj(graph::readEdge).toList());
      }
    };
  }

  private ShortestPath drawRoute() {
    for (int attempt = 0; attempt < MAX_ROUTE_ATTEMPT_COUNT; attempt++) {
      ShortestPath path =
          routeReader.apply(
              depots.get(random.nextInt(depots.size())),
              targets.get(random.nextInt(targets.size())));
      if (!path.edges().isEmpty()) {
        return path;
      }
    }
    throw new DeltaspanException(
        ErrorCode.INVALID_INPUT,
        "none of " + MAX_ROUTE_ATTEMPT_COUNT + " random pairs of a depot and a target has a route");
  }

  /** Returns a log-uniform number from {@code minimum} to {@code maximum}. */
  private int drawSize(int minimum, int maximum) {
    return (int) (minimum * StrictMath.pow((maximum + 1.0) / minimum, random.nextDouble()));
  }

  private List<Edge> drawSection(List<Edge> route, int minLength, int maxLength) {
    int length = Math.min(route.size(), drawSize(minLength, maxLength));
    int start = random.nextInt(route.size() - length + 1);
    return route.subList(start, start + length);
  }

  /** Returns a link that bypasses a section of {@code route} in half of its time. */
  private Edge drawBypass(List<Edge> route) {
    List<Edge> section = drawSection(route, 5, 100);
    WeightFormat format = graph.getWeightFormat();
    BigDecimal length =
        section.stream()
            .map(edge -> format.toExactDecimal(edge.weight()))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    long weight = Edge.scaleWeight(Edge.parseWeight(length.toString(), format), 0.5, format);
    return new Edge(-1, section.getFirst().source(), section.getLast().target(), weight);
  }

  private WhatIf congestEdges(WhatIf draft, List<Edge> edges) {
    return repriceEdges(draft, edges, random.nextDouble(1.5, 4));
  }

  private WhatIf repriceEdges(WhatIf draft, List<Edge> edges, double factor) {
    return withEdges(
        draft,
        edges,
        edges.stream()
            .map(
                edge ->
                    new Edge(
                        edge.edgeId(),
                        edge.source(),
                        edge.target(),
                        Edge.scaleWeight(edge.weight(), factor, graph.getWeightFormat())))
            .toList());
  }

  private static WhatIf withEdges(WhatIf draft, List<Edge> oldEdges, List<Edge> newEdges) {
    return new WhatIf(draft.kind(), draft.user(), draft.depot(), oldEdges, newEdges);
  }
}
