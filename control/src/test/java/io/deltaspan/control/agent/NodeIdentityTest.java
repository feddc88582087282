package io.deltaspan.control.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeIdentityTest {
  @Test
  void failedLookupCreatesNoNewIdentity(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("node.json");
    Files.createSymbolicLink(file, file); // Java reports ELOOP like EIO.
    assertThatThrownBy(() -> new NodeIdentity(file)).hasMessage("cannot read " + file);
    assertThat(file).isSymbolicLink();
  }
}
