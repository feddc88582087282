package io.deltaspan.query.artifact;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.PartSource;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartCacheTest {
  private static final int PART_COUNT = 20;
  private static final int PART_BYTES = 1 << 20;
  private static final PartSource.Decoder<String> DECODER =
      new PartSource.Decoder<>(_ -> "decoded", _ -> PART_BYTES);

  private final PartCache cache = new PartCache(5L * PART_COUNT * PART_BYTES / 2);

  @Test
  void keepsABuiltIndexInPlaceOfTheLeastRecentlyUsedOne() {
    for (int artifactId = 1; artifactId <= 6; artifactId++) {
      for (int part = 0; part < PART_COUNT; part++) {
        cache.putDecoded(new BlobId(artifactId, part), DECODER, "built");
      }
      for (int run = 0; run < 3; run++) {
        assertThat(countBuiltParts(artifactId)).isEqualTo(PART_COUNT);
      }
      assertThat(countBuiltParts(1)).isEqualTo(PART_COUNT);
    }
  }

  @Test
  void keepsALargeDerivedValueInAFullCacheOfPartsThatWereRead() {
    record GraphKey() implements PartSource.DerivedKey<String> {}
    for (int run = 0; run < 3; run++) {
      IntStream.rangeClosed(1, 3).forEach(this::countBuiltParts);
    }

    cache.putDerived(4, new GraphKey(), "graph", 5L * PART_BYTES);

    assertThat(cache.findDerived(4, new GraphKey())).isEqualTo("graph");
  }

  @Test
  void dropsTheValuesOfCollectedArtifacts(@TempDir Path directory) {
    BlobStore store = new BlobStore(directory);
    store.setCollectionListener(cache::removeArtifacts);
    IntStream.range(1, 7).forEach(id -> cache.putDecoded(new BlobId(id, 0), DECODER, "built"));
    store.collectArtifacts(new long[][] {{2, 3}, {5, 5}});
    assertThat(
            IntStream.range(1, 7)
                .filter(
                    id ->
                        cache
                            .getDecoded(new BlobId(id, 0), DECODER, () -> new byte[0])
                            .equals("built")))
        .containsExactly(1, 4, 6);
  }

  private long countBuiltParts(long artifactId) {
    return IntStream.range(0, PART_COUNT)
        .mapToObj(
            part -> cache.getDecoded(new BlobId(artifactId, part), DECODER, () -> new byte[0]))
        .filter("built"::equals)
        .count();
  }
}
