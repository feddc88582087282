package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Role;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The checks of the releases that had derived snapshots, roles and task stages. */
abstract class DerivingReleaseChecks extends ReleasedClusterChecks {
  DerivingReleaseChecks(String commit, int releasedVersion, int basePort, int resultCount) {
    super(commit, releasedVersion, basePort, resultCount);
  }

  @Test
  @Order(1)
  void recognizesTheInputOfStoredSnapshots() {
    assertThat(expected.repeatableCommands()).hasSize(4);
    for (List<String> command : expected.repeatableCommands()) {
      cluster.run(resolveInputs(command)).requireSuccess();
    }
  }

  @Test
  @Order(2)
  void keepsRolesAndRevocations() {
    assertThat(createClient("heir").getIdentity().role()).isEqualTo(Role.READER);
    assertErrorCode(ErrorCode.FORBIDDEN, createClient("monitor")::listJobs);
    assertErrorCode(ErrorCode.UNAUTHORIZED, createClient("early")::getIdentity);
    assertThat(ada.hasSnapshot("chain-1")).isFalse();
  }

  /** The derivation changes only the weight of a self-loop of one-way. */
  @Test
  @Order(3)
  void failsUnfinishedLoadsUntilTheyAreSubmittedAgain() throws IOException {
    for (Submission load : expected.unfinishedJobs().subList(3, 5)) {
      assertThatThrownBy(() -> awaitCompletion(load.jobId()))
          .hasMessageContaining("submit it again");
    }
    cluster
        .run("load", directory.resolve("inputs/one-way.csv"), "--name=uploaded", "--directed")
        .requireSuccess();
    convertedSnapshots.add("one-way");
    cluster
        .run(
            "snapshot",
            "derive",
            "one-way",
            "--name=uploaded-change",
            "--update-weights",
            cluster.writeFile("edge_id,weight\n0,77\n"))
        .requireSuccess();
    for (String name : List.of("uploaded", "uploaded-change")) {
      OracleAssertions.assertForest(cluster, cluster.runJob("mst", name), readGraph("one-way"));
    }
    assertThat(cluster.run("snapshot", "export", "uploaded-change", "--output=-").listLines())
        .contains("0,0,0,77");
  }
}
