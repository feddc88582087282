package io.deltaspan.engine.hierarchy;

import io.deltaspan.engine.deltastepping.multisource.MultiSourceGraph;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.hierarchy.BoundaryAddresses.StoredGraph;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexSections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads a node's copy of the top graph, once for all of its batches. They share it for as long as
 * one of them holds the returned supplier.
 */
public record TopGraph(IndexSummary summary, PartSource indexParts, PartBroadcast broadcast) {
  /** A cache entry that reserves memory for the graph; its first user fills it. */
  private static final class Entry<T> {
    private @Nullable T graph;

    synchronized T getGraph(Supplier<T> loader) {
      if (graph == null) {
        graph = loader.get();
      }
      return graph;
    }
  }

  private static final PartSource.DerivedKey<Entry<MultiSourceGraph>> FOR_LANES =
      new PartSource.DerivedKey<>() {};
  private static final PartSource.DerivedKey<Entry<JoinedGraph>> JOINED =
      new PartSource.DerivedKey<>() {};
  private static final PartSource.DerivedKey<StoredGraph> CORE = new PartSource.DerivedKey<>() {};

  /** Returns the graph for a search with sources as lanes. */
  public Supplier<MultiSourceGraph> loadForLanes() {
    return loadGraph(FOR_LANES, MultiSourceGraph::mergeCells);
  }

  /** Returns the graph for searches from one source each. */
  public Supplier<JoinedGraph> loadJoined() {
    return loadGraph(JOINED, JoinedGraph::joinCells);
  }

  private <T> Supplier<T> loadGraph(
      PartSource.DerivedKey<Entry<T>> key, Function<List<SearchGraph>, T> merger) {
    Entry<T> entry =
        indexParts.getComposed(
            summary.countCells(), key, Entry::new, _ -> summary.top.size.memoryBytes());
    Supplier<T> loader = () -> merger.apply(BoundaryAddresses.resolveGhosts(readCores()));
    var _ = entry.getGraph(loader);
    return () -> entry.getGraph(loader);
  }

  private List<StoredGraph> readCores() {
    List<TopGroups.Member> members = summary.top.members;
    return TopGraphStripes.mapConcurrently(
        members.size(),
        index ->
            summary.update != null
                ? loadCore(members.get(index).partIndex())
                : summary.locateStripes().readGroup(broadcast, index, indexParts.isReversed()));
  }

  /** The top graphs of a base and its what-ifs have their large cores in common. */
  private StoredGraph loadCore(int partIndex) {
    return indexParts.getComposed(
        partIndex,
        CORE,
        () -> {
          byte[] prefix = broadcast.readSections(partIndex, StoredGraph::readsSection);
          return StoredGraph.read(
              IndexSections.open(prefix, "group index"), indexParts.isReversed());
        },
        StoredGraph::getMemoryBytes);
  }
}
