package io.deltaspan.common;

import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Reads a list that another process serves in pages. */
public final class Paging {
  private Paging() {}

  /**
   * Reads the first page at once, and each later one when the stream reaches it. A page of fewer
   * than {@code pageSize} items is the last.
   */
  public static <Q, T> Stream<T> streamPages(
      Q firstQuery,
      Function<Q, List<T>> readPage,
      int pageSize,
      BiFunction<Q, List<T>, Q> getNextQuery) {
    return StreamSupport.stream(
        new Spliterators.AbstractSpliterator<T>(Long.MAX_VALUE, Spliterator.ORDERED) {
          private Q query = firstQuery;
          private List<T> page = readPage.apply(firstQuery);
          private int index;

          @Override
          public boolean tryAdvance(Consumer<? super T> action) {
            if (index == page.size() && page.size() >= pageSize) {
              query = getNextQuery.apply(query, page);
              page = readPage.apply(query);
              index = 0;
            }
            if (index == page.size()) {
              return false;
            }
            action.accept(page.get(index++));
            return true;
          }
        },
        false);
  }
}
