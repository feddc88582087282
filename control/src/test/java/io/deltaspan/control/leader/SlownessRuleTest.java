package io.deltaspan.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlownessRuleTest {
  private static final long MILLISECOND = 1_000_000;

  private final RoundTrips fast = createSamples(0);
  private final RoundTrips slow = createSamples(15);

  @Test
  void flagsOnlyANodeThatIsSlowMostOfTheTime() {
    SlownessRule rule = SlownessRule.fromSamples(1, List.of(fast, fast, slow), LongStream.empty());
    assertThat(rule.isNodeSlow(createSamples(12))).isTrue();
    assertThat(rule.isNodeSlow(createSamples(11))).isFalse();
    assertThat(rule.needsPeerSamples()).isFalse();
  }

  @Test
  void flagsNoNodeWhileAllSlowDownAtDifferentMoments() {
    SlownessRule rule =
        SlownessRule.fromSamples(
            1, List.of(createSamples(5), createSamples(9), slow), LongStream.empty());
    assertThat(rule.isNodeSlow(slow)).isFalse();
    assertThat(rule.needsPeerSamples()).isTrue();
  }

  @Test
  void flagsTheLeaderOnlyIfTheOthersReachEachOtherQuickly() {
    List<RoundTrips> probes = List.of(fast, slow, slow);
    assertThat(SlownessRule.fromSamples(1, probes, LongStream.empty()).isLeaderSlow()).isFalse();
    assertThat(SlownessRule.fromSamples(1, probes, LongStream.of(100 * MILLISECOND)).isLeaderSlow())
        .isFalse();
    assertThat(SlownessRule.fromSamples(1, probes, LongStream.of(MILLISECOND)).isLeaderSlow())
        .isTrue();
  }

  private static RoundTrips createSamples(int slowCount) {
    RoundTrips samples = new RoundTrips();
    IntStream.range(0, 15)
        .forEach(index -> samples.addSample((index < slowCount ? 300 : 1) * MILLISECOND));
    return samples;
  }
}
