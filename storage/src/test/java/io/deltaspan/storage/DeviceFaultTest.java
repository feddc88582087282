package io.deltaspan.storage;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.testing.ExpectedFailure;
import io.deltaspan.testing.MemoryNetwork;
import io.deltaspan.testing.TestDevice;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A copy counts only while the device returns it, and a bad disk holds up no read. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeviceFaultTest {
  private static final BlobId ID = new BlobId(7, 0);
  private static final BlobId OTHER_ID = new BlobId(8, 0);
  private static final Duration SHORT = Duration.ofMillis(100);
  private static final Duration LONG = Duration.ofHours(1);

  private final byte[] content = new byte[1 << 20];
  @TempDir Path root;
  private Path directory;
  private Path file;
  private BlobStore store;

  @BeforeEach
  void writeBlobs() {
    new SplittableRandom(1).nextBytes(content);
    directory = root.resolve("blobs");
    file = directory.resolve("7-0.blob");
    store = new BlobStore(directory);
    store.writeBlob(ID, content);
    store.writeBlob(OTHER_ID, new byte[1]);
  }

  @Test
  void everyPassReadsFromTheDevice() throws Exception {
    long passBytes = TestDevice.measureDirectRead(file);
    try (var _ = new Scrubber(store, SHORT, LONG, () -> 1)) {
      waitUntil(
          "the scrubber has made three passes",
          () -> TestDevice.countReadBytes("scrubber") >= 3 * passBytes);
    }
    assertThat(store.listBlobs()).containsExactly(ID, OTHER_ID);
  }

  @Test
  void duplicateWriteVerifiesTheCopyOnTheDevice() throws Exception {
    long expectedBytes = TestDevice.measureDirectRead(file);
    long[] readBytes = new long[1];
    Runnable write =
        () -> {
          store.writeBlob(ID, content);
          readBytes[0] = TestDevice.countReadBytes("duplicate");
        };
    Thread.ofPlatform().name("duplicate").start(write).join();
    assertThat(readBytes[0]).isGreaterThanOrEqualTo(expectedBytes);
  }

  @Test
  void noCopyCountsWhileAReadHangs() throws Exception {
    try (var _ = new Scrubber(store, SHORT, SHORT, () -> 1)) {
      long version = store.getListingVersion();
      try (var _ = TestDevice.hangFile(file)) {
        waitUntil(
            "the listing is empty",
            () -> store.listBlobs().isEmpty() && store.getListingVersion() != version);
      }
      waitUntil("both blobs are listed", () -> store.listBlobs().equals(List.of(ID, OTHER_ID)));
    }
  }

  @Test
  void noCopyCountsWhileTheListingHangs() throws Exception {
    Files.move(directory, root.resolve("moved"));
    try (var _ = TestDevice.hangFile(Files.createFile(directory));
        var _ = new Scrubber(store, LONG, SHORT, () -> 1)) {
      waitUntil("the listing is empty", () -> store.listBlobs().isEmpty());
    }
  }

  /** The modification time stays, as after a fault of the device. */
  @Test
  @ExpectedFailure("the copies that count")
  void silentlyDamagedCopyStopsCountingBeforeItIsRead() throws IOException {
    FileTime modifiedAt = Files.getLastModifiedTime(file);
    byte[] stored = Files.readAllBytes(file);
    stored[stored.length / 2] ^= 1;
    Files.setLastModifiedTime(Files.write(file, stored), modifiedAt);
    store.findDeletedFiles(() -> {});
    List<BlobId> countedIds = store.listBlobs();

    assertThatThrownBy(() -> store.readRange(ID, 0, content.length));
    assertThat(store.listBlobs()).containsExactly(OTHER_ID);
    assertThat(countedIds).as("the copies that count").containsExactly(OTHER_ID);
  }

  @Test
  void copyStopsCountingAtItsFirstReadError() throws IOException {
    Files.delete(file);
    Files.createDirectory(file);
    long version = store.getListingVersion();
    assertThatThrownBy(() -> store.readRange(ID, 0, 1)).hasMessageStartingWith("cannot read");
    assertThat(store.listBlobs()).containsExactly(OTHER_ID);
    assertThat(store.getListingVersion()).isNotEqualTo(version);
  }

  /** The slow reader has opened a damaged file, which a repair replaces before the read fails. */
  @Test
  void lateReadFailureKeepsTheRepairedCopy() throws Exception {
    var _ = TestDevice.hangFile(file);
    FutureTask<byte[]> read = new FutureTask<>(() -> store.readRange(ID, 0, 1));
    Path pipe = Files.createLink(root.resolve("pipe"), file);
    Thread reader = Thread.ofPlatform().start(read);
    waitUntil(
        "the reader opens the file",
        () -> Arrays.toString(reader.getStackTrace()).contains("RandomAccessFile.open0"));
    Files.delete(file);
    store.findDeletedFiles(() -> {});
    store.writeBlob(ID, content);
    try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      reader.join();
    }
    assertThat(store.listBlobs()).containsExactly(ID, OTHER_ID);
    assertThat(read.get()).containsExactly(content[0]);
  }

  @Test
  void readsOfAMissingCopyDoNotDiscardItsWrite() throws Exception {
    AtomicReference<BlobId> nextId = new AtomicReference<>(ID);
    Runnable reader =
        () -> {
          for (BlobId id; (id = nextId.get()) != null; ) {
            try {
              var _ = store.readRange(id, 0, 1);
            } catch (DeltaspanException _) {
              Thread.onSpinWait();
            }
          }
        };
    try (ExecutorService readers = Executors.newCachedThreadPool()) {
      try {
        Collections.nCopies(4, reader).forEach(readers::execute);
        for (int part = 0; part < 200; part++) {
          nextId.set(new BlobId(9, part));
          store.writeBlob(nextId.get(), new byte[1]);
        }
      } finally {
        nextId.set(null);
      }
    }
    assertThat(store.getLossCount()).isZero();
  }

  @Test
  void readGoesToAnotherReplicaNodeWhileTheLocalCopyHangs() throws Exception {
    MemoryNetwork network = new MemoryNetwork();
    BlobStore remoteStore = new BlobStore(root.resolve("remote"));
    remoteStore.writeBlob(ID, content);
    var _ = new BlobClient(network.openEndpoint("remote"), remoteStore);
    BlobClient client = new BlobClient(network.openEndpoint("local"), store);
    List<StorageNode> replicaNodes =
        List.of(
            new StorageNode(1, "a", null, "local", 0, ""),
            new StorageNode(2, "b", null, "remote", 0, ""));
    try (var _ = TestDevice.hangFile(file)) {
      assertThat(client.readRange(ID, 0, Integer.MAX_VALUE, replicaNodes)).isEqualTo(content);
      assertThat(client.readRange(ID, 5, 1, replicaNodes)).containsExactly(content[5]);
    }
  }

  @Test
  void deletedDirectoryIsNotFullAndReturningFilesCountAgain() throws Exception {
    Path moved = Files.move(directory, root.resolve("moved"));
    assertThat(store.getSpace().getFreeBytes()).isPositive();
    store.findDeletedFiles(() -> {});
    assertThat(directory).isEmptyDirectory();
    assertThat(store.listBlobs()).isEmpty();

    long version = store.getListingVersion();
    Files.move(moved.resolve(file.getFileName()), file);
    try (var _ = new Scrubber(store, SHORT, LONG, () -> 1)) {
      waitUntil(
          "the blob is listed again",
          () -> store.containsBlob(ID) && store.getListingVersion() != version);
    }
  }
}
