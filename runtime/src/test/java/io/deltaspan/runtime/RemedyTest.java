package io.deltaspan.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RemedyTest {
  @Test
  void disablesListedLabels() {
    assertThat(Remedy.parseEnabled("")).containsExactly(Remedy.values());
    assertThat(Remedy.parseEnabled("lookahead, hub-levels"))
        .hasSize(Remedy.values().length - 2)
        .doesNotContain(Remedy.LOOKAHEAD, Remedy.HUB_LEVELS);
  }

  @Test
  void rejectsUnknownLabel() {
    assertThatThrownBy(() -> Remedy.parseEnabled("lookahead,hub_levels"))
        .hasMessageContaining("'hub_levels'")
        .hasMessageContaining("hub-levels");
  }
}
