package io.deltaspan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The disk is simulated: it has {@code availableCount} inodes for the reserve and for new files.
 */
class InodeReserveTest {
  @TempDir Path directory;
  private long availableCount = 1000;

  @Test
  void providesInodesAfterEachExhaustionAndTakesThemBack() {
    InodeReserve reserve = new InodeReserve(directory, this::countFreeInodes);
    reserve.maintainCount(true);
    reserve.provideInodes();
    assertThat(countFiles()).isEqualTo(InodeReserve.FILE_COUNT);
    for (int restart = 0; restart < 5; restart++) {
      availableCount = countFiles();
      reserve.provideInodes();
      reserve.maintainCount(true);
      assertThat(countFreeInodes()).isEqualTo(InodeReserve.MARGIN_COUNT);
    }
    availableCount = 1000;
    reserve.maintainCount(true);
    assertThat(countFiles()).isEqualTo(InodeReserve.FILE_COUNT);
    reserve.maintainCount(false);
    assertThat(directory).isEmptyDirectory();
  }

  private int countFiles() {
    return directory.toFile().list().length;
  }

  private long countFreeInodes() {
    return availableCount - countFiles();
  }
}
