package io.deltaspan.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.deltaspan.testing.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
