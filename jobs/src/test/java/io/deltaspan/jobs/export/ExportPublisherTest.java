package io.deltaspan.jobs.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.S3FileStore;
import io.deltaspan.testing.ExpectedFailure;
import io.deltaspan.testing.S3Request;
import io.deltaspan.testing.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Commits on object storage, whose files appear one by one. Each export has a client of its own.
 */
@Tag("slow")
class ExportPublisherTest {
  private static final List<String> PART_NAMES = List.of("part-0.csv", "part-1.csv");
  private static final String PUBLISHED_PART_DELETION = "^DELETE /[^/]+/[-0-9a-f]+/a/part-0";

  private static S3Server server;
  private final String url = S3Server.BUCKET_URL + "/" + UUID.randomUUID();
  private final S3FileStore store = S3FileStore.open(url);

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    server = new S3Server(directory);
  }

  @AfterAll
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @AfterEach
  void endFaults() throws IOException {
    server.interceptRequests(S3Request::forwardToServer);
  }

  /** The draft's id, the fingerprint and each part's content are the one letter {@code id}. */
  private ExportPublisher writeDraft(String name, String id) throws IOException {
    ExportDirectory directory = new ExportDirectory(S3FileStore.open(url), name, id);
    directory.store().createDraft(id, name);
    for (String partName : PART_NAMES) {
      directory.writePart(id, partName, output -> output.write(id.getBytes(UTF_8)));
    }
    return new ExportPublisher(directory, id);
  }

  private static void commitDraft(ExportPublisher export) throws IOException {
    export.commitDraft("job", PART_NAMES, PART_NAMES.size());
  }

  private List<String> listKeys() throws IOException {
    return store.listFiles("").stream().map(FileStore.FileInfo::key).toList();
  }

  private void requireOnlyExport(String name, String id) throws IOException {
    assertThat(listKeys())
        .containsExactly(
            name + "/_SUCCESS",
            name + "/_manifest.json",
            name + "/part-0.csv",
            name + "/part-1.csv");
    for (String partName : PART_NAMES) {
      assertThat(store.findContent(name + "/" + partName).orElseThrow())
          .asString(UTF_8)
          .isEqualTo(id);
    }
  }

  /** Commits {@code export} up to the copy of {@code fileName}, which is refused. */
  private static void interruptCommit(ExportPublisher export, String fileName) throws IOException {
    server.interceptRequests(
        request ->
            request.isCopy() && request.matchesTarget(fileName)
                ? request.createError(403, "AccessDenied")
                : request.forwardToServer());
    assertThatThrownBy(() -> commitDraft(export)).hasMessageContaining("403");
    server.interceptRequests(S3Request::forwardToServer);
  }

  /** The second export runs its whole commit just before the first one sends a request. */
  @ParameterizedTest
  @CsvSource({
    "a, a, PUT .*/a/part-0, true", "a, a/b, PUT .*/a/part-0, true", "a/b, a, PUT .*/b/part-0, true",
    "a, a, PUT .*/\\.claims/, false", "a, a/b, PUT .*/\\.claims/, false",
        "a/b, a, PUT .*/\\.claims/, false"
  })
  void commitsOnlyOneOfTwoOverlappingExports(
      String firstName, String secondName, String target, boolean firstWins) throws IOException {
    ExportPublisher first = writeDraft(firstName, "x");
    ExportPublisher second = writeDraft(secondName, "y");
    AtomicBoolean hasRun = new AtomicBoolean();
    AtomicReference<Throwable> secondFailure = new AtomicReference<>();
    server.interceptRequests(
        request -> {
          if (request.matchesTarget(target) && !hasRun.getAndSet(true)) {
            secondFailure.set(catchThrowable(() -> commitDraft(second)));
          }
          return request.forwardToServer();
        });
    Throwable firstFailure = catchThrowable(() -> commitDraft(first));
    assertThat(firstWins ? firstFailure : secondFailure.get()).isNull();
    assertThat(firstWins ? secondFailure.get() : firstFailure)
        .hasMessageContaining("choose another name");
    store.deleteDraft(firstWins ? "y" : "x");
    requireOnlyExport(firstWins ? firstName : secondName, firstWins ? "x" : "y");
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-1", "_SUCCESS", "_manifest"})
  void resumesOrDeletesAnInterruptedCommit(String fileName) throws IOException {
    ExportPublisher cancelled = writeDraft("a", "x");
    interruptCommit(cancelled, fileName);
    assertThat(listKeys()).contains("a/part-0.csv");
    store.writeFile("a/notes.txt", _ -> {});
    cancelled.directory().deleteDraft("x");
    assertThat(listKeys()).containsExactly("a/notes.txt");
    store.deleteFile("a/notes.txt");

    ExportPublisher resumed = writeDraft("a", "y");
    interruptCommit(resumed, fileName);
    commitDraft(resumed);
    requireOnlyExport("a", "y");
  }

  @Test
  void takesTheNameOfAnExportWhoseCancellationWasInterrupted() throws IOException {
    interruptCommit(writeDraft("a", "x"), "part-1");
    store.deleteDraft("x");
    commitDraft(writeDraft("a", "y"));
    requireOnlyExport("a", "y");
  }

  /** The scheduler retries only {@code UNAVAILABLE}. */
  private static void requireRefusal(Throwable failure, ErrorCode expectedCode) {
    assertThat(failure)
        .hasMessageContaining("still be deleting")
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
  }

  @Test
  void refusesTheNameAfterACrashDuringACancellation() throws IOException {
    var _ = new Revocation(store, "a");
    String key = listKeys().getFirst();
    store.deleteFile(key);
    long startMillis = System.currentTimeMillis() - Duration.ofMinutes(2).toMillis();
    store.writeFile(key.replaceFirst("-\\d{13}-", "-" + startMillis + "-"), _ -> {});
    requireRefusal(catchThrowable(() -> commitDraft(writeDraft("a", "y"))), ErrorCode.CONFLICT);
  }

  /** A second process revokes the claim and commits while a deletion of the first is under way. */
  @Test
  void publishesNothingWhileACancellationMayStillDelete() throws IOException {
    ExportPublisher cancelled = writeDraft("a", "x");
    interruptCommit(cancelled, "_SUCCESS");
    ExportPublisher next = writeDraft("a", "y");
    AtomicBoolean hasRun = new AtomicBoolean();
    AtomicReference<Throwable> failure = new AtomicReference<>();
    server.interceptRequests(
        request -> {
          if (request.matchesTarget(PUBLISHED_PART_DELETION) && !hasRun.getAndSet(true)) {
            failure.set(catchThrowable(() -> commitDraft(next)));
          }
          return request.forwardToServer();
        });
    cancelled.directory().deleteDraft("x");
    requireRefusal(failure.get(), ErrorCode.UNAVAILABLE);
    commitDraft(next);
    requireOnlyExport("a", "y");
  }

  /** The request's sender has given up on it, and has repeated it with success. */
  @Test
  void publishesNothingWhileADelayedDeletionMayArrive() throws IOException {
    ExportPublisher cancelled = writeDraft("a", "x");
    interruptCommit(cancelled, "_SUCCESS");
    AtomicReference<S3Request> delayed = new AtomicReference<>();
    server.interceptRequests(
        request ->
            request.matchesTarget(PUBLISHED_PART_DELETION) && delayed.compareAndSet(null, request)
                ? request.createError(503, "SlowDown")
                : request.forwardToServer());
    cancelled.directory().deleteDraft("x");
    ExportPublisher next = writeDraft("a", "y");
    requireRefusal(catchThrowable(next.directory()::requireUnusedName), ErrorCode.CONFLICT);
    requireRefusal(catchThrowable(() -> commitDraft(next)), ErrorCode.CONFLICT);
    assertThat(delayed.get()).isNotNull();
    assertThat(store.listFiles("a")).isEmpty();
    commitDraft(writeDraft("b", "z"));
  }

  /** Before the cancellation's marker arrives, the cancelled commit writes its claim again. */
  @Test
  void keepsAnExportThatWasCommittedBeforeACancellationBeganToDelete() throws IOException {
    ExportPublisher cancelled = writeDraft("a", "x");
    interruptCommit(cancelled, "_SUCCESS");
    String claimKey = store.listFiles(NameClaims.DIRECTORY).getFirst().key();
    byte[] claim = store.findContent(claimKey).orElseThrow();
    ExportPublisher next = writeDraft("a", "y");
    AtomicBoolean hasRun = new AtomicBoolean();
    server.interceptRequests(
        request -> {
          if (request.matchesTarget("PUT .*/revoking-") && !hasRun.getAndSet(true)) {
            commitDraft(next);
            store.writeFile(claimKey, output -> output.write(claim));
          }
          return request.forwardToServer();
        });
    cancelled.directory().deleteDraft("x");
    assertThat(hasRun).isTrue();
    assertThat(listKeys()).contains("a/_SUCCESS", "a/part-0.csv", "a/part-1.csv");
  }

  /** Release 0.3.0 copied its parts without a claim. */
  @Test
  @ExpectedFailure("the failure of the commit")
  void resumesACommitWhosePartsHaveNoClaim() throws IOException {
    ExportPublisher export = writeDraft("a", "x");
    store.writeFile("a/part-0.csv", output -> output.write('x'));
    assertThat(catchThrowable(() -> commitDraft(export))).as("the failure of the commit").isNull();
  }

  @Test
  void publishesNoManifestAfterTheDeletionOfACopiedPart() throws IOException {
    ExportPublisher export = writeDraft("a", "x");
    server.interceptRequests(
        request -> {
          byte[] reply = request.forwardToServer();
          if (request.isCopy() && request.matchesTarget("part-0")) {
            store.deleteFile("a/part-0.csv");
          }
          return reply;
        });
    assertThatThrownBy(() -> commitDraft(export)).hasMessageContaining("deleted");
    assertThat(listKeys()).doesNotContain("a/_SUCCESS", "a/_manifest.json");
  }

  @Test
  void keepsAForeignFileWithTheNameAndSizeOfAPart() throws IOException {
    ExportPublisher export = writeDraft("a", "x");
    store.writeFile("a/part-0.csv", output -> output.write('z'));
    assertThatThrownBy(() -> commitDraft(export)).hasMessageContaining("already exists");
    export.directory().deleteDraft("x");
    assertThat(store.findContent("a/part-0.csv").orElseThrow()).asString(UTF_8).isEqualTo("z");
  }

  /** The bucket's owner removes each export, and only the nodes' deletions are refused. */
  @Test
  void reusesANameWhoseClaimsCannotBeDeleted() throws IOException {
    for (String id : List.of("x", "y", "z")) {
      for (FileStore.FileInfo file : store.listFiles("a")) {
        store.deleteFile(file.key());
      }
      ExportPublisher export = writeDraft("a", id);
      server.interceptRequests(
          request ->
              request.matchesTarget("^DELETE")
                  ? request.createError(403, "AccessDenied")
                  : request.forwardToServer());
      export.directory().requireUnusedName();
      commitDraft(export);
      endFaults();
    }
    for (String id : List.of("x", "y", "z")) {
      store.deleteDraft(id);
    }
    new NameClaims(store).revokeAbandonedClaims();
    requireOnlyExport("a", "z");
  }

  @Test
  void completesWithoutItsCleanupWhichLaterKeepsTheExport() throws IOException {
    ExportPublisher export = writeDraft("a", "x");
    server.interceptRequests(
        request ->
            request.matchesTarget("^DELETE")
                ? request.createError(403, "AccessDenied")
                : request.forwardToServer());
    commitDraft(export);
    endFaults();
    export.directory().deleteDraft("x");
    requireOnlyExport("a", "x");
  }
}
