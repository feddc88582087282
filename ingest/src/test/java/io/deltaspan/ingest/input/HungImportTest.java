package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.filestore.ShortFileCalls;
import io.deltaspan.testing.Conditions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungImportTest {
  private final CompletableFuture<Boolean> recovery = new CompletableFuture<>();
  private final AtomicInteger hungCallCount = new AtomicInteger();
  @TempDir Path root;

  @AfterEach
  void endHang() {
    recovery.complete(false);
  }

  private static LoadRequest createRequest(String name) {
    return Json.fromTree(
        Json.toTree(Map.of("name", "graph", "files", List.of(Map.of("name", name)))),
        LoadRequest.class);
  }

  private static void requireTimeout(ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining("hung.csv did not respond")
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void timesOutOnceAndReadsOtherFiles() throws IOException {
    byte[] content = new byte[2_500_000];
    new Random(1).nextBytes(content);
    Files.write(root.resolve("healthy.csv"), content);
    Files.writeString(root.resolve("hung.csv"), "1,2,3\n");
    // Every access to a file resolves its name, which calls this predicate.
    ImportDirectories imports =
        new ImportDirectories(List.of(root), new ShortFileCalls(Duration.ofSeconds(5)))
            .excludePaths(
                (_, path) -> {
                  if (!path.endsWith("hung.csv")) {
                    return false;
                  }
                  hungCallCount.incrementAndGet();
                  return recovery.join();
                });
    ImportedFile hung =
        new ImportedFile(new SourceFile("hung.csv", 6, null, null, null, null), imports);
    requireTimeout(() -> hung.readFully(0, ByteBuffer.allocate(6)));
    requireTimeout(hung::requireSameVersion);
    requireTimeout(() -> SourceFile.listFiles(createRequest("hung.csv"), imports));
    requireTimeout(() -> LoadFingerprint.digestVersions(createRequest("hung.csv"), imports));
    assertThat(hungCallCount).hasValue(1);

    ByteBuffer buffer = ByteBuffer.allocate(content.length).put(content, 0, 7);
    new ImportedFile(
            SourceFile.listFiles(createRequest("healthy.csv"), imports).getFirst(), imports)
        .readFully(7, buffer);
    assertThat(buffer.array()).isEqualTo(content);

    endHang();
    Conditions.waitUntil("the file is readable again", () -> isReadable(hung));
  }

  private static boolean isReadable(ImportedFile file) {
    try {
      file.readFully(0, ByteBuffer.allocate(6));
      return true;
    } catch (DeltaspanException _) {
      return false;
    }
  }
}
