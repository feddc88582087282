package io.deltaspan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EssentialThreadsTest {
  /** Fills the heap for good, and then lets the named thread run out of memory. */
  static final class HeapFiller {
    private static Object[] chain = new Object[0];

    private HeapFiller() {}

    static void main(String[] arguments) throws InterruptedException {
      EssentialThreads.installHandler();
      Thread.ofPlatform().name(arguments[0]).start(HeapFiller::fillHeap).join();
      chain = null;
    }

    private static void fillHeap() {
      while (chain != null) {
        chain = new Object[] {chain};
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "http-io-1, 3",
    "control-scheduler, 3",
    "leadership, 3",
    "task-0, 3",
    "ForkJoinPool.commonPool-delayScheduler, 3",
    "ForkJoinPool-1-delayScheduler, 3",
    "VirtualThread-unblocker, 3",
    "member@group-000000000001-FollowerState, 3",
    "ForkJoinPool.commonPool-worker-1, 0",
    "worker-0, 0"
  })
  void exitsOnlyForAnEssentialThread(String threadName, int expectedExitCode) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                HeapFiller.class.getName(),
                threadName)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    assertThat(output.contains("an essential thread has failed"))
        .as(output)
        .isEqualTo(expectedExitCode != 0);
  }
}
