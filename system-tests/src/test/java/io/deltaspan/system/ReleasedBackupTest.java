package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores the backup that {@code write_released_backup.py} has written with release 0.3.0. */
@Timeout(300)
class ReleasedBackupTest {
  @Test
  void restoresAndContinuesTheBackupOfARelease(@TempDir Path directory) throws Exception {
    Process tar =
        new ProcessBuilder(
                "tar",
                "-xJomf",
                "src/test/resources/released-backup-0.3.0.tar.xz",
                "-C",
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(tar.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(tar.waitFor()).as(output).isZero();
    try (ProcessCluster cluster =
        new ProcessCluster(
            "released-backup",
            "--nodes=1",
            "--fault-tolerance=0",
            "--memory-per-node=400m",
            "--export-dir",
            directory)) {
      cluster.runJob("backup", "verify", "backup");
      cluster.runJob("backup", "restore", "backup");
      List<Path> exports = ProcessCluster.listFiles(directory.resolve("expected"));
      assertThat(exports).hasSize(7);
      for (Path file : exports) {
        String name = file.toFile().getName().replace(".csv", "");
        CommandResult export =
            name.startsWith("job-")
                ? cluster.run("export", name, "--output=-")
                : cluster.run("snapshot", "export", name, "--output=-");
        assertThat(export.requireSuccess().output()).as(name).isEqualTo(Files.readString(file));
      }
      assertThat(cluster.runJob("backup", "create", "backup").summary().backup().backupId())
          .startsWith("000002-");
      assertThat(cluster.runJob("backup", "verify", "backup").summary().backup().snapshotCount())
          .isEqualTo(3);
    }
  }
}
