package io.deltaspan.engine.path;

import io.deltaspan.common.SpillStore;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.testing.SequentialPaths.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Serves a path search in one process, and records what it asks for. */
public final class LocalCells implements PathCells {
  final TestSnapshot snapshot;
  public boolean inbound;
  int cellsPerNode = 1;
  int callCount;
  int arcCount;

  /** The arcs of the largest round trip. */
  int maxRoundArcCount;

  long spilledBytes;

  private final long sourceId;
  private final Supplier<SourceDistances> distances;
  private final IntToLongFunction minimumOfCell;

  public LocalCells(
      TestSnapshot snapshot,
      long sourceId,
      Supplier<SourceDistances> distances,
      IntToLongFunction minimumOfCell) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    this.distances = distances;
    this.minimumOfCell = minimumOfCell;
  }

  private CellTracer createTracer(int firstCell, long minHubKey) {
    callCount++;
    return new CellTracer(
        snapshot.layout(),
        snapshot.parts().orientArcs(inbound),
        distances.get(),
        cell -> cell / cellsPerNode == firstCell / cellsPerNode,
        minHubKey);
  }

  @Override
  public List<Trace> traceVertices(
      List<CellVertices> vertices, long minHubKey, int prefetchArcCount, int maxArcCount) {
    return transferTraces(
        vertices.stream()
            .map(
                cell ->
                    createTracer(cell.cellIndex(), minHubKey)
                        .traceVertices(cell, prefetchArcCount, maxArcCount)));
  }

  @Override
  public Trace traceHubs(int[] hubIndexes, long[] distance, long minHubKey, int maxArcCount) {
    int cellCount = snapshot.layout().countCells();
    return Trace.joinTraces(
        transferTraces(
            IntStream.range(0, cellCount)
                .mapToObj(
                    cell ->
                        createTracer(cell, minHubKey)
                            .traceHubs(
                                cell,
                                cell + 1,
                                hubIndexes,
                                distance,
                                minimumOfCell,
                                maxArcCount / cellCount))));
  }

  @Override
  public List<Trace> tracePages(
      List<PageStart> starts, long head, long[] distance, long minHubKey, int maxArcCount) {
    return transferTraces(
        starts.stream()
            .map(
                start ->
                    createTracer(start.cellIndex(), minHubKey)
                        .tracePage(start, head, distance, minimumOfCell, maxArcCount)));
  }

  private List<Trace> transferTraces(Stream<Trace> responses) {
    List<Trace> traces = responses.map(trace -> Trace.decode(trace.encode())).toList();
    int roundArcCount = traces.stream().mapToInt(trace -> trace.arcs().size()).sum();
    arcCount += roundArcCount;
    maxRoundArcCount = Math.max(maxRoundArcCount, roundArcCount);
    return traces;
  }

  public List<Step> traceSteps(long targetId, long maxArcCount) {
    PathTracer.Route route;
    try (SpillStore store = SpillStore.openTemporary()) {
      route =
          new PathTracer(
                  snapshot.layout(), this, snapshot.addresses().get(sourceId), maxArcCount, store)
              .traceRoute(snapshot.addresses().get(targetId));
      spilledBytes += store.getSpilledBytes();
    }
    DistanceLayout arithmetic = snapshot.layout().weightFormat().toDistanceLayout();
    List<Step> steps = new ArrayList<>();
    long headId = targetId;
    long distance = route.distance();
    for (PathArc arc : route.arcs().reversed()) {
      steps.add(new Step(arc.edgeId(), arc.tailId(), headId, arc.weight(), distance));
      headId = arc.tailId();
      distance = arithmetic.roundDistance(Objects.requireNonNull(arc.tailDistance()), 0);
    }
    return steps.reversed();
  }
}
