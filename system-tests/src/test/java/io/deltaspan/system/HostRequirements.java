package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** What a test needs from its host beyond a JDK. */
final class HostRequirements {
  private HostRequirements() {}

  /** Skips the test unless {@code isMet}; fails it instead if the variable {@code CI} is set. */
  static void requireFeature(boolean isMet, String requirement) {
    if (System.getenv("CI") != null) {
      assertThat(isMet).as("continuous integration requires that %s", requirement).isTrue();
    }
    assumeTrue(isMet, "the test requires that " + requirement);
  }
}
