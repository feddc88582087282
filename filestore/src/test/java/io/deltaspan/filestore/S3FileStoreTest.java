package io.deltaspan.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.testing.S3Fault;
import io.deltaspan.testing.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class S3FileStoreTest extends FileStoreContract {
  private static S3Server server;
  private final S3FileStore store =
      S3FileStore.open(S3Server.BUCKET_URL + "/" + UUID.randomUUID() + "/");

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
    server.injectFaults(false);
  }

  @Override
  FileStore getStore() {
    return store;
  }

  @Test
  void listsMoreThanOnePage() throws IOException {
    List<String> keys =
        IntStream.range(1000, 2010).mapToObj(index -> "a/" + index + " +é").toList();
    keys.parallelStream().forEach(key -> assertDoesNotThrow(() -> store.writeFile(key, _ -> {})));
    assertThat(store.listFiles("a")).extracting(FileStore.FileInfo::key).isEqualTo(keys);
    assertThat(store.listNames("a")).hasSameSizeAs(keys);
    assertThat(store.listNames("")).containsExactly("a");
  }

  @Test
  void transfersALargeFileDespiteThrottlingAndCutConnections() throws IOException {
    byte[] content = new byte[25_000_000];
    new Random(1).nextBytes(content);
    server.injectFaults(true);
    try {
      store.writeFile("large", output -> output.write(content));
      int cutCount = server.countCutConnections();
      assertThat(Arrays.mismatch(store.findContent("large").orElseThrow(), content)).isEqualTo(-1);
      assertThat(server.countCutConnections()).isGreaterThan(cutCount);
      assertThat(server.countThrottledRequests()).isPositive();
    } finally {
      server.injectFaults(false);
    }
  }

  /**
   * Cuts the first reply that has {@code target} in and after each line, and runs {@code check}.
   */
  private static void cutRepliesInTurn(String target, Executable check) throws Throwable {
    for (int cutIndex = 0; ; cutIndex++) {
      AtomicBoolean isPending = new AtomicBoolean(true);
      AtomicBoolean wasCut = new AtomicBoolean();
      int lineIndex = cutIndex / 2;
      int removedBytes = cutIndex % 2 * 3;
      server.interceptRequests(
          request -> {
            byte[] reply = request.forwardToServer();
            if (!request.matchesTarget(target) || !isPending.getAndSet(false)) {
              return reply;
            }
            int[] lineEnds =
                IntStream.rangeClosed(3, reply.length)
                    .filter(end -> reply[end - 1] == '\n' || end == reply.length)
                    .toArray();
            wasCut.set(lineIndex < lineEnds.length);
            return wasCut.get() ? Arrays.copyOf(reply, lineEnds[lineIndex] - removedBytes) : reply;
          });
      check.execute();
      if (!wasCut.get()) {
        assertThat(cutIndex).as("the number of cuts").isGreaterThan(10);
        return;
      }
    }
  }

  @Test
  void repeatsARequestWhoseReplyIsCut() throws Throwable {
    FileStore.FileInfo file = writeText(store, "a/b", "0123456789abcdef");
    cutRepliesInTurn("list-type", () -> assertThat(store.listFiles("a")).containsExactly(file));
    cutRepliesInTurn("^HEAD", () -> assertThat(store.findFile("a/b")).contains(file));
    cutRepliesInTurn(
        "^GET",
        () -> assertThat(store.readRange(file, 2, 12)).asString().isEqualTo("23456789abcd"));
    cutRepliesInTurn(
        "^PUT",
        () -> assertThat(store.claimFile(UUID.randomUUID().toString(), new byte[1])).isTrue());
  }

  @Test
  void neverReturnsAnotherRange() throws IOException {
    FileStore.FileInfo file = writeText(store, "a", "012345");
    AtomicInteger faultCount = new AtomicInteger(1);
    server.interceptRequests(
        request ->
            faultCount.getAndDecrement() > 0
                ? S3Fault.IGNORED_RANGE.answerRequest(request, new Random(1))
                : request.forwardToServer());
    assertThat(store.readRange(file, 2, 3)).asString().isEqualTo("234");
    faultCount.set(Integer.MAX_VALUE);
    assertThatThrownBy(() -> store.readRange(file, 2, 3))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("ignores the header 'Range");
    faultCount.set(0);
    assertThatThrownBy(() -> store.readRange(new FileStore.FileInfo("a", 4, file.version()), 0, 4))
        .hasMessageContaining("as 4 and as 6 bytes");
  }

  @ParameterizedTest
  @CsvSource({
    "404, NoSuchUpload, true",
    "409, ConditionalRequestConflict, true",
    "404, NoSuchBucket, false",
    "501, NotImplemented, false"
  })
  void classifiesAFailureByItsCode(int status, String code, boolean isTransient)
      throws IOException {
    server.interceptRequests(request -> request.createError(status, code));
    assertThatThrownBy(() -> writeText(store, "a", "rows"))
        .isExactlyInstanceOf(isTransient ? DeltaspanException.class : IOException.class);
  }

  @Test
  void namesTheCauseOfARefusalWithoutTheCredentials() {
    System.setProperty("aws.secretAccessKey", "wrong-secret");
    try {
      assertThatThrownBy(() -> store.listFiles("a"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("signature")
          .hasMessageNotContainingAny("wrong-secret", S3Server.ACCESS_KEY);
    } finally {
      System.setProperty("aws.secretAccessKey", S3Server.SECRET_KEY);
    }
    assertThatThrownBy(() -> S3FileStore.open("s3://absent").listFiles("a"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("bucket does not exist");
  }
}
