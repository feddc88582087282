package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DivergedDirectoryTest {
  @Test
  void listsADirectoryOnlyAfterItsLogHasMovedIn(@TempDir Path root) throws IOException {
    Path directory = Files.createDirectory(root.resolve("unreported-retained-1"));
    assertThat(VoterStore.listDivergedDirectories(root)).isEmpty();
    Files.createDirectory(directory.resolve("member-1"));
    assertThat(VoterStore.listDivergedDirectories(root)).containsExactly(directory);
  }
}
