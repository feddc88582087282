package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ObsoleteBackupsTest {
  private static final int[] FORMER_VOTERS = {0, 1, 2, 3, 4};

  @Test
  @ExpectedFailure("the former voters elect a leader")
  void backupsOfFiveFormerVotersFormNoSecondCluster(@TempDir Path root) throws IOException {
    try (RaftCluster cluster = new RaftCluster(root)) {
      cluster.formCluster(10);
      cluster.commitCommands(3);
      List<Path> backups = new ArrayList<>();
      for (int index : FORMER_VOTERS) {
        backups.add(cluster.backUpDisk(index));
      }
      cluster.changeVoters(5, 6, 7, 8, 9);
      cluster.commitCommands(3);
      cluster.killNodes(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
      for (int index : FORMER_VOTERS) {
        cluster.restoreDisk(index, backups.get(index));
      }
      cluster.startNodes(FORMER_VOTERS);
      assertThat(cluster.electsLeader()).as("the former voters elect a leader").isFalse();
    }
  }
}
