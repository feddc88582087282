package io.deltaspan.jobs.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.LocalFileStore;
import io.deltaspan.filestore.ParallelCalls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupNumbersTest {
  @TempDir Path root;

  @Test
  void givesConcurrentClustersDistinctNumbers() throws IOException {
    List<String> backupIds =
        ParallelCalls.mapItems(
            IntStream.range(0, 64).boxed().toList(),
            jobNumber -> {
              FileStore store = new LocalFileStore(root);
              BackupNumbers numbers = new BackupNumbers(store);
              String backupId = numbers.claimBackupId("job-" + jobNumber);
              assertThat(numbers.hasMarker(backupId)).isTrue();
              store.writeFile("manifests/" + backupId + ".json.gz", _ -> {});
              numbers.releaseMarker(backupId);
              return backupId;
            });
    assertThat(backupIds).map(id -> id.substring(0, 6)).doesNotHaveDuplicates();
  }

  @Test
  void continuesAfterTheMarkerOfAnEarlierRelease() throws IOException {
    FileStore store = new LocalFileStore(root);
    store.writeFile("manifests/000003-job-1.json.gz", _ -> {});
    store.writeFile("running/000007-job-2", _ -> {});
    assertThat(new BackupNumbers(store).claimBackupId("job-3")).isEqualTo("000008-job-3");
  }
}
