package io.deltaspan.testing;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** What a test needs from its host beyond a JDK. */
public final class HostRequirements {
  private HostRequirements() {}

  /** Skips the test unless {@code isMet}; fails it instead if the variable {@code CI} is set. */
  public static void requireFeature(boolean isMet, String requirement) {
    if (System.getenv("CI") != null) {
      assertTrue(isMet, "continuous integration requires that " + requirement);
    }
    assumeTrue(isMet, "the test requires that " + requirement);
  }
}
