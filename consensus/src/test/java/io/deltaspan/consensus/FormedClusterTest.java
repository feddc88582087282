package io.deltaspan.consensus;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test seven nodes, of which the first five are voters with a few commits. */
abstract class FormedClusterTest {
  RaftCluster cluster;

  @BeforeEach
  void formCluster(@TempDir Path root) {
    cluster = new RaftCluster(root);
    cluster.formCluster(7);
    cluster.commitCommands(3);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }
}
