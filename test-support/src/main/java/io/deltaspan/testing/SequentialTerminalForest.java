package io.deltaspan.testing;

import io.deltaspan.format.EdgeBatch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Mehlhorn's forest over terminals, with Dijkstra and Kruskal on exact decimals. */
public final class SequentialTerminalForest {
  private record Label(BigDecimal distance, int edgeCount, int terminal) {}

  private record Entry(Label label, long vertex) {}

  private static final Comparator<Label> ORDER =
      Comparator.comparing(Label::distance)
          .thenComparingInt(Label::edgeCount)
          .thenComparingInt(Label::terminal);

  public final SortedSet<Long> edgeIds = new TreeSet<>();
  public BigDecimal totalWeight = BigDecimal.ZERO;
  public BigDecimal linkLength = BigDecimal.ZERO;
  public int componentCount;

  private final TestGraph graph;
  private final EdgeBatch edges;
  private final Map<Long, List<Integer>> rowsOfVertex = new HashMap<>();
  private final Map<Long, Label> labels = new HashMap<>();

  public SequentialTerminalForest(TestGraph graph, long[] terminalIds) {
    this.graph = graph;
    edges = graph.edges();
    for (int row = 0; row < edges.getEdgeCount(); row++) {
      rowsOfVertex.computeIfAbsent(edges.sources()[row], _ -> new ArrayList<>()).add(row);
      rowsOfVertex.computeIfAbsent(edges.targets()[row], _ -> new ArrayList<>()).add(row);
    }
    labelVertices(terminalIds);
    int[] components = IntStream.range(0, terminalIds.length).toArray();
    componentCount = components.length;
    List<Integer> links =
        IntStream.range(0, edges.getEdgeCount())
            .boxed()
            .filter(row -> labels.containsKey(edges.sources()[row]))
            .sorted(
                Comparator.comparing(this::measureLink)
                    .thenComparingLong(row -> edges.edgeIds()[row]))
            .toList();
    for (int row : links) {
      int first = components[getLabel(edges.sources()[row]).terminal];
      int second = components[getLabel(edges.targets()[row]).terminal];
      if (first != second) {
        Arrays.setAll(components, index -> components[index] == first ? second : components[index]);
        componentCount--;
        linkLength = linkLength.add(measureLink(row));
        addEdge(row);
        addPath(edges.sources()[row]);
        addPath(edges.targets()[row]);
      }
    }
  }

  /** Returns the largest distance of a vertex from its nearest terminal. */
  public BigDecimal findMaxDistance() {
    return Collections.max(labels.values(), ORDER).distance;
  }

  private void labelVertices(long[] terminalIds) {
    PriorityQueue<Entry> queue = new PriorityQueue<>(Comparator.comparing(Entry::label, ORDER));
    for (int terminal = 0; terminal < terminalIds.length; terminal++) {
      queue.add(new Entry(new Label(BigDecimal.ZERO, 0, terminal), terminalIds[terminal]));
    }
    while (!queue.isEmpty()) {
      Entry entry = queue.remove();
      if (labels.putIfAbsent(entry.vertex, entry.label) == null) {
        listRows(entry.vertex)
            .forEach(
                row ->
                    queue.add(
                        new Entry(extendLabel(entry.label, row), getOtherEnd(row, entry.vertex))));
      }
    }
  }

  private void addPath(long start) {
    for (long vertex = start; getLabel(vertex).edgeCount > 0; ) {
      long child = vertex;
      int parent =
          listRows(child).stream()
              .filter(
                  row ->
                      ORDER.compare(
                              extendLabel(getLabel(getOtherEnd(row, child)), row), getLabel(child))
                          == 0)
              .min(Comparator.comparingLong(row -> edges.edgeIds()[row]))
              .orElseThrow();
      addEdge(parent);
      vertex = getOtherEnd(parent, child);
    }
  }

  private void addEdge(int row) {
    if (edgeIds.add(edges.edgeIds()[row])) {
      totalWeight = totalWeight.add(getWeight(row));
    }
  }

  private BigDecimal measureLink(int row) {
    return getLabel(edges.sources()[row])
        .distance
        .add(getWeight(row))
        .add(getLabel(edges.targets()[row]).distance);
  }

  private Label extendLabel(Label label, int row) {
    return new Label(label.distance.add(getWeight(row)), label.edgeCount + 1, label.terminal);
  }

  private BigDecimal getWeight(int row) {
    return graph.weightFormat().toExactDecimal(edges.weights()[row]);
  }

  private long getOtherEnd(int row, long vertex) {
    return edges.sources()[row] == vertex ? edges.targets()[row] : edges.sources()[row];
  }

  private List<Integer> listRows(long vertex) {
    return rowsOfVertex.getOrDefault(vertex, List.of());
  }

  private Label getLabel(long vertex) {
    return Objects.requireNonNull(labels.get(vertex));
  }
}
