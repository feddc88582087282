package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.client.SnapshotLoad;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The upgrade from commit 68553c8, which wrote version 1 of every format. */
class ReleasedClusterTest extends ReleasedClusterChecks {
  ReleasedClusterTest() {
    super("68553c8", 1, 9400, 27);
  }

  @Test
  @Order(1)
  void acceptsSnapshotWithoutFingerprintOnlyOnRequest() {
    LoadOptions options = new LoadOptions("roads", ada.getSnapshot("roads").directed());
    List<Path> files = List.of(directory.resolve("inputs/roads.csv"));
    try (SnapshotLoad load =
        new DeltaspanClient(cluster.getClientConfig(), Duration.ofMinutes(1), "root")
            .prepareLoad(files, false, options, ProgressListener.NONE)) {
      assertThatThrownBy(() -> load.createIfAbsent(false))
          .hasMessageContaining("--allow-missing-fingerprint");
      assertThat(load.createIfAbsent(true)).isFalse();
    }
  }

  /** The release kept only the hash of a revoked token. This test changes the list of jobs. */
  @Test
  @Order(9)
  void keepsDataOfNameThatTheReleaseRevokedFromNewToken() {
    assertThat(ada.getIdentity().role()).isEqualTo(Role.ANALYST);
    Job job =
        ada.listJobs().stream()
            .filter(each -> each.user().equals("former"))
            .findFirst()
            .orElseThrow();
    cluster
        .run("token", "create", "former", "--output", directory.resolve("successor.json"))
        .requireSuccess();
    assertErrorCode(ErrorCode.FORBIDDEN, () -> createClient("successor").deleteJob(job.jobId()));
    assertThat(ada.getJob(job.jobId()).user()).isEqualTo("former~revoked");
  }
}
