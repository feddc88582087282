package io.deltaspan.query.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NearestSourcesTest {
  private static final long LIMIT = 40;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 8, 100, 500})
  void ranksSourcesByDistanceAndThenByIndex(int count) {
    Random random = new Random(count);
    NearestSources nearest = new NearestSources(count, new int[2 * count], new long[2 * count]);
    Arrays.fill(nearest.sourceIndexes(), NearestSources.NO_SOURCE);
    Arrays.fill(nearest.distances(), LIMIT);
    long[] distances = random.longs(500, 0, LIMIT + 10).toArray();
    List<Integer> sources = new ArrayList<>(IntStream.range(0, 500).boxed().toList());
    List<Integer> expected =
        sources.stream()
            .filter(source -> distances[source] <= LIMIT)
            .sorted(Comparator.comparingLong(source -> distances[source]))
            .limit(count)
            .toList();
    Collections.shuffle(sources, random);

    sources.forEach(source -> nearest.offerSource(1, source, distances[source]));
    nearest.sortHeap(count);

    assertThat(
            Arrays.stream(nearest.sourceIndexes())
                .filter(source -> source != NearestSources.NO_SOURCE)
                .boxed())
        .isEqualTo(expected);
    assertThat(nearest.distances()[count + expected.size() - 1])
        .isEqualTo(distances[expected.getLast()]);
  }
}
