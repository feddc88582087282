package io.deltaspan.query.routes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentValuesTest {
  @Test
  void evictsTheLeastRecentValueHoweverOftenItWasUsed() {
    RecentValues<String, String> values = new RecentValues<>(25_000);
    values.putValue("often", "a", 10_000);
    for (int read = 0; read < 100; read++) {
      assertThat(values.findValue("often")).isEqualTo("a");
    }
    values.putValue("once", "b", 10_000);
    values.putValue("once", "c", 10_000);
    values.putValue("new", "d", 10_000);

    assertThat(values.findValue("often")).isNull();
    assertThat(values.findValue("once")).isEqualTo("c");
    assertThat(values.findValue("new")).isEqualTo("d");
  }
}
