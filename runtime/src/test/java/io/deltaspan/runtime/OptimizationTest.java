package io.deltaspan.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class OptimizationTest {
  @Test
  void disablesListedLabels() {
    assertThat(Optimization.parseEnabled("")).containsExactly(Optimization.values());
    assertThat(Optimization.parseEnabled("lookahead, hub-levels"))
        .hasSize(Optimization.values().length - 2)
        .doesNotContain(Optimization.LOOKAHEAD, Optimization.HUB_LEVELS);
  }

  @Test
  void rejectsUnknownLabel() {
    assertThatThrownBy(() -> Optimization.parseEnabled("lookahead,hub_levels"))
        .hasMessageContaining("'hub_levels'")
        .hasMessageContaining("hub-levels");
  }
}
