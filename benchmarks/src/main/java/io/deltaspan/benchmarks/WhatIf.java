package io.deltaspan.benchmarks;

import io.deltaspan.api.Change;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.SequentialDijkstra;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One analyst's change of the base.
 *
 * @param depot a depot whose routes the change is likely to affect
 * @param oldEdges the edges that are closed or repriced, with the base's weights
 * @param newEdges the repriced edges with their new weights, or the new links
 */
record WhatIf(Kind kind, String user, String depot, List<Edge> oldEdges, List<Edge> newEdges) {
  enum Kind {
    CLOSURE,
    UPGRADE,
    NEW_LINKS,
    DISTRICT,
    SCATTERED
  }

  int countChangedEdges() {
    return Math.max(oldEdges.size(), newEdges.size());
  }

  Map<Change, List<Path>> writeChanges(Path file, WeightFormat format) throws IOException {
    Change change =
        switch (kind) {
          case CLOSURE -> Change.REMOVE_EDGES;
          case NEW_LINKS -> Change.ADD_EDGES;
          case UPGRADE, DISTRICT, SCATTERED -> Change.UPDATE_WEIGHTS;
        };
    Stream<String> lines =
        switch (change) {
          case UPDATE_ATTRIBUTES, SET_VERTICES ->
              throw new IllegalStateException("no kind is " + change);
          case REMOVE_EDGES ->
              Stream.concat(
                  Stream.of("edge_id"), oldEdges.stream().map(edge -> "" + edge.edgeId()));
          case UPDATE_WEIGHTS ->
              Stream.concat(
                  Stream.of("edge_id,weight"),
                  newEdges.stream()
                      .map(edge -> edge.edgeId() + "," + format.format(edge.weight())));
          case ADD_EDGES ->
              Stream.concat(
                  Stream.of("source,target,weight"),
                  newEdges.stream()
                      .map(
                          edge ->
                              edge.source()
                                  + ","
                                  + edge.target()
                                  + ","
                                  + format.format(edge.weight())));
        };
    return Map.of(change, List.of(Files.write(file, lines.toList())));
  }

  SequentialDijkstra applyTo(SequentialDijkstra baseOracle) {
    return baseOracle.withChanges(Edge.toBatch(oldEdges), Edge.toBatch(newEdges));
  }
}
