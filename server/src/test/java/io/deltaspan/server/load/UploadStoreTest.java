package io.deltaspan.server.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadStoreTest {
  @TempDir Path directory;

  @Test
  void servesChunksAfterARestartAndDetectsDamage() throws IOException {
    UploadedChunk chunk =
        new UploadStore(directory).storeChunk(new ByteArrayInputStream(new byte[] {1, 2, 3}), 4);
    UploadStore store = new UploadStore(directory);
    assertThat(store.readChunk(chunk)).containsExactly(1, 2, 3);
    Files.write(directory.resolve(chunk.chunkId()), new byte[] {1, 2, 4});
    assertFailsWith(ErrorCode.INPUT_LOST, () -> store.readChunk(chunk));
    store.deleteChunks(List.of(chunk.chunkId()));
    assertFailsWith(ErrorCode.INPUT_LOST, () -> store.readChunk(chunk));
  }

  @Test
  void boundsTheTotalSizeUntilChunksAreDeleted() {
    UploadStore store =
        new UploadStore(directory, 25_000 + UploadStore.FILE_OVERHEAD_BYTES, Duration.ofHours(1));
    UploadedChunk chunk = storeZeros(store, 20_000);
    assertFailsWith(ErrorCode.BUSY, () -> storeZeros(store, 20_000));
    store.deleteChunks(List.of(chunk.chunkId(), chunk.chunkId()));
    assertFailsWith(ErrorCode.BUSY, () -> storeZeros(store, 25_001));
    assertThat(storeZeros(store, 25_000).sizeBytes()).isEqualTo(25_000);
  }

  @Test
  void refusesAnOversizedChunkAndKeepsNothing() {
    assertFailsWith(
        ErrorCode.TOO_LARGE,
        () -> storeZeros(new UploadStore(directory), UploadedChunk.MAX_SIZE_BYTES + 1));
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void deletesOnlyExpiredChunks() {
    UploadedChunk abandoned = storeZeros(new UploadStore(directory), 1);
    UploadedChunk recent = storeZeros(new UploadStore(directory), 1);
    assertThat(directory.resolve(abandoned.chunkId()).toFile().setLastModified(0)).isTrue();
    UploadStore store = new UploadStore(directory);
    store.deleteExpiredChunks();
    assertThat(store.readChunk(recent)).hasSize(1);
    assertFailsWith(ErrorCode.INPUT_LOST, () -> store.readChunk(abandoned));
  }

  @Test
  void refusesAPathAsChunkId() {
    UploadStore store = new UploadStore(directory.resolve("uploads"));
    assertFailsWith(ErrorCode.INVALID_INPUT, () -> store.deleteChunks(List.of("../other")));
    assertFailsWith(
        ErrorCode.INVALID_INPUT, () -> store.readChunk(new UploadedChunk("../other", 0, 0)));
  }

  private static UploadedChunk storeZeros(UploadStore store, int sizeBytes) {
    return store.storeChunk(new ByteArrayInputStream(new byte[sizeBytes]), 0);
  }

  private static void assertFailsWith(ErrorCode code, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            DeltaspanException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }
}
