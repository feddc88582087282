package io.deltaspan.engine.hierarchy;

import static io.deltaspan.format.index.IndexSections.BOUNDARY;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.engine.graph.GhostValues;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.Part;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.index.IndexSections;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * On every level, a stored core's ghosts have their addresses in the snapshot, and its part lists
 * those of its boundary. So no part depends on how a neighbor numbers its vertices. A search across
 * groups resolves the ghosts to a group and an index in its core.
 */
public final class BoundaryAddresses {
  /** A group's core, and the ascending addresses of its boundary unless its ghosts are resolved. */
  public record StoredGraph(SearchGraph graph, long @Nullable [] boundary) {
    static StoredGraph read(IndexSections sections, boolean reverses) {
      Part part = sections.part();
      return new StoredGraph(
          CoreCell.readGraph(sections, reverses),
          part.hasSection(BOUNDARY) ? readSection(part.openSection(BOUNDARY)) : null);
    }

    /** The word count precedes these sections. */
    static boolean readsSection(String name) {
      return name.equals(CoreCell.GRAPH) || name.equals(BOUNDARY);
    }

    long getMemoryBytes() {
      return graph.getMemoryBytes() + 8L * graph.layout.boundaryCount();
    }
  }

  private BoundaryAddresses() {}

  public static void writeSection(Part.Writer part, long[] addresses) {
    part.requireFeature(BOUNDARY);
    PatchedColumn.writeAscendingLongs(part.openSection(BOUNDARY), addresses);
  }

  public static long[] readSection(ByteReader input) {
    return PatchedColumn.readAscendingLongs(input);
  }

  /**
   * Resolves the ghosts of {@code groups}, which cover all cells in order, to their indexes in that
   * list.
   */
  static List<SearchGraph> resolveGhosts(List<StoredGraph> groups) {
    if (groups.getFirst().boundary() == null) {
      return groups.stream().map(StoredGraph::graph).toList();
    }
    long[] stored =
        groups.stream()
            .flatMapToLong(group -> Arrays.stream(Objects.requireNonNull(group.boundary())))
            .toArray();
    long[] resolved = new long[stored.length];
    for (int group = 0, next = 0; group < groups.size(); group++) {
      for (int index = 0; index < groups.get(group).graph().layout.boundaryCount(); index++) {
        resolved[next++] = VertexAddress.pack(group, index);
      }
    }
    return IntStream.range(0, groups.size())
        .parallel()
        .mapToObj(
            group -> {
              SearchGraph graph = groups.get(group).graph();
              return graph.replaceGhosts(
                  group,
                  Arrays.stream(graph.layout.ghostAddresses())
                      .map(address -> resolved[Arrays.binarySearch(stored, address)])
                      .toArray());
            })
        .toList();
  }

  /** Collective: resolves the ghosts of {@code ownGroups}, which are of the first level. */
  static List<SearchGraph> resolveGhosts(
      Exchange exchange, CellGroups groups, int[] rankOfGroup, List<StoredGraph> ownGroups) {
    // The cells answer, and the groups ask under the keys that follow those of the cells.
    int cellCount = groups.countMembers();
    Map<Integer, long[]> values = new HashMap<>();
    List<CellLayout> requesters = new ArrayList<>();
    for (StoredGraph group : ownGroups) {
      if (group.boundary() != null) {
        CellLayout layout = group.graph().layout;
        putResolvedAddresses(values, layout.cellIndex(), group.boundary());
        int key = cellCount + layout.cellIndex();
        values.put(key, new long[layout.ghostAddresses().length]);
        requesters.add(new CellLayout(key, 0, 0, 0, new int[0], layout.ghostAddresses()));
      }
    }
    int[] rankOfCell = new int[cellCount];
    Arrays.setAll(rankOfCell, cell -> rankOfGroup[groups.findGroup(cell)]);
    GhostValues.fetchGhostValues(exchange, rankOfCell, requesters, values);
    return ownGroups.stream()
        .map(StoredGraph::graph)
        .map(
            graph -> {
              long[] resolved = values.get(cellCount + graph.layout.cellIndex());
              return resolved == null
                  ? graph
                  : graph.replaceGhosts(graph.layout.cellIndex(), resolved);
            })
        .toList();
  }

  private static void putResolvedAddresses(
      Map<Integer, long[]> valuesByCell, int group, long[] boundary) {
    // Descending, so that the first vertex of each cell has its largest local index.
    for (int index = boundary.length - 1; index >= 0; index--) {
      int localIndex = VertexAddress.getLocalIndex(boundary[index]);
      long[] values =
          valuesByCell.computeIfAbsent(
              VertexAddress.getCellIndex(boundary[index]), _ -> new long[localIndex + 1]);
      values[localIndex] = VertexAddress.pack(group, index);
    }
  }
}
