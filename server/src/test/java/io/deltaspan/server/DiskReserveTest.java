package io.deltaspan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The disk is simulated: it has {@code availableBytes} for the reserve and for free space. */
class DiskReserveTest {
  private static final int LOG_BYTES = 20 << 20;

  @TempDir Path directory;

  private long availableBytes = 1L << 30;
  private long nowNanos;
  private DiskReserve reserve;

  @BeforeEach
  void createReserve() throws IOException {
    Files.createDirectories(directory.resolve("raft/member"));
    Files.write(directory.resolve("raft/promise"), new byte[8]);
    reserve =
        new DiskReserve(
            directory.resolve("reserve"),
            directory.resolve("raft"),
            this::getFreeBytes,
            () -> nowNanos);
  }

  private long getReservedBytes() {
    return directory.resolve("reserve").toFile().length();
  }

  private long getFreeBytes() {
    return availableBytes - getReservedBytes();
  }

  private void writeLog() throws IOException {
    Files.write(directory.resolve("raft/member/snapshot"), new byte[LOG_BYTES]);
    reserve.maintainSize();
  }

  @Test
  void followsTheSizeOfTheLog() throws IOException {
    reserve.maintainSize();
    assertThat(getReservedBytes()).isZero();
    writeLog();
    long reservedBytes = getReservedBytes();
    assertThat(reservedBytes).isGreaterThan(DiskReserve.BASE_BYTES + 2 * LOG_BYTES);
    reserve.provideSpace(LOG_BYTES);
    assertThat(getReservedBytes()).as("the disk has space").isEqualTo(reservedBytes);
    Files.delete(directory.resolve("raft/member/snapshot"));
    reserve.maintainSize();
    assertThat(getReservedBytes()).isZero();
  }

  @Test
  void providesSpaceForASnapshotAfterEachRefillOfTheDisk() throws IOException {
    writeLog();
    for (int restart = 0; restart < 20; restart++) {
      availableBytes = getReservedBytes();
      reserve.provideSpace(LOG_BYTES);
      nowNanos += Duration.ofSeconds(1).toNanos();
      reserve.maintainSize();
      assertThat(getFreeBytes()).isGreaterThan(LOG_BYTES);
      nowNanos += Duration.ofSeconds(10).toNanos();
      reserve.maintainSize();
      assertThat(getFreeBytes()).isEqualTo(DiskReserve.MARGIN_BYTES);
    }
  }
}
