package io.deltaspan.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStoreTest {
  private static final BlobId ID = new BlobId(7, 3);

  @TempDir Path directory;

  private static byte[] createContent(int length) {
    byte[] content = new byte[length];
    new SplittableRandom(length).nextBytes(content);
    return content;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 65_536, 200_001})
  void rangesReadBackAfterReopening(int length) {
    byte[] content = createContent(length);
    new BlobStore(directory).writeBlob(ID, content);
    BlobStore store = new BlobStore(directory);
    assertThat(store.listBlobs()).containsExactly(ID);
    assertThat(store.readRange(ID, 0, Integer.MAX_VALUE)).isEqualTo(content);
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 100; trial++) {
      int offset = random.nextInt(length + 1);
      int count = random.nextInt(100_000);
      assertThat(store.readRange(ID, offset, count))
          .isEqualTo(Arrays.copyOfRange(content, offset, Math.min(length, offset + count)));
    }
  }

  @Test
  void everyFlippedByteAndTruncationIsDetected() throws IOException {
    BlobStore store = new BlobStore(directory);
    Path file = directory.resolve("7-3.blob");
    for (int position = 0; position < 60; position++) {
      store.writeBlob(ID, createContent(10));
      byte[] bytes = Files.readAllBytes(file);
      bytes[position / 2] ^= 1;
      Files.write(file, position % 2 == 0 ? bytes : Arrays.copyOf(bytes, position / 2));
      assertThatThrownBy(() -> store.readRange(ID, 0, 10)).hasMessageStartingWith("no intact copy");
      assertThat(store.listBlobs()).isEmpty();
      assertThat(store.getLossCount()).isEqualTo(position + 1);
    }
  }

  @Test
  void fileUnderAnotherNameIsRejected() throws IOException {
    new BlobStore(directory).writeBlob(new BlobId(7, 4), createContent(10));
    Files.move(directory.resolve("7-4.blob"), directory.resolve("7-3.blob"));
    assertThatThrownBy(() -> new BlobStore(directory).readRange(ID, 0, 10))
        .hasMessageContaining("checksum");
  }

  @Test
  @Timeout(60)
  void scrubberFindsMissingFile() throws Exception {
    BlobStore store = new BlobStore(directory);
    store.writeBlob(ID, createContent(10));
    store.writeBlob(new BlobId(8, 0), createContent(10));
    Files.delete(directory.resolve("7-3.blob"));
    try (Scrubber _ = new Scrubber(store, Duration.ofMillis(1), Duration.ofHours(1), () -> 1)) {
      while (store.getLossCount() == 0) {
        Thread.sleep(5);
      }
    }
    assertThat(store.listBlobs()).containsExactly(new BlobId(8, 0));
  }

  @Test
  @Timeout(30)
  void scrubberUnlistsAnUnreadableCopyUntilItIsReadableAgain() throws Exception {
    BlobStore store = new BlobStore(directory);
    store.writeBlob(ID, createContent(10));
    Path file = directory.resolve("7-3.blob");
    Path movedFile = Files.move(file, directory.resolve("moved"));
    Files.createSymbolicLink(file, directory);
    assertThatThrownBy(() -> store.readRange(ID, 0, 10)).hasMessageStartingWith("cannot read");
    assertThat(store.listBlobs()).as("the listing after one failed read").isEmpty();
    try (Scrubber _ = new Scrubber(store, Duration.ofMillis(1), Duration.ofHours(1), () -> 1)) {
      Files.move(movedFile, file, StandardCopyOption.ATOMIC_MOVE);
      while (!store.containsBlob(ID)) {
        Thread.sleep(5);
      }
    }
    assertThat(store.readRange(ID, 0, 10)).isEqualTo(createContent(10));
    assertThat(store.getLossCount()).isEqualTo(1);
  }

  @Test
  void findsDeletedFilesAndADeletedDirectoryWithoutReadingBlobs() throws IOException {
    Path blobDirectory = directory.resolve("blobs");
    BlobStore store = new BlobStore(blobDirectory);
    store.writeBlob(ID, createContent(10));
    store.writeBlob(new BlobId(7, 1), createContent(10));
    Files.delete(blobDirectory.resolve("7-1.blob"));
    store.findDeletedFiles(() -> {});
    assertThat(store.listBlobs()).containsExactly(ID);

    Files.move(blobDirectory, directory.resolve("moved"));
    store.findDeletedFiles(() -> {});
    assertThat(store.listBlobs()).isEmpty();
    assertThat(store.getLossCount()).isEqualTo(2);
  }

  @Test
  void indexAgreesWithASortedSet() {
    BlobIndex index = new BlobIndex();
    Set<BlobId> expected =
        new TreeSet<>(
            Comparator.comparingLong(BlobId::artifactId).thenComparingInt(BlobId::partIndex));
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      BlobId id = new BlobId(random.nextInt(6), random.nextInt(4));
      if (random.nextBoolean()) {
        index.addBlob(id);
        expected.add(id);
      } else {
        assertThat(index.removeBlob(id)).isEqualTo(expected.remove(id));
      }
      assertThat(index.iterateBlobs()).containsExactlyElementsOf(expected);
    }
  }

  @Test
  void damagedCopyRemainsCollectable() throws IOException {
    BlobStore store = new BlobStore(directory);
    store.writeBlob(ID, createContent(10));
    Files.write(directory.resolve("7-3.blob"), createContent(30));
    assertThatThrownBy(() -> store.readRange(ID, 0, 10)).hasMessageStartingWith("no intact copy");
    assertThat(store.listBlobs()).isEmpty();
    new BlobStore(directory).deleteArtifacts(7, 7);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void deletingArtifactKeepsOthers() {
    BlobStore store = new BlobStore(directory);
    store.writeBlob(ID, createContent(10));
    store.writeBlob(new BlobId(77, 3), createContent(10));
    store.deleteArtifacts(0, 76);
    assertThat(new BlobStore(directory).listBlobs()).containsExactly(new BlobId(77, 3));
  }
}
