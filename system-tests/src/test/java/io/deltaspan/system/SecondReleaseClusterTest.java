package io.deltaspan.system;

/** The upgrade from commit fe5e171. */
class SecondReleaseClusterTest extends DerivingReleaseChecks {
  SecondReleaseClusterTest() {
    super("fe5e171", 2, 5780, 45);
  }
}
