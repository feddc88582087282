package io.deltaspan.server.query;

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
    try (var _ = cache.pinJob("first")) {
      loadJob("first", LARGE_BYTES, Duration.ZERO);
      assertThatThrownBy(() -> loadJob("second", LARGE_BYTES, Duration.ZERO))
          .hasMessageContaining("retry later");
      loadJob("small", DecodedJobCache.MIN_LARGE_BYTES - 1, Duration.ZERO);
      loadJob("first", LARGE_BYTES, Duration.ZERO);
    }
    assertThat(decodedIds).containsExactly("first", "small");
  }

  @Test
  void evictsAJobForAWaitingReaderOnceItIsUnpinned() {
    CompletableFuture<String> waiting;
    try (var _ = cache.pinJob("first")) {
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
