package io.deltaspan.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileStoreTest extends FileStoreContract {
  @TempDir Path root;

  @Override
  FileStore getStore() {
    return new LocalFileStore(root);
  }

  @Test
  void hidesADraftAndNeverPublishesItOverOtherFiles() throws IOException {
    getStore().createDraft("first", "a");
    writeText(getStore().openDraft("first"), "a/part", "rows");
    assertThat(root.resolve("a")).doesNotExist();
    FileStore.FileInfo other = writeText(getStore(), "a/other", "kept");
    assertThatThrownBy(() -> getStore().publishDraft("first", "a", List.of("part"), List.of()))
        .isInstanceOf(IOException.class);
    assertThat(getStore().listFiles("a")).containsExactly(other);
  }

  @Test
  void followsNoLinkBelowItsRoot(@TempDir Path outside) throws IOException {
    Files.createSymbolicLink(root.resolve("link"), outside);
    assertThatThrownBy(() -> writeText(getStore(), "link/a", "rows"))
        .hasMessageContaining("symbolic link");
    assertThat(outside).isEmptyDirectory();

    FileStore linked = new LocalFileStore(root.resolve("link"));
    linked.createDraft("first", "a");
    assertThat(linked.listDraftIds()).containsExactly("first");
  }
}
