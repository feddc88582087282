package io.deltaspan.faults;

import io.deltaspan.api.Change;
import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.client.SnapshotLoad;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A {@link Network} on a lattice of {@code side} by {@code side} vertices, after {@code edits}. */
public record NetworkSpec(
    long seed, int side, Shape shape, Weights weights, boolean directed, List<Edit> edits)
    implements GraphSpec {
  /** What is added to the roads. Each takes another path through the index. */
  public enum Shape {
    /** Ports with links to distant ones, which no level removes, so that groups stay open. */
    PORTS,
    /** Enough hubs for their edges to be pruned. */
    HUBS,
    /** Districts of zero weights, and links that widen the cells' borders. */
    EXPRESS
  }

  /** The type of the weights. */
  public enum Weights {
    INTEGER,
    DECIMAL,
    EXACT_DOUBLE
  }

  /** What one derivation changes. All but the last two stay within a district. */
  public enum EditKind {
    CLOSURE,
    LIGHTER_EDGES,
    HEAVIER_EDGES,
    /** Links, a new vertex, and an edge that an earlier closure has removed. */
    ADDED_EDGES,
    ATTRIBUTES_AND_COORDINATES,
    SCATTERED,
    REFRESH
  }

  /** One derivation. */
  public record Edit(EditKind kind, long seed) {}

  NetworkSpec withEdit(EditKind kind, long editSeed) {
    List<Edit> allEdits =
        Stream.concat(edits.stream(), Stream.of(new Edit(kind, editSeed))).toList();
    return new NetworkSpec(seed, side, shape, weights, directed, allEdits);
  }

  /** Returns distinct lattice indexes; a shorter list is a prefix of a longer one. */
  int[] listSiteIndexes(int count) {
    return new SplittableRandom(~seed).ints(0, side * side).distinct().limit(count).toArray();
  }

  @Override
  public TestGraph createGraph() {
    return new Network(this).createGraph();
  }

  @Override
  public Job loadGraph(DeltaspanClient client, String name, Path directory) throws IOException {
    Map<Change, String> tables = formatChanges();
    Path edgeFile = Files.writeString(directory.resolve("edges.csv"), tables.get(Change.ADD_EDGES));
    Path vertexFile =
        Files.writeString(directory.resolve("vertices.csv"), tables.get(Change.SET_VERTICES));
    LoadOptions options =
        new LoadOptions(name, directed).withAttributes(List.of(Network.ATTRIBUTE));
    try (SnapshotLoad load =
        client.prepareLoad(
            List.of(edgeFile), List.of(vertexFile), false, options, ProgressListener.NONE)) {
      return load.createSnapshot();
    }
  }

  @Override
  public Map<Change, String> formatChanges() {
    return new Network(this).formatChanges();
  }

  @Override
  public String describeKind() {
    return edits.isEmpty() ? "network" : edits.getLast().kind().name();
  }
}
