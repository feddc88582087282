package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.BlockRows.NO_BASELINE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each source, an earlier result of one sweep program, with the inputs from which it was
 * computed (journal/sweep-reuse.md). Immutable.
 */
record SweepMemo<R>(List<@Nullable Entry<R>> entries) {
  static final long OUTSIDE = -1;

  /**
   * Identifies the inputs of one source exactly.
   *
   * @param baselineId the baseline that the source's rows equal, or {@code NO_BASELINE}
   * @param startAddress the source, which determines its seeds, or {@link #OUTSIDE} if it has none
   */
  record Input(long baselineId, long startAddress) {}

  record Entry<R>(Input input, R result) {}

  static <R> SweepMemo<R> createEmpty(int sourceCount) {
    return new SweepMemo<>(Collections.nCopies(sourceCount, null));
  }

  /** Returns the ascending sources that have no result for their {@code inputs}. */
  int[] listPendingSources(List<Input> inputs) {
    return IntStream.range(0, entries.size())
        .filter(
            source -> {
              Entry<R> entry = entries.get(source);
              return entry == null || !entry.input().equals(inputs.get(source));
            })
        .toArray();
  }

  /** Returns this memo without the results that {@code filter} rejects. */
  SweepMemo<R> retainResults(Predicate<R> filter) {
    List<@Nullable Entry<R>> retained = new ArrayList<>(entries);
    retained.replaceAll(entry -> entry != null && filter.test(entry.result()) ? entry : null);
    return new SweepMemo<>(retained);
  }

  R getResult(int source) {
    return Objects.requireNonNull(entries.get(source)).result();
  }

  /**
   * Returns this memo with the results of those of {@code sources} whose inputs a later stage can
   * have again, or null if there are none.
   */
  @Nullable SweepMemo<R> addResults(List<Input> inputs, int[] sources, IntFunction<R> results) {
    int[] added =
        Arrays.stream(sources)
            .filter(source -> inputs.get(source).baselineId() != NO_BASELINE)
            .toArray();
    if (added.length == 0) {
      return null;
    }
    List<@Nullable Entry<R>> updated = new ArrayList<>(entries);
    for (int source : added) {
      updated.set(source, new Entry<>(inputs.get(source), results.apply(source)));
    }
    return new SweepMemo<>(updated);
  }
}
