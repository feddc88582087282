package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/**
 * The upgrade from release 0.3.0, commit 3ff137aa, which added attributes, coordinates, inbound
 * runs, trees over terminals, quotas, the audit log and backups.
 */
class FourthReleaseClusterTest extends DerivingReleaseChecks {
  FourthReleaseClusterTest() {
    super("3ff137aa", 4, 5740, 60);
  }

  @Test
  @Order(1)
  void exportsTheEdgesOfStoredSnapshots() throws Exception {
    assertThat(expected.snapshotReads()).hasSize(20);
    for (Read read : expected.snapshotReads()) {
      assertOutput(cluster, read, read.arguments().toArray());
    }
  }

  @Test
  @Order(1)
  void readsRoutesSumsAndFlows() throws Exception {
    assertRouteReads(cluster);
  }

  @Test
  @Order(2)
  void keepsTheAuditLog() {
    assertThat(expected.auditEvents()).isNotEmpty();
    assertThat(createClient("operator").listAuditEvents(null, null, 10_000))
        .containsAll(expected.auditEvents());
  }

  @Test
  @Order(20)
  void restoresABackupThatTheReleaseWrote() throws Exception {
    Path location = directory.resolve("exports/january");
    try (ProcessCluster target =
        new ProcessCluster(
            "released-backup",
            "--nodes=1",
            "--fault-tolerance=0",
            "--import-dir",
            location.toString())) {
      target.runJob("backup", "verify", location);
      target.runJob("backup", "restore", location);
      assertRouteReads(target);
    }
  }

  private void assertRouteReads(ProcessCluster target) throws Exception {
    assertThat(expected.routeReads()).hasSize(14);
    for (Read read : expected.routeReads()) {
      assertOutput(target, read, resolveInputs(read.arguments()));
    }
  }
}
