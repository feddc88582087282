package io.deltaspan.query.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadPacerTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos = -5;
  private boolean hasStage;
  private final ReadPacer pacer = new ReadPacer(6, () -> hasStage, () -> nowNanos);

  private long reserveTurns(int count) {
    return LongStream.generate(pacer::reserveTurn).limit(count).max().orElseThrow();
  }

  @Test
  void delaysReadsOnlyDuringAndBetweenStages() {
    assertThat(reserveTurns(10_000)).isZero();

    hasStage = true;
    assertThat(reserveTurns(80)).isZero();
    assertThat(reserveTurns(1001)).isEqualTo(2500 * MILLISECOND);

    hasStage = false;
    nowNanos += 900 * MILLISECOND;
    assertThat(pacer.reserveTurn()).isPositive();
    nowNanos += 100 * MILLISECOND;
    assertThat(pacer.reserveTurn()).isZero();
  }

  @Test
  void chargesSlowReadsAtMostTheLimit() {
    hasStage = true;
    LongStream.range(0, 1000).forEach(_ -> pacer.recordRead(60_000 * MILLISECOND));

    // Two threads start a read of 100 ms every 50 ms.
    assertThat(reserveTurns(25)).isBetween(999 * MILLISECOND, 1000 * MILLISECOND);
  }
}
