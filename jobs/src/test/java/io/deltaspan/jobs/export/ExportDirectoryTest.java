package io.deltaspan.jobs.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.LocalFileStore;
import io.deltaspan.tables.TableFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExportDirectoryTest {
  private static final FileStore.ContentWriter FAILING_WRITER =
      output -> {
        output.write(1);
        throw new IOException("the disk is full");
      };

  @TempDir Path root;
  private ExportDirectory directory;

  @BeforeEach
  void createDraft() throws IOException {
    directory = new ExportDirectory(new LocalFileStore(root), "monday", "a");
    directory.store().createDraft("d", "monday");
    writePart("part-0.csv");
  }

  private void writePart(String name) throws IOException {
    assertThat(directory.writePart("d", name, output -> output.write(new byte[10]))).isEqualTo(10);
  }

  private static void commitDraft(
      ExportDirectory export, String draftId, int partCount, long sizeBytes) throws IOException {
    List<String> partNames =
        IntStream.range(0, partCount).mapToObj("part-%d.csv"::formatted).toList();
    new ExportPublisher(export, draftId).commitDraft("job", partNames, sizeBytes);
  }

  @ParameterizedTest
  @EnumSource
  void publishesEveryFormat(TableFormat format) throws IOException {
    Files.delete(root.resolve(".draft-d/monday/part-0.csv"));
    String partName = ExportDirectory.formatPartName(0, format.getExtension());
    writePart(partName);
    new ExportPublisher(directory, "d").commitDraft("job", List.of(partName), 10);
    assertThat(directory.findManifest().orElseThrow().parts())
        .containsExactly(new ExportDirectory.Part(partName, 10));
  }

  @Test
  void publishesOnlyWholeExportAndResumesAfterFailure() throws IOException {
    assertThatThrownBy(() -> directory.writePart("d", "part-1.csv", FAILING_WRITER))
        .hasMessageContaining("full");
    assertThatThrownBy(() -> commitDraft(directory, "d", 2, 20)).hasMessageContaining("missing");
    assertThat(root.resolve("monday")).doesNotExist();

    assertThat(directory.writePart("d", "part-0.csv", FAILING_WRITER)).isEqualTo(10);
    writePart("part-1.csv");
    assertThatThrownBy(() -> commitDraft(directory, "d", 2, 21)).hasMessageContaining("truncated");
    commitDraft(directory, "d", 2, 20);
    assertThat(root.resolve("monday").toFile().list())
        .containsExactlyInAnyOrder("part-0.csv", "part-1.csv", "_manifest.json", "_SUCCESS");

    // A later leader repeats the stage.
    createDraft();
    commitDraft(directory, "d", 2, 20);
    assertThat(root.toFile().list()).containsExactlyInAnyOrder("monday", ".claims");
    assertThat(root.resolve(".claims")).isEmptyDirectory();
    assertThat(directory.findManifest().orElseThrow().parts()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\0\0\0", "0123456789"})
  void writesADamagedPartAgain(String damagedContent) throws IOException {
    Files.writeString(root.resolve(".draft-d/monday/part-0.csv"), damagedContent);
    writePart("part-0.csv");
    commitDraft(directory, "d", 1, 10);
    assertThat(root.resolve("monday/part-0.csv")).hasBinaryContent(new byte[10]);
  }

  @Test
  void publishesNothingAfterACancellation() throws IOException {
    directory.store().deleteDraft("d");
    assertThatThrownBy(() -> writePart("part-0.csv")).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> commitDraft(directory, "d", 1, 10)).hasMessageContaining("missing");
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void refusesNameOfOtherOrDamagedExport() throws IOException {
    commitDraft(directory, "d", 1, 10);
    Files.createFile(root.resolve("monday/notes.txt"));
    directory.requireUnusedName();
    assertThatThrownBy(new ExportDirectory(directory.store(), "monday", "b")::findManifest)
        .hasMessageContaining("already exists");
    Files.delete(root.resolve("monday/part-0.csv"));
    assertThatThrownBy(directory::findManifest).hasMessageContaining("already exists");
    Files.delete(root.resolve("monday/_manifest.json"));
    assertThatThrownBy(directory::requireUnusedName).hasMessageContaining("already exists");
  }

  @Test
  void revokesAClaimThatACrashHasLeftEmpty() throws IOException {
    NameClaims claims = new NameClaims(directory.store());
    String key = claims.writeClaim(new NameClaims.Claim("monday", "other", List.of()));
    Files.writeString(root.resolve(key), "");
    commitDraft(directory, "d", 1, 10);
    assertThat(root.resolve("monday/_SUCCESS")).exists();
  }

  @Test
  void printsASizeAboveItsLimitAsLarger() {
    assertThatThrownBy(() -> directory.checkSize("takes", 4_900_000, 4_900_000, 4_800_000))
        .hasMessageContaining("takes 5 MiB, and its limit is 4 MiB");
  }

  @RepeatedTest(10)
  void commitsOnlyOneOfTwoNestedExports() throws Exception {
    ExportDirectory nested = new ExportDirectory(directory.store(), "monday/north", "b");
    nested.store().createDraft("e", nested.name());
    nested.writePart("e", "part-0.csv", output -> output.write(new byte[10]));
    CyclicBarrier barrier = new CyclicBarrier(2);
    List<Callable<String>> commits =
        List.of(
            () -> commitAfter(barrier, directory, "d"), () -> commitAfter(barrier, nested, "e"));
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      assertThat(threads.invokeAll(commits))
          .extracting(Future::resultNow)
          .containsExactlyInAnyOrder("complete", "CONFLICT");
    }
  }

  private static String commitAfter(CyclicBarrier barrier, ExportDirectory export, String draftId)
      throws Exception {
    barrier.await();
    // The scheduler's limit, with a delay that lets the other export withdraw its claim.
    for (int attemptIndex = 0; attemptIndex < 100; attemptIndex++) {
      Thread.sleep(5L * attemptIndex);
      try {
        commitDraft(export, draftId, 1, 10);
        return "complete";
      } catch (DeltaspanException failure) {
        // The scheduler retries these.
        if (failure.getCode() != ErrorCode.UNAVAILABLE) {
          return failure.getCode().name();
        }
      }
    }
    return ErrorCode.UNAVAILABLE.name();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "../a", "a/../b", "a/", "a//b", "/a", ".a", "a/_b", "a\n"})
  void refusesInvalidName(String name) {
    assertThatThrownBy(() -> new ExportDirectory(directory.store(), name, "a"))
        .hasMessageContaining("name");
  }

  @ParameterizedTest
  @ValueSource(strings = {"No space left on device", "Disk quota exceeded", "Quota exceeded"})
  void reportsAFullDiskAsInsufficientCapacity(String message) {
    assertThat(directory.describeFailure(new IOException(message)).getCode())
        .isEqualTo(ErrorCode.INSUFFICIENT_CAPACITY);
  }

  /** The draft and the end of its job, if it has a {@code state}, are {@code ageHours} old. */
  @ParameterizedTest
  @CsvSource({
    "RUNNING, 99, false",
    "FAILED, 23, false",
    "FAILED, 25, true",
    "CANCELLED, 0, true",
    "COMPLETE, 0, true",
    ", 23, false",
    ", 25, true"
  })
  void abandonsOnlyADraftThatNoJobCanUse(String state, int ageHours, boolean expected) {
    List<JobStatus> jobs = state == null ? List.of() : List.of(createJob(JobState.valueOf(state)));
    long nowMillis = Duration.ofHours(ageHours).toMillis();
    assertThat(ServerExports.isAbandoned("f".repeat(16) + "_0_x", jobs, nowMillis))
        .isEqualTo(expected);
    assertThat(ServerExports.isAbandoned("notes", jobs, nowMillis)).isFalse();
    assertThat(ServerExports.isAbandoned(new UUID(1, 2).toString(), jobs, nowMillis)).isTrue();
  }

  private static JobStatus createJob(JobState state) {
    return new JobStatus(
        1,
        ExportJob.KIND,
        "ada",
        "s",
        1,
        -1,
        Priority.NORMAL,
        state,
        1,
        0,
        0,
        0,
        0,
        null,
        null,
        null);
  }
}
