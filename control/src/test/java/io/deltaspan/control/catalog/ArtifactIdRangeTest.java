package io.deltaspan.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ArtifactIdRangeTest {
  @Test
  void keepsIdsExactAsDoublesInATermFromTheClock() {
    // The product of such a term and the ids per term overflows to either sign.
    for (long term = 1_800_000_000_000L; term < 1_820_000_000_000L; term += 1_000_000_000L) {
      assertThat(new ArtifactTable().allocateId(term, term)).isBetween(1L, 1L << 53);
    }
  }
}
