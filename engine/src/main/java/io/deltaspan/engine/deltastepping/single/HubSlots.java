package io.deltaspan.engine.deltastepping.single;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.Arrays;

/**
 * Maps a hub index to the hub's slots in one worker's graphs: the entries from {@code
 * starts[hubIndex]} to {@code starts[hubIndex + 1]}. Hubs above the largest one present are
 * omitted.
 */
record HubSlots(int[] starts, int[] graphIndexes, int[] slots) {
  static HubSlots build(SearchGraph[] graphs) {
    int hubLimit =
        Arrays.stream(graphs)
            .flatMapToInt(graph -> Arrays.stream(graph.layout.hubIndexes()))
            .reduce(-1, Math::max);
    int[] starts = new int[hubLimit + 2];
    for (SearchGraph graph : graphs) {
      for (int hubIndex : graph.layout.hubIndexes()) {
        starts[hubIndex]++;
      }
    }
    for (int hubIndex = 1; hubIndex < starts.length; hubIndex++) {
      starts[hubIndex] += starts[hubIndex - 1];
    }
    int entryCount = starts[starts.length - 1];
    HubSlots hubSlots = new HubSlots(starts, new int[entryCount], new int[entryCount]);
    for (int graphIndex = 0; graphIndex < graphs.length; graphIndex++) {
      CellLayout layout = graphs[graphIndex].layout;
      for (int slot = layout.firstHub(); slot < layout.getFirstGhost(); slot++) {
        int entry = --starts[layout.hubIndexes()[slot - layout.firstHub()]];
        hubSlots.graphIndexes[entry] = graphIndex;
        hubSlots.slots[entry] = slot;
      }
    }
    return hubSlots;
  }

  int getFirstEntry(int hubIndex) {
    return starts[Math.min(hubIndex, starts.length - 1)];
  }
}
