package io.deltaspan.jobs.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.RequestLease;
import io.deltaspan.filestore.S3FileStore;
import io.deltaspan.testing.ExpectedFailure;
import io.deltaspan.testing.S3Request;
import io.deltaspan.testing.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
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
  private static final String GATEWAY_ERROR =
      "HTTP/1.1 503 Unavailable\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
  private static final String CLOSED_CONNECTION = "";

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

  /** Advances the server's clock in the replies that have a file's date. */
  private static void advanceServerClock(Duration offset) throws IOException {
    String date = RFC_1123_DATE_TIME.format(ZonedDateTime.now(ZoneOffset.UTC).plus(offset));
    server.interceptRequests(
        request ->
            request.matchesTarget("^HEAD")
                ? new String(request.forwardToServer(), UTF_8)
                    .replaceFirst("(?m)^Date: .*", "Date: " + date)
                    .getBytes(UTF_8)
                : request.forwardToServer());
  }

  @Test
  void refusesTheNameAfterACrashDuringACancellationByTheServersClock() throws IOException {
    var _ = new RequestLease(store, "a");
    ExportPublisher next = writeDraft("a", "y");
    advanceServerClock(Duration.ofMinutes(2));
    requireRefusal(catchThrowable(() -> commitDraft(next)), ErrorCode.CONFLICT);
    advanceServerClock(Duration.ofMinutes(26));
    commitDraft(next);
    requireOnlyExport("a", "y");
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

  /** Withholds the first request that matches {@code target}, and sends {@code reply} instead. */
  private static AtomicReference<S3Request> withholdRequest(String target, String reply)
      throws IOException {
    AtomicReference<S3Request> delayed = new AtomicReference<>();
    server.interceptRequests(
        request ->
            request.matchesTarget(target) && delayed.compareAndSet(null, request)
                ? reply.getBytes(UTF_8)
                : request.forwardToServer());
    return delayed;
  }

  /** Cancels an export with all its parts, and returns a deletion that has got {@code reply}. */
  private S3Request cancelExport(String reply) throws IOException {
    ExportPublisher cancelled = writeDraft("a", "x");
    interruptCommit(cancelled, "_SUCCESS");
    AtomicReference<S3Request> delayed = withholdRequest(PUBLISHED_PART_DELETION, reply);
    cancelled.directory().deleteDraft("x");
    assertThat(delayed.get()).isNotNull();
    return delayed.get();
  }

  private void deleteExport(String name) throws IOException {
    for (FileStore.FileInfo file : store.listFiles(name)) {
      store.deleteFile(file.key());
    }
  }

  @Test
  void reusesTheNameAfterTheServerHasThrottledADeletion() throws IOException {
    var _ = cancelExport(GATEWAY_ERROR.replace("Connection", "x-amz-request-id: 1\r\nConnection"));
    commitDraft(writeDraft("a", "y"));
    requireOnlyExport("a", "y");
  }

  @Test
  @ExpectedFailure("the failure of the commit")
  void reusesTheNameWhileADelayedDeletionMayArrive() throws IOException {
    S3Request delayed = cancelExport(GATEWAY_ERROR);
    ExportPublisher next = writeDraft("a", "y");
    assertThat(catchThrowable(() -> commitDraft(next))).as("the failure of the commit").isNull();
    var _ = delayed.forwardToServer();
    requireOnlyExport("a", "y");
  }

  @Test
  void keepsTheNextClaimAfterALateDeletionOfAnEarlierOne() throws IOException {
    ExportPublisher first = writeDraft("a", "x");
    AtomicReference<S3Request> delayed = withholdRequest("^DELETE .*/\\.claims/", GATEWAY_ERROR);
    commitDraft(first);
    deleteExport("a");
    ExportPublisher second = writeDraft("a", "y");
    interruptCommit(second, "part-");
    var _ = delayed.get().forwardToServer();
    assertThatThrownBy(() -> commitDraft(writeDraft("a", "z"))).hasMessageContaining("exists");
    store.deleteDraft("z");
    commitDraft(second);
    requireOnlyExport("a", "y");
  }

  /** The server has read the copy's source before the cancellation, and writes its target later. */
  @ParameterizedTest
  @CsvSource({"part-0.csv, y", "_SUCCESS, y", "_manifest.json, x"})
  void publishesNothingWhileACopyOfACancelledExportRuns(String fileName, String expectedId)
      throws IOException {
    ExportPublisher cancelled = writeDraft("a", "x");
    ExportPublisher next = writeDraft("a", "y");
    AtomicBoolean hasRun = new AtomicBoolean();
    AtomicReference<Throwable> failure = new AtomicReference<>();
    server.interceptRequests(
        request -> {
          if (!request.isCopy() || !request.matchesTarget(fileName) || hasRun.getAndSet(true)) {
            return request.forwardToServer();
          }
          String key = "a/" + fileName;
          byte[] content = store.openDraft("x").findContent(key).orElseThrow();
          byte[] reply = request.forwardToServer();
          store.deleteFile(key);
          cancelled.directory().deleteDraft("x");
          failure.set(catchThrowable(() -> commitDraft(next)));
          store.writeFile(key, output -> output.write(content));
          return reply;
        });
    var _ = catchThrowable(() -> commitDraft(cancelled));
    requireRefusal(failure.get(), ErrorCode.UNAVAILABLE);
    var _ = catchThrowable(() -> commitDraft(next));
    store.deleteDraft("y");
    requireOnlyExport("a", expectedId);
  }

  /** The bucket's owner removes the export, whose repeated copy may still be running. */
  @ParameterizedTest
  @ValueSource(strings = {GATEWAY_ERROR, CLOSED_CONNECTION})
  void keepsTheNameOfAFinishedExportWhileALateCopyMayArrive(String reply) throws IOException {
    ExportPublisher first = writeDraft("a", "x");
    var _ = withholdRequest("^PUT /[^/]+/[-0-9a-f]+/a/part-0", reply);
    commitDraft(first);
    assertThatThrownBy(new ExportDirectory(store, "a", "y")::requireUnusedName)
        .hasMessageContaining("already exists");
    store.deleteFile("a/_manifest.json");
    new Revocation(store).revokeAbandonedClaims();
    assertThat(listKeys()).contains("a/part-0.csv", "a/part-1.csv");
    deleteExport("a");
    ExportPublisher next = writeDraft("a", "y");
    requireRefusal(catchThrowable(next.directory()::requireUnusedName), ErrorCode.CONFLICT);
    requireRefusal(catchThrowable(() -> commitDraft(next)), ErrorCode.CONFLICT);
    advanceServerClock(Duration.ofMinutes(26));
    commitDraft(next);
    requireOnlyExport("a", "y");
  }

  /** The request's sender has given up on it, and has repeated it with success. */
  @ParameterizedTest
  @ValueSource(strings = {GATEWAY_ERROR, CLOSED_CONNECTION})
  void publishesNothingWhileADelayedDeletionMayArrive(String reply) throws IOException {
    var _ = cancelExport(reply);
    ExportPublisher next = writeDraft("a", "y");
    requireRefusal(catchThrowable(next.directory()::requireUnusedName), ErrorCode.CONFLICT);
    requireRefusal(catchThrowable(() -> commitDraft(next)), ErrorCode.CONFLICT);
    assertThat(store.listFiles("a")).isEmpty();
    commitDraft(writeDraft("b", "z"));
  }

  /** Before the cancellation's lease arrives, a late request writes the cancelled claim again. */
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
          if (request.matchesTarget("PUT .*/\\.leases/") && !hasRun.getAndSet(true)) {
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
      deleteExport("a");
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
    new Revocation(store).revokeAbandonedClaims();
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
    new Revocation(store).revokeAbandonedClaims();
    requireOnlyExport("a", "x");
  }
}
