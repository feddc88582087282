package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The upgrade from release 0.2.0, commit 13cda3d7, with results of all its search methods. */
class ThirdReleaseClusterTest extends DerivingReleaseChecks {
  ThirdReleaseClusterTest() {
    super("13cda3d7", 3, 5760, 60);
  }

  @Test
  @Order(1)
  void exportsTheEdgesOfStoredSnapshots() throws Exception {
    assertThat(expected.snapshotReads()).hasSize(20);
    for (Read read : expected.snapshotReads()) {
      assertOutput(cluster, read, read.arguments().toArray());
    }
  }
}
