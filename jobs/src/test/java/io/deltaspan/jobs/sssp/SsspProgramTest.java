package io.deltaspan.jobs.sssp;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.batch.MemoryBackoff;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SsspProgramTest {
  @ParameterizedTest
  @CsvSource({
    "1, 0, true, true",
    "1, 1, true, true",
    "1, 2, true, false",
    "1, 0, false, false",
    "8, 2, false, true",
    "8, 3, true, false"
  })
  void halvesAWaveWhileThatReducesItsSourcesOrItsTopGraph(
      int sourceCount, int halvingCount, boolean usesIndex, boolean expected) {
    assertThat(SsspProgram.canHalveWave(new MemoryBackoff(sourceCount, halvingCount), usesIndex))
        .isEqualTo(expected);
  }
}
