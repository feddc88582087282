package io.deltaspan.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.filestore.FileStore.FileInfo;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link FileStore} does. The test class of each implementation extends it. */
abstract class FileStoreContract {
  /** Returns the same store throughout a test; it starts empty. */
  abstract FileStore getStore();

  static FileInfo writeText(FileStore store, String key, String text) throws IOException {
    store.writeFile(key, output -> output.write(text.getBytes(UTF_8)));
    return store.findFile(key).orElseThrow();
  }

  @Test
  void readsRangesUpToTheEnd() throws IOException {
    FileInfo file = writeText(getStore(), "a/b", "012345");
    assertThat(getStore().readRange(file, 2, 3)).asString(UTF_8).isEqualTo("234");
    assertThat(getStore().readRange(file, 4, 9)).asString(UTF_8).isEqualTo("45");
    assertThat(getStore().readRange(file, 6, 1)).isEmpty();
  }

  @Test
  void listsWholeSegmentsInKeyOrder() throws IOException {
    for (String key : List.of("a/z", "a/b/c", "a/b.c", "ab/c")) {
      writeText(getStore(), key, key);
    }
    assertThat(getStore().listFiles("a"))
        .extracting(FileInfo::key, FileInfo::sizeBytes)
        .containsExactly(tuple("a/b.c", 5L), tuple("a/b/c", 5L), tuple("a/z", 3L));
    assertThat(getStore().listFiles("a/z")).isEmpty();
    assertThat(getStore().listFiles("absent")).isEmpty();
    assertThat(getStore().findFile("a")).isEmpty();
  }

  @Test
  void keepsOldContentDuringAndAfterAFailedWrite() throws IOException {
    FileInfo file = writeText(getStore(), "a/b", "old");
    FileStore.ContentWriter failingWriter =
        output -> {
          output.write(new byte[100]);
          assertThat(getStore().listFiles("a")).containsExactly(file);
          throw new IOException("injected");
        };
    assertThatThrownBy(() -> getStore().writeFile("a/b", failingWriter)).hasMessage("injected");
    assertThat(getStore().listFiles("a")).containsExactly(file);
    assertThat(getStore().readRange(file, 0, 9)).asString(UTF_8).isEqualTo("old");
  }

  @Test
  void refusesToReadAReplacedOrDeletedVersion() throws IOException {
    FileInfo first = writeText(getStore(), "a", "old");
    FileInfo second = writeText(getStore(), "a", "new");
    assertThatThrownBy(() -> getStore().readRange(first, 0, 3)).isInstanceOf(IOException.class);
    getStore().deleteFile("a");
    getStore().deleteFile("a");
    assertThat(getStore().findContent("a")).isEmpty();
    assertThatThrownBy(() -> getStore().readRange(second, 0, 3)).isInstanceOf(IOException.class);
  }

  @Test
  void grantsAClaimToOneContent() throws IOException {
    byte[] first = {1};
    assertThat(getStore().claimFile("a/b", first)).isTrue();
    assertThat(getStore().claimFile("a/b", new byte[] {2})).isFalse();
    assertThat(getStore().claimFile("a/b", first)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "../a", "a/../b", "/a", "a/", "a//b"})
  void refusesInvalidKey(String key) {
    assertThatThrownBy(() -> getStore().writeFile(key, _ -> {}))
        .isInstanceOf(DeltaspanException.class);
  }

  @Test
  void keepsOnlyThePublishedPrefixOfADraft() throws IOException {
    getStore().createDraft("first", "a/b");
    writeText(getStore().openDraft("first"), "a/b/part", "rows");
    writeText(getStore().openDraft("first"), "private", "note");
    getStore().createDraft("first", "a/b");
    assertThat(getStore().listDraftIds()).containsExactly("first");
    getStore().publishDraft("first", "a/b", List.of("part"), List.of());
    getStore().deleteDraft("first");
    assertThat(getStore().listFiles("a")).extracting(FileInfo::key).containsExactly("a/b/part");
    assertThat(getStore().findFile("private")).isEmpty();
    assertThat(getStore().listDraftIds()).isEmpty();
  }

  @Test
  void refusesWritesToADeletedDraft() throws IOException {
    getStore().createDraft("first", "a");
    FileStore draft = getStore().openDraft("first");
    writeText(draft, "a/part", "rows");
    assertThat(getStore().hasDraft("first")).isTrue();
    getStore().deleteDraft("first");
    getStore().deleteDraft("first");
    assertThat(getStore().hasDraft("first")).isFalse();
    assertThatThrownBy(() -> writeText(draft, "a/part", "rows"))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(getStore().listFiles("a")).isEmpty();
    assertThat(getStore().listDraftIds()).isEmpty();
  }
}
