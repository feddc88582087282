package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.deltastepping.WaveSearch;
import io.deltaspan.runtime.WorkCounters;
import java.util.function.DoubleConsumer;

/** A {@link WaveSearch} of the graph that a level leaves, which yields blocks of sources. */
public interface LevelSearch {
  /** See {@link WaveSearch#addSeed}. */
  void addSeed(int source, int member, int coreIndex, long[] distance);

  /** See {@link WaveSearch#runSearch}. */
  WorkCounters runSearch(DoubleConsumer progressListener);

  /** Fills {@code output}, which the caller has sized, and releases those distances. */
  void takeBlock(int member, int firstSource, DistanceRows output);

  /** The search of the top graph, which yields one source at a time. */
  record Top(WaveSearch search) implements LevelSearch {
    @Override
    public void addSeed(int source, int member, int coreIndex, long[] distance) {
      search.addSeed(source, member, coreIndex, distance);
    }

    @Override
    public WorkCounters runSearch(DoubleConsumer progressListener) {
      return search.runSearch(progressListener);
    }

    @Override
    public void takeBlock(int member, int firstSource, DistanceRows output) {
      for (int source = 0; source < output.getWidth(); source++) {
        output.setColumn(source, search.takeDistances(member, firstSource + source));
      }
    }
  }
}
