package io.deltaspan.query.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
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
    assertThat(reserveTurns(200)).isZero();
    assertThat(reserveTurns(1001)).isEqualTo(2500 * MILLISECOND);

    hasStage = false;
    nowNanos += 900 * MILLISECOND;
    assertThat(pacer.reserveTurn()).isPositive();
    nowNanos += 100 * MILLISECOND;
    assertThat(pacer.reserveTurn()).isZero();
  }

  @Test
  void chargesSlowReadsAtMostTheLimitAndRefusesALongQueue() {
    hasStage = true;
    LongStream.range(0, 1000).forEach(_ -> pacer.recordRead(60_000 * MILLISECOND));

    // Two threads start a read of 100 ms every 50 ms.
    assertThat(reserveTurns(211)).isBetween(9990 * MILLISECOND, 10_000 * MILLISECOND);
    assertThatThrownBy(pacer::reserveTurn)
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.BUSY));
    nowNanos += 50 * MILLISECOND;
    assertThat(pacer.reserveTurn()).isPositive();
  }
}
