package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.PartSource;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One earlier sweep of a cell, cached with the blob of its program. A derived snapshot shares most
 * programs with its base, and a local change leaves most sources' inputs equal, so only the other
 * sources are swept (journal/sweep-reuse.md). Inputs are compared exactly. Thread-safe.
 */
final class SweepMemo {
  private record Key() implements PartSource.DerivedKey<SweepMemo> {}

  /** A summary and a search of each source. */
  private static final int BYTES_PER_SOURCE = 160;

  /** One large change must not displace a sweep that the following small ones would reuse. */
  private static final int MAX_MISS_COUNT = 3;

  /**
   * The inputs and results of a cell for one batch.
   *
   * @param index identifies the index of the batch
   */
  record Entry(IndexSummary index, long[] sourceAddresses, CellSweep sweep) {}

  private @Nullable Entry entry;
  private int missCount;

  /** Returns the node's memo for the program of {@code cell}; {@code sweep} gives its size. */
  static SweepMemo load(PartSource indexParts, int cell, CellSweep sweep) {
    long sizeBytes =
        sweep.blocks().stream().mapToLong(block -> block.length).sum()
            + (long) sweep.searches().size()
                * (BYTES_PER_SOURCE + (long) Long.BYTES * sweep.table().rows().length);
    return indexParts.getComposed(cell, new Key(), SweepMemo::new, _ -> sizeBytes);
  }

  /** Copies the results of all sources with unchanged inputs into the sweep of {@code current}. */
  void copyResults(Entry current, int wordCount) {
    Entry earlier = findEntry(current);
    // A repeated run on one index is a check or a measurement, so it computes everything again.
    if (earlier == null || earlier.index().equals(current.index())) {
      return;
    }
    CellSweep sweep = current.sweep();
    List<UpwardSearch> searches = sweep.searches();
    for (int first = 0; first < searches.size(); first += BLOCK_WIDTH) {
      boolean[] isChanged =
          RowCodec.findChangedSources(
              earlier.sweep().blocks().get(first / BLOCK_WIDTH),
              sweep.blocks().get(first / BLOCK_WIDTH),
              Math.min(BLOCK_WIDTH, searches.size() - first),
              wordCount);
      for (int source = first; source < first + isChanged.length; source++) {
        if (!isChanged[source - first]
            && searches.get(source).hasSameSeeds(earlier.sweep().searches().get(source))) {
          sweep.copySource(earlier.sweep(), source);
        }
      }
    }
  }

  /** Offers a complete sweep, of which {@code sweptCount} sources were not reused. */
  synchronized void offerEntry(Entry current, int sweptCount) {
    missCount = 2 * sweptCount > current.sourceAddresses().length ? missCount + 1 : 0;
    if (findEntry(current) == null || missCount == MAX_MISS_COUNT) {
      entry = current;
      missCount = 0;
    }
  }

  /** Returns the entry if it has the sources and targets of {@code current}. */
  private synchronized @Nullable Entry findEntry(Entry current) {
    return entry != null
            && Arrays.equals(entry.sourceAddresses(), current.sourceAddresses())
            && Arrays.equals(
                entry.sweep().table().localIndexes(), current.sweep().table().localIndexes())
        ? entry
        : null;
  }
}
