package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.index.SweepProgram;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sweep of one cell or group for a block of sources.
 *
 * @param coreRows final distances by core index, mirrors included
 * @param upwardSearches per source; empty unless the source starts in this cell
 * @param targetPositions ascending
 * @param targetRows receives a row for each of {@code targetPositions}
 * @param summaries receives each source's summary once its sweep is known to be exact
 */
public record SweepTask(
    SweepProgram program,
    DistanceRows coreRows,
    List<UpwardSearch> upwardSearches,
    int[] targetPositions,
    DistanceRows targetRows,
    @Nullable SweepSummary[] summaries) {

  public int[] listPendingSources() {
    return IntStream.range(0, summaries.length)
        .filter(source -> summaries[source] == null)
        .toArray();
  }

  SweepInput copyInput(int source) {
    return new SweepInput(coreRows.copyColumn(source), upwardSearches.get(source));
  }
}
