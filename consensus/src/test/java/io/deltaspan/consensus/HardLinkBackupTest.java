package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A backup of {@code cp -al} shares its files, and their creation times, with the original. */
final class HardLinkBackupTest extends FormedClusterTest {
  @Test
  void recognizesABackupOfHardLinksAsACopy() throws IOException {
    cluster.close();
    Path original = findMemberDirectory();
    Path backup = linkDirectory(original);
    assertThat(MemberDirectory.openDirectory(original).isCopy()).isFalse();
    assertThat(MemberDirectory.openDirectory(backup).isCopy())
        .as("the linked log is a copy")
        .isTrue();
  }

  @Test
  void laterCommitsDoNotDamageABackupOfHardLinks() throws IOException {
    cluster.close();
    MemberDirectory original = MemberDirectory.openDirectory(findMemberDirectory());
    MemberDirectory backup = MemberDirectory.openDirectory(linkDirectory(original.path()));
    long laterIndex = StoredLog.readLog(backup, null).orElseThrow().last().index() + 1;
    CommitMark mark = new CommitMark(original);
    mark.tryAdvanceIndex(laterIndex);
    assertThat(mark.readIndex()).isEqualTo(laterIndex);
    assertThat(StoredLog.readLog(backup, null).orElseThrow().damaged())
        .as("the linked log is damaged")
        .isFalse();
    assertThat(original.isCopy()).isFalse();
  }

  private Path linkDirectory(Path original) throws IOException {
    Path backup = cluster.getDirectory(10);
    try (Stream<Path> files = Files.walk(original)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path link = backup.resolve(original.relativize(file));
        Files.createDirectories(link.getParent());
        Files.createLink(link, file);
      }
    }
    return backup;
  }

  private Path findMemberDirectory() throws IOException {
    return cluster.listFiles(0).stream()
        .filter(file -> file.endsWith("identity"))
        .findFirst()
        .orElseThrow()
        .getParent();
  }
}
