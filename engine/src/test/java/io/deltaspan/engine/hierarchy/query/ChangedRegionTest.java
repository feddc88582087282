package io.deltaspan.engine.hierarchy.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.query.JoinedCores.Exit;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The groups are uncontracted cells of small random graphs. */
class ChangedRegionTest {
  private static final DistanceLayout LAYOUT = DistanceLayout.FIXED_POINT;
  private static final int VERTEX_COUNT = 32;
  private static final int CELL_COUNT = 4;
  private static final List<Integer> CHANGED_CELLS = List.of(0, 1);

  private int unaffectedCount;
  private int repairedCount;
  private int affectedCount;

  /** The vertex ids are 0 to {@code VERTEX_COUNT - 1}. */
  private record Version(TestGraph graph, TestSnapshot snapshot) {
    static Version derive(TestGraph graph, TestSnapshot base) {
      return new Version(graph, TestSnapshots.deriveSnapshot(graph, base, List.of(), Set.of()));
    }

    List<BuiltPart> listChangedCells() {
      return CHANGED_CELLS.stream().map(this::readCell).toList();
    }

    JoinedCores joinChangedCells() {
      return new JoinedCores(listChangedCells(), LAYOUT, graph.directed());
    }

    private BuiltPart readCell(int cell) {
      CellArcs arcs = CellArcs.read(SnapshotReader.open(snapshot.parts()), cell, Direction.FORWARD);
      return new BuiltPart(
          CoreCell.fromCell(arcs, LAYOUT),
          IntStream.range(0, arcs.layout().boundaryCount())
              .mapToLong(index -> VertexAddress.pack(cell, index))
              .toArray());
    }

    boolean isInChangedCell(int id) {
      return CHANGED_CELLS.contains(
          VertexAddress.getCellIndex(snapshot.addresses().get((long) id)));
    }

    /** Nothing is contracted, so a source reaches only itself. */
    Exit createExit(int source) {
      long address = snapshot.addresses().get((long) source);
      int group = CHANGED_CELLS.indexOf(VertexAddress.getCellIndex(address));
      if (group < 0) {
        return Exit.NONE;
      }
      long[] distances =
          LAYOUT.createDistances(listChangedCells().get(group).core().layout().getFirstGhost());
      distances[VertexAddress.getLocalIndex(address)] = 0;
      return new Exit(group, distances);
    }

    /** Returns the distances of each changed cell's vertices and mirrors. */
    List<long[]> selectRows(long[] distances) {
      return listChangedCells().stream()
          .map(cell -> selectRows(cell.core().layout(), distances))
          .toList();
    }

    private long[] selectRows(CellLayout cell, long[] distances) {
      long[] rows = new long[cell.getFirstGhost()];
      for (int id = 0; id < VERTEX_COUNT; id++) {
        long address = snapshot.addresses().get((long) id);
        if (VertexAddress.getCellIndex(address) == cell.cellIndex()) {
          rows[VertexAddress.getLocalIndex(address)] = distances[id];
        }
        for (int hub = 0; hub < cell.hubIndexes().length; hub++) {
          if (cell.hubIndexes()[hub] == snapshot.layout().findHubIndex(address)) {
            rows[cell.firstHub() + hub] = distances[id];
          }
        }
      }
      return rows;
    }
  }

  /** With a {@code weightBound} of 2 or 3, ties and cycles of length 0 are frequent. */
  @ParameterizedTest
  @CsvSource({"true, 2", "false, 3", "true, 4", "true, 1000000", "false, 1000000"})
  void repairsOnlySourcesWhoseOtherDistancesStayEqual(boolean directed, int weightBound) {
    for (int seed = 0; seed < 300; seed++) {
      verifyChange(directed, weightBound, new SplittableRandom(seed));
    }
    assertThat(repairedCount).isGreaterThan(30);
    assertThat(unaffectedCount).isGreaterThan(500);
    assertThat(affectedCount).isGreaterThan(500);
  }

  private void verifyChange(boolean directed, int weightBound, SplittableRandom random) {
    LongArrayList triples = new LongArrayList();
    for (int edge = 0; edge < (directed ? 6 : 3) * VERTEX_COUNT / 2; edge++) {
      int tail = edge % VERTEX_COUNT;
      int head =
          random.nextInt(6) == 0 ? random.nextInt(VERTEX_COUNT) : tail + random.nextInt(-2, 3);
      triples.addAll(
          LongArrayList.of(tail, Math.floorMod(head, VERTEX_COUNT), random.nextInt(weightBound)));
    }
    TestGraph graph = TestGraph.fromTriples(directed, triples.toLongArray());
    Version earlier =
        Version.derive(graph, TestSnapshots.createSnapshot(graph, CELL_COUNT, directed ? 9 : 6, 0));
    int[] inside = IntStream.range(0, VERTEX_COUNT).filter(earlier::isInChangedCell).toArray();
    for (int start = 0; start < triples.size(); start += 3) {
      if (earlier.isInChangedCell((int) triples.getLong(start))
          && earlier.isInChangedCell((int) triples.getLong(start + 1))
          && random.nextInt(10) == 0) {
        if (random.nextBoolean()) {
          triples.set(start + 1, inside[random.nextInt(inside.length)]);
        }
        triples.set(start + 2, random.nextInt(weightBound));
      }
    }
    TestGraph changed = TestGraph.fromTriples(directed, triples.toLongArray());
    Version current = Version.derive(changed, earlier.snapshot());
    if (IntStream.range(0, CELL_COUNT)
        .filter(cell -> !CHANGED_CELLS.contains(cell))
        .allMatch(
            cell ->
                Arrays.equals(
                    earlier.snapshot().parts().readPart(cell),
                    current.snapshot().parts().readPart(cell)))) {
      verifySources(earlier, current, weightBound > VERTEX_COUNT);
    }
  }

  private void verifySources(Version earlier, Version current, boolean hasNoTies) {
    ChangedRegion region =
        new ChangedRegion(earlier.joinChangedCells(), current.joinChangedCells());
    for (int source = 0; source < VERTEX_COUNT; source++) {
      long[] before = new SequentialDijkstra(earlier.graph()).computeDistances(source);
      long[] after = new SequentialDijkstra(current.graph()).computeDistances(source);
      Optional<List<long[]>> repaired =
          region.repairDistances(
              earlier.selectRows(before), earlier.createExit(source), current.createExit(source));
      if (repaired.isPresent()) {
        assertThat(repaired.get()).containsExactlyElementsOf(current.selectRows(after));
        assertThat(IntStream.range(0, VERTEX_COUNT).filter(id -> before[id] != after[id]))
            .allMatch(earlier::isInChangedCell);
        unaffectedCount++;
        repairedCount += Arrays.equals(before, after) ? 0 : 1;
      } else {
        affectedCount++;
        if (hasNoTies && listHubs(earlier).equals(listHubs(current))) {
          assertThat(after).isNotEqualTo(before);
        }
      }
    }
  }

  private static List<Integer> listHubs(Version version) {
    return version.listChangedCells().stream()
        .flatMap(cell -> Arrays.stream(cell.core().layout().hubIndexes()).boxed())
        .toList();
  }
}
