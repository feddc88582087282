package io.deltaspan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NonBlockingLogTest {
  @Test
  void queuesLinesWhileTheOutputHangsAndWritesThemAfterwards() throws Exception {
    CompletableFuture<Boolean> recovery = new CompletableFuture<>();
    CompletableFuture<String> text = new CompletableFuture<>();
    NonBlockingLog log =
        new NonBlockingLog(
            new ByteArrayOutputStream() {
              @Override
              public synchronized void write(byte[] bytes, int offset, int length) {
                recovery.join();
                super.write(bytes, offset, length);
                if (size() == 3) {
                  text.complete(toString(StandardCharsets.UTF_8));
                }
              }
            });

    "abc".chars().forEach(log::write);
    recovery.complete(true);

    assertThat(text.get(1, TimeUnit.MINUTES)).isEqualTo("abc");
  }
}
