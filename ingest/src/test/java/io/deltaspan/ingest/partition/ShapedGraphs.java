package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.testing.TestGraph;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;

/** Graphs of a known shape, with hashed ids and shuffled rows. */
final class ShapedGraphs {
  private final List<long[]> rows = new ArrayList<>();

  ShapedGraphs addEdge(long source, long target, long weight) {
    rows.add(new long[] {Hashing.mixBits(source) >>> 1, Hashing.mixBits(target) >>> 1, weight});
    return this;
  }

  /** Adds a square lattice of the vertices from 0, with weights from 100 to 299. */
  ShapedGraphs addGrid(int side) {
    SplittableRandom random = new SplittableRandom(side);
    for (int vertex = 0; vertex < side * side; vertex++) {
      if (vertex % side + 1 < side) {
        addEdge(vertex, vertex + 1, random.nextInt(100, 300));
      }
      if (vertex + side < side * side) {
        addEdge(vertex, vertex + side, random.nextInt(100, 300));
      }
    }
    return this;
  }

  ShapedGraphs addRandomEdges(int vertexCount, int edgeCount, long weight) {
    SplittableRandom random = new SplittableRandom(edgeCount);
    for (int edge = 0; edge < edgeCount; edge++) {
      addEdge(random.nextInt(vertexCount), random.nextInt(vertexCount), weight);
    }
    return this;
  }

  ShapedGraphs addEdges(int edgeCount, IntToLongFunction source, IntToLongFunction target) {
    for (int edge = 0; edge < edgeCount; edge++) {
      addEdge(source.applyAsLong(edge), target.applyAsLong(edge), 1);
    }
    return this;
  }

  TestGraph buildGraph() {
    Collections.shuffle(rows, new SplittableRandom(1));
    return TestGraph.fromTriples(false, rows.stream().flatMapToLong(LongStream::of).toArray());
  }
}
