package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadStoreTest {
  @TempDir Path directory;

  @Test
  void servesAnyRangeAfterARestartAndDetectsDamage() throws IOException {
    byte[] content = new byte[200_000];
    SplittableRandom random = new SplittableRandom(1);
    random.nextBytes(content);
    UploadedChunk chunk =
        new UploadStore(directory)
            .storeChunk(new ByteArrayInputStream(content), UploadStore.createChunkId(), 4);
    UploadStore store = new UploadStore(directory);
    for (int trial = 0; trial < 100; trial++) {
      int start = random.nextInt(content.length);
      byte[] range = new byte[random.nextInt(content.length - start + 1)];
      store.readFully(chunk, start, ByteBuffer.wrap(range));
      assertThat(range).isEqualTo(Arrays.copyOfRange(content, start, start + range.length));
    }
    Path file = directory.resolve(chunk.chunkId());
    byte[] stored = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(stored, 65_540));
    assertFailsWith(ErrorCode.INPUT_LOST, () -> store.readFully(chunk, 0, ByteBuffer.allocate(1)));
    stored[150_000] ^= 1;
    Files.write(file, stored);
    assertFailsWith(ErrorCode.INPUT_LOST, () -> readChunk(store, chunk));
    assertThat(store.listChunks()).isEmpty();
    store.deleteChunks(List.of(chunk.chunkId()));
    assertFailsWith(ErrorCode.INPUT_LOST, () -> readChunk(store, chunk));
  }

  @Test
  void reportsAChunkAsUnreadableUntilItIsRewritten() throws IOException {
    UploadStore store = new UploadStore(directory);
    UploadedChunk chunk = storeZeros(store, 100);
    Path file = directory.resolve(chunk.chunkId());
    assertThat(store.isReadable(chunk.chunkId())).isTrue();
    Path original = Files.move(file, directory.resolve("original"));
    Files.createDirectory(file);
    assertThat(store.isReadable(chunk.chunkId())).as("before any read").isFalse();
    assertThatThrownBy(() -> readChunk(store, chunk)).hasMessageContaining("is unreadable");

    Files.delete(file);
    Files.move(original, file);
    readChunk(store, chunk);
    assertThat(store.isReadable(chunk.chunkId())).as("after a transient error").isFalse();
    assertThat(store.listChunks()).hasSize(1);
    var _ = store.storeChunk(new ByteArrayInputStream(new byte[100]), chunk.chunkId(), 4);
    assertThat(store.isReadable(chunk.chunkId())).isTrue();
  }

  @Test
  void boundsTheTotalSizeUntilChunksAreDeleted() {
    UploadStore store =
        new UploadStore(
            directory,
            25_000 + Integer.BYTES + UploadStore.FILE_OVERHEAD_BYTES,
            Duration.ofHours(1));
    UploadedChunk chunk = storeZeros(store, 20_000);
    assertFailsWith(ErrorCode.BUSY, () -> storeZeros(store, 20_000));
    store.deleteChunks(List.of(chunk.chunkId(), chunk.chunkId()));
    assertFailsWith(ErrorCode.BUSY, () -> storeZeros(store, 25_001));
    assertThat(storeZeros(store, 25_000).sizeBytes()).isEqualTo(25_000);
  }

  @Test
  void followsTheFreeDiskSpaceAfterItWasOpened() {
    AtomicLong freeBytes = new AtomicLong();
    UploadStore store = new UploadStore(directory, freeBytes::get);
    assertFailsWith(ErrorCode.BUSY, () -> storeZeros(store, 20_000));

    freeBytes.set(60_000);
    assertThat(storeZeros(store, 20_000).sizeBytes()).isEqualTo(20_000);
    freeBytes.set(35_000);
    assertFailsWith(ErrorCode.BUSY, () -> storeZeros(store, 20_000));
  }

  @Test
  void readsTheFreeDiskSpaceOncePerChunk() {
    AtomicLong readCount = new AtomicLong();
    UploadStore store =
        new UploadStore(
            directory,
            () -> {
              readCount.incrementAndGet();
              return 1L << 30;
            });
    assertThat(storeZeros(store, 1 << 20).sizeBytes()).isEqualTo(1 << 20);
    assertThat(readCount).hasValue(1);
  }

  @Test
  void refusesAnOversizedChunkAndKeepsNothing() {
    assertFailsWith(
        ErrorCode.TOO_LARGE,
        () -> storeZeros(new UploadStore(directory), UploadedChunk.MAX_SIZE_BYTES + 1));
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void keepsTheAgeOfAChunkAcrossARestart() {
    UploadedChunk abandoned = storeZeros(new UploadStore(directory), 10);
    UploadedChunk recent = storeZeros(new UploadStore(directory), 10);
    assertThat(directory.resolve(abandoned.chunkId()).toFile().setLastModified(1000)).isTrue();
    assertThat(new UploadStore(directory).listChunks())
        .containsExactlyInAnyOrder(
            new UploadStore.StoredChunk(abandoned.chunkId(), 10, true),
            new UploadStore.StoredChunk(recent.chunkId(), 10, false));
  }

  @Test
  void expiresChunksByTheMonotonicClockInsteadOfTheirDates() {
    AtomicLong nowNanos = new AtomicLong();
    UploadStore store =
        new UploadStore(directory, _ -> 1 << 20, Duration.ofHours(6), nowNanos::get);
    UploadedChunk abandoned = storeZeros(store, 65_536);
    assertThat(directory.resolve(abandoned.chunkId()).toFile().setLastModified(1000)).isTrue();
    UploadedChunk used = storeZeros(store, 65_537);
    assertThat(store.listChunks()).hasSize(2).noneMatch(UploadStore.StoredChunk::expired);
    nowNanos.addAndGet(Duration.ofHours(7).toNanos());
    store.readFully(used, 0, ByteBuffer.allocate(1));
    assertThat(store.listChunks())
        .containsExactlyInAnyOrder(
            new UploadStore.StoredChunk(abandoned.chunkId(), 65_536, true),
            new UploadStore.StoredChunk(used.chunkId(), 65_537, false));
  }

  /** The chunk is a link to a file that is renamed back and forth, so that some lookups fail. */
  @Test
  void failedLookupDoesNotExpireAChunk() throws Exception {
    UploadStore store = new UploadStore(directory.resolve("uploads"));
    String chunkId = storeZeros(store, 10).chunkId();
    Path link = directory.resolve("uploads").resolve(chunkId);
    Path target = Files.move(link, directory.resolve("target"));
    Files.createSymbolicLink(link, target);
    FutureTask<Boolean> renames =
        new FutureTask<>(
            () -> {
              for (int round = 0; round < 5000; round++) {
                Files.move(Files.move(target, directory.resolve("absent")), target);
              }
              return true;
            });
    Thread.ofPlatform().start(renames);
    Set<UploadStore.StoredChunk> listed = new HashSet<>();
    while (!renames.isDone()) {
      listed.addAll(store.listChunks());
    }
    renames.get();
    listed.addAll(store.listChunks());
    assertThat(listed).containsExactly(new UploadStore.StoredChunk(chunkId, 10, false));
  }

  @Test
  void createsADeletedDirectoryAgain() throws IOException {
    UploadStore store = new UploadStore(directory.resolve("uploads"));
    Files.delete(directory.resolve("uploads"));
    assertThat(readChunk(store, storeZeros(store, 3))).hasSize(3);
  }

  @Test
  void refusesAPathAsChunkId() {
    UploadStore store = new UploadStore(directory.resolve("uploads"));
    assertFailsWith(ErrorCode.INVALID_INPUT, () -> store.deleteChunks(List.of("../other")));
    assertFailsWith(
        ErrorCode.INVALID_INPUT,
        () -> readChunk(store, new UploadedChunk("../other", List.of(0), 0)));
  }

  private static UploadedChunk storeZeros(UploadStore store, int sizeBytes) {
    return store.storeChunk(
        new ByteArrayInputStream(new byte[sizeBytes]), UploadStore.createChunkId(), 0);
  }

  private static void assertFailsWith(ErrorCode code, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            DeltaspanException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }

  private static byte[] readChunk(UploadStore store, UploadedChunk chunk) {
    byte[] content = new byte[chunk.sizeBytes()];
    store.readFully(chunk, 0, ByteBuffer.wrap(content));
    return content;
  }
}
