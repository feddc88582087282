package io.deltaspan.query.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DecodedJobCacheTest {
  /** More than the capacity. */
  private static final long LARGE_BYTES = 20 << 20;

  private final DecodedJobCache cache = new DecodedJobCache(0);
  private final List<String> decodedIds = new CopyOnWriteArrayList<>();

  private String loadJob(String jobId, long sizeBytes, Duration timeout) {
    return cache.getOrLoad(
        new DecodedJobCache.Key<>(jobId, String.class, List.of()),
        timeout,
        reserveBytes -> {
          reserveBytes.accept(sizeBytes);
          decodedIds.add(jobId);
          return jobId;
        });
  }

  @Test
  void refusesOnlyAnotherLargeJobWhileOneIsPinned() {
    try (var _ = cache.pinJob("first", String.class)) {
      loadJob("first", LARGE_BYTES, Duration.ZERO);
      assertThatThrownBy(() -> loadJob("second", LARGE_BYTES, Duration.ZERO))
          .hasMessageContaining("retry later");
      loadJob("small", DecodedJobCache.MIN_LARGE_BYTES - 1, Duration.ZERO);
      loadJob("first", LARGE_BYTES, Duration.ZERO);
    }
    assertThat(decodedIds).containsExactly("first", "small");
  }

  /** Each job has a cached value of another type, and those fill the capacity. */
  @Test
  void evictsTheValuesThatTheReadersOfAJobDoNotUse() {
    long sizeBytes = 5 << 20;
    List<String> jobIds = List.of("first", "second", "third");
    for (String jobId : jobIds) {
      cache.getOrLoad(
          new DecodedJobCache.Key<>(jobId, Integer.class, List.of()),
          Duration.ZERO,
          reserveBytes -> {
            reserveBytes.accept(sizeBytes);
            return 0;
          });
    }
    try (var _ = cache.pinJob("first", String.class);
        var _ = cache.pinJob("second", String.class);
        var _ = cache.pinJob("third", String.class)) {
      jobIds.forEach(jobId -> loadJob(jobId, sizeBytes, Duration.ZERO));
    }
    assertThat(decodedIds).isEqualTo(jobIds);
  }

  @Test
  void replacesAnotherVariantOfAValue() {
    var oldKey = new DecodedJobCache.Key<>("job", String.class, List.of("old"));
    var newKey = new DecodedJobCache.Key<>("job", String.class, List.of("new"));
    cache.getOrLoad(oldKey, Duration.ZERO, _ -> "old");
    assertThat(cache.getOrLoad(newKey, Duration.ZERO, _ -> "new")).isEqualTo("new");
    assertThat(cache.findValue(oldKey)).isNull();
  }

  @Test
  void evictsAJobForAWaitingReaderOnceItIsUnpinned() {
    CompletableFuture<String> waiting;
    try (var _ = cache.pinJob("first", String.class)) {
      loadJob("first", LARGE_BYTES, Duration.ZERO);
      waiting =
          CompletableFuture.supplyAsync(
              () -> loadJob("second", LARGE_BYTES, Duration.ofMinutes(2)),
              Thread::startVirtualThread);
      assertThat(waiting.copy().completeOnTimeout("waiting", 100, TimeUnit.MILLISECONDS).join())
          .isEqualTo("waiting");
    }
    assertThat(waiting).succeedsWithin(Duration.ofMinutes(1));
    loadJob("first", LARGE_BYTES, Duration.ZERO);
    assertThat(decodedIds).containsExactly("first", "second", "first");
  }
}
