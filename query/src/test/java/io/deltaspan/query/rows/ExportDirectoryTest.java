package io.deltaspan.query.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportDirectoryTest {
  @TempDir Path root;

  private static ExportDirectory.Part writePart(ExportDirectory directory, String name)
      throws IOException {
    directory.createStaging(
        new ExportDirectory.Origin("job", "ada", 0, 2, null, null), () -> false);
    return directory.writePart(name, output -> output.write(new byte[10]));
  }

  @Test
  void publishesOnlyWholeExportAndResumesAfterFailure() throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "monday", "a");
    ExportDirectory.Part first = writePart(directory, "part-0");
    ExportDirectory.ContentWriter failingWriter =
        output -> {
          output.write(1);
          throw new IOException("the disk is full");
        };
    assertThatThrownBy(() -> directory.writePart("part-1", failingWriter))
        .hasMessageContaining("full");
    List<ExportDirectory.Part> parts = List.of(first, new ExportDirectory.Part("part-1", 10));
    assertThatThrownBy(() -> directory.commitParts("job", parts)).hasMessageContaining("missing");
    assertThat(root.resolve("monday")).doesNotExist();

    assertThat(directory.writePart("part-0", failingWriter)).isEqualTo(first);
    writePart(directory, "part-1");
    directory.commitParts("job", parts);
    assertThat(directory.findManifest().orElseThrow().parts()).isEqualTo(parts);
    assertThat(root.resolve("monday").toFile().list())
        .containsExactlyInAnyOrder("part-0", "part-1", "_manifest.json", "_SUCCESS");

    // A second node that ran the same export removes its staging directory.
    directory.commitParts("job", List.of(writePart(directory, "part-0")));
    assertThat(root.toFile().list()).containsExactly("monday");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\0\0\0", "0123456789"})
  void writesADamagedStagedPartAgain(String damagedContent) throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "monday", "a");
    writePart(directory, "part-0");
    Files.writeString(root.resolve(".monday.a.v3.partial/part-0"), damagedContent);
    directory.commitParts("job", List.of(writePart(directory, "part-0")));
    assertThat(root.resolve("monday/part-0")).hasBinaryContent(new byte[10]);
  }

  /** An export without its staging directory counts as cancelled. */
  @Test
  void failedLookupDoesNotHideTheStagingDirectory() throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "monday", "a");
    assertThat(directory.isStaged()).isFalse();
    Path staging = root.resolve(".monday.a.v3.partial");
    Files.createSymbolicLink(staging, staging); // Java reports ELOOP like EIO.
    assertThatThrownBy(directory::isStaged).isInstanceOf(IOException.class);
  }

  @Test
  void listsFailedExportAsInterruptedAfterLatePart() throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "monday", "a");
    writePart(directory, "part-0");
    directory.markInterrupted();
    writePart(directory, "part-1");
    assertThat(directory.describeStaging(System.currentTimeMillis()).orElseThrow().state())
        .isEqualTo("interrupted");
    directory.markRunning();
    assertThat(directory.describeStaging(System.currentTimeMillis()).orElseThrow().state())
        .isEqualTo("running");
  }

  @Test
  void listsExportAsRunningOnAFileSystemWhoseClockIsBehind() throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "monday", "a");
    writePart(directory, "part-0");
    long clusterMillis = System.currentTimeMillis() + 120_000;
    assertThat(directory.describeStaging(clusterMillis).orElseThrow().state())
        .as("state of the export")
        .isEqualTo("running");
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 0, 3_600_000})
  void listsIdleExportAsInterruptedByTheClockOfItsFileSystem(long skewMillis) throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "monday", "a");
    writePart(directory, "part-0");
    long nowMillis = System.currentTimeMillis();
    Files.setLastModifiedTime(
        root.resolve(".monday.a.v3.partial"), FileTime.fromMillis(nowMillis - 120_000));
    assertThat(directory.describeStaging(nowMillis + skewMillis).orElseThrow().state())
        .isEqualTo("interrupted");
    assertThat(root.toFile().list()).containsExactly(".monday.a.v3.partial");
  }

  @Test
  void listsProgressUntilExportIsCancelled() throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "v1.2", new UUID(1, 2).toString());
    writePart(directory, "part-0");
    assertThat(ExportDirectory.listStaged(root)).containsExactly(directory);
    assertThat(directory.describeStaging(System.currentTimeMillis()))
        .contains(
            new UnfinishedExport(
                "v1.2", "running", "job", "ada", "1970-01-01T00:00:00Z", 2, 1, 10));
    directory.markInterrupted();
    assertThat(directory.describeStaging(System.currentTimeMillis()).orElseThrow().state())
        .isEqualTo("interrupted");

    directory.deleteStaging();
    assertThatThrownBy(() -> directory.writePart("part-1", _ -> {})).hasMessageContaining("see");
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void refusesNameOfOtherOrDamagedExport() throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "monday", "a");
    directory.commitParts("job", List.of(writePart(directory, "part-0")));
    assertThatThrownBy(new ExportDirectory(root, "monday", "b")::findManifest)
        .hasMessageContaining("already exists");
    Files.delete(root.resolve("monday/part-0"));
    assertThatThrownBy(directory::findManifest).hasMessageContaining("already exists");
  }

  @Test
  void refusesNameOfUnfinishedExportUntilItIsCancelled() throws IOException {
    ExportDirectory first = new ExportDirectory(root, "monday", new UUID(1, 2).toString());
    ExportDirectory second = new ExportDirectory(root, "monday", new UUID(3, 4).toString());
    writePart(first, "part-0");
    assertThatThrownBy(() -> writePart(second, "part-0")).hasMessageContaining("unfinished export");
    assertThat(ExportDirectory.listStaged(root)).containsExactly(first);
    assertThat(first.cancelStaging(System.currentTimeMillis())).isTrue();
    second.commitParts("job", List.of(writePart(second, "part-0")));
    assertThat(second.cancelStaging(System.currentTimeMillis())).isFalse();
    assertThat(ExportDirectory.listCancelled(root)).containsExactly(first);
  }

  @Test
  void removesWorkingFilesOfInterruptedCommit() throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "monday", "a");
    directory.commitParts("job", List.of(writePart(directory, "part-0")));
    for (String name : List.of("." + new UUID(1, 2) + ".tmp", "_origin.json", "notes.tmp")) {
      Files.createFile(directory.getPath().resolve(name));
    }
    assertThat(directory.findManifest()).isPresent();
    assertThat(directory.getPath().toFile().list())
        .containsExactlyInAnyOrder("part-0", "_manifest.json", "_SUCCESS", "notes.tmp");
  }

  @Test
  void refusesDirectoryThatNodesDoNotShare() {
    assertThatThrownBy(() -> new ExportDirectory(root, "monday", "a").writePart("part-0", _ -> {}))
        .hasMessageContaining("all nodes share");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "../a", "a/b", "/a", ".hidden", "a\n"})
  void refusesNameThatIsNotOneVisibleFileName(String name) {
    assertThatThrownBy(() -> new ExportDirectory(root, name, "a")).hasMessageContaining("name");
  }

  @Test
  void keepsStagingThatHasExpiredByOnlyOneClock() throws IOException {
    ExportDirectory running = new ExportDirectory(root, "running", new UUID(1, 2).toString());
    var _ = writePart(running, "part-0");
    long nowMillis = System.currentTimeMillis();
    long errorMillis = 2 * ExportDirectory.STAGING_RETENTION.toMillis();

    ExportDirectory.deleteAbandonedStaging(root, () -> nowMillis + errorMillis);
    assertThat(running.isStaged()).isTrue();
    assertThat(root.toFile().list()).hasSize(1);

    Files.setLastModifiedTime(
        root.resolve(root.toFile().list()[0]), FileTime.fromMillis(nowMillis - errorMillis));
    ExportDirectory.deleteAbandonedStaging(root, () -> nowMillis - errorMillis);
    assertThat(running.isStaged()).isTrue();
  }

  @Test
  void deletesOnlyExpiredStagingDirectories() throws IOException {
    String fingerprint = new UUID(1, 2).toString();
    ExportDirectory finished = new ExportDirectory(root, "finished", fingerprint);
    finished.commitParts("job", List.of(writePart(finished, "part-0")));
    ExportDirectory abandoned = new ExportDirectory(root, "abandoned.v2", fingerprint);
    ExportDirectory.Part abandonedPart = writePart(abandoned, "part-0");
    ExportDirectory resumed = new ExportDirectory(root, "resumed", fingerprint);
    ExportDirectory.Part resumedPart = writePart(resumed, "part-0");
    Files.createDirectory(root.resolve(".notes.v1.partial"));
    FileTime expired =
        FileTime.from(Instant.now().minus(ExportDirectory.STAGING_RETENTION).minusSeconds(60));
    for (String name : root.toFile().list()) {
      Files.setLastModifiedTime(root.resolve(name), expired);
    }
    List<ExportDirectory.Part> resumedParts = List.of(resumedPart, writePart(resumed, "part-1"));

    ExportDirectory.deleteAbandonedStaging(root, System::currentTimeMillis);

    resumed.commitParts("job", resumedParts);
    assertThatThrownBy(() -> abandoned.commitParts("job", List.of(abandonedPart)))
        .hasMessageContaining("missing");
    assertThat(finished.findManifest()).isPresent();
    assertThat(root.toFile().list())
        .containsExactlyInAnyOrder("finished", "resumed", ".notes.v1.partial");
  }

  /** The attempt has read that its request is unanswered, and pauses while another answers it. */
  @Test
  void startsNoExportAfterAPauseThatFollowsTheCheck() throws IOException {
    ExportDirectory directory = new ExportDirectory(root, "monday", new UUID(1, 2).toString());
    ExportDirectory.Origin origin = new ExportDirectory.Origin("job", "ada", 0, 2, null, "first");
    assertThat(directory.createStaging(origin, answerAfterCheck("first"))).isFalse();
    assertThat(root).isEmptyDirectory();

    assertThat(directory.createStaging(origin, answerAfterCheck("another"))).isTrue();
    assertThat(directory.findOrigin()).contains(origin);
  }

  private BooleanSupplier answerAfterCheck(String requestId) {
    AtomicBoolean isAnswered = new AtomicBoolean();
    return () -> {
      try {
        ExportDirectory.revokeStarts(root, requestId);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      return isAnswered.getAndSet(true);
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"No space left on device", "Disk quota exceeded", "Quota exceeded"})
  void reportsAFullDiskAsInsufficientCapacity(String message) {
    DeltaspanException failure =
        ServerExports.describeFailure(
            new ExportDirectory(Path.of("exports"), "monday", UUID.randomUUID().toString()),
            new IOException(message));
    assertThat(failure.getCode())
        .as("code of the failure")
        .isEqualTo(ErrorCode.INSUFFICIENT_CAPACITY);
  }

  @Test
  void failedLookupDoesNotExpireAFile() throws IOException {
    Path marker = root.resolve(".name." + new UUID(1, 2) + ".cancelled");
    Files.createSymbolicLink(marker, marker); // Java reports ELOOP like EIO.
    ExportDirectory.deleteAbandonedStaging(root, System::currentTimeMillis);
    assertThat(ExportDirectory.listCancelled(root)).hasSize(1);
  }
}
