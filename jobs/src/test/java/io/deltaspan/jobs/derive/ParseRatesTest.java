package io.deltaspan.jobs.derive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ParseRatesTest {
  private static final int[] NODE_ID_OF_RANK = {1, 1, 2, 2, 3, 3, 4, 4, 5, 5};

  @Test
  void ignoresSmallDifferencesAndRanksWithoutRows() {
    long[] rates = {100, 100, 85, 90, 0, 0, 100, 0, 120, 130};
    assertThat(ParseRates.computeShares(NODE_ID_OF_RANK, rates)).isEmpty();
  }

  @Test
  void leavesASlowNodeTheCellsThatItsOwnRowsHaveRoomFor() {
    long[] rates = {100, 100, 60, 80, 100, 100, 100, 100, 10, 10};
    Map<Integer, Double> shares = ParseRates.computeShares(NODE_ID_OF_RANK, rates);
    assertThat(shares).containsOnlyKeys(2, 5);
    assertThat(shares.get(2)).isCloseTo(0.5, within(1e-9));
    assertThat(shares.get(5)).isPositive().isLessThan(0.05);
  }
}
