package io.deltaspan.filestore;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PooledFileStoreTest extends FileStoreContract {
  private final FileThreads threads = new FileThreads(2);
  private FileStore base;

  @BeforeEach
  void openBase(@TempDir Path root) {
    base = new LocalFileStore(root);
  }

  private FileStore openStore(Duration timeout) {
    return new PooledFileStore(
        threads, new FileThreads.Timeout(timeout, ErrorCode.UNAVAILABLE), base, "");
  }

  @Override
  FileStore getStore() {
    return openStore(Duration.ofMinutes(5));
  }

  @Test
  void makesNoCallOnAVirtualThread() throws Exception {
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      FileStore.FileInfo file = writeText(getStore(), "a", "rows");
      assertThat(
              callers.submit(() -> getStore().readFile(file, 0, _ -> Thread.currentThread())).get())
          .matches(thread -> !thread.isVirtual());
    }
    assertThat(ParallelCalls.mapItems(List.of(1, 2), _ -> Thread.currentThread()))
        .noneMatch(Thread::isVirtual);
  }

  @Test
  void limitsTheThreadsOfAHungLocationAndServesOthers() throws IOException {
    base.createDirectory("backups/hung");
    FileStore.FileInfo file = writeText(base.openDirectory("backups/hung"), "a", "rows");
    Semaphore release = new Semaphore(0);
    FileStore hung = openStore(Duration.ofMillis(20)).openDirectory("backups/hung");
    try {
      for (int call = 0; call < 5; call++) {
        assertThatThrownBy(
                () ->
                    hung.readFile(
                        file,
                        0,
                        _ -> {
                          release.acquireUninterruptibly();
                          throw new IOException("injected");
                        }))
            .isInstanceOf(DeltaspanException.class)
            .hasMessageContaining("backups/hung did not respond");
      }
      waitUntil("two calls hang", () -> release.getQueueLength() == 2);
      getStore().createDirectory("backups/other");
      assertThat(writeText(getStore().openDirectory("backups/other"), "a", "rows").sizeBytes())
          .isEqualTo(4);
      assertThat(release.getQueueLength()).isEqualTo(2);
    } finally {
      release.release(5);
    }
    assertThat(getStore().openDirectory("backups/hung").findFile("a")).contains(file);
  }
}
