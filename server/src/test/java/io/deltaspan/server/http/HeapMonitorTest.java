package io.deltaspan.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.SoftReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapMonitorTest {
  private static final int BLOCK_BYTES = 32 << 10;

  /** Prints the count after caches have overflowed the heap, and after live data has filled it. */
  static final class HeapFiller {
    public static void main(String[] arguments) {
      HeapMonitor monitor = new HeapMonitor();
      List<Object> blocks = new ArrayList<>(1 << 14);
      long countAfterCaches = 0;
      for (int index = 0; index < 1 << 13; index++) {
        blocks.add(new SoftReference<>(new byte[BLOCK_BYTES]));
        countAfterCaches = monitor.countExhaustions();
      }
      blocks.clear();
      try {
        while (true) {
          blocks.add(new byte[BLOCK_BYTES]);
        }
      } catch (OutOfMemoryError _) {
        for (int index = 0; index < 64; index++) {
          blocks.removeLast();
        }
      }
      long countAfterLiveData = monitor.countExhaustions();
      blocks.clear();
      System.out.print(countAfterCaches + " " + countAfterLiveData);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"-XX:+UseSerialGC", "-XX:+UseG1GC"})
  void countsAFullHeapButNoEvictionOfCaches(String collector) throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                collector,
                "-Xmx96m",
                "-cp",
                System.getProperty("java.class.path"),
                HeapFiller.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo("0 1");
  }
}
