package io.deltaspan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CredentialsScrubberTest {
  private final ClusterCredentials credentials = ClusterCredentials.generate();
  private Path file;
  private CredentialsScrubber scrubber;

  @BeforeEach
  void writeCredentials(@TempDir Path directory) {
    file = directory.resolve("credentials.json");
    credentials.write(file);
    scrubber = new CredentialsScrubber(file, credentials);
  }

  @Test
  void repairsAFlippedBitAnywhereAndAMissingFile() throws IOException {
    byte[] original = Files.readAllBytes(file);
    for (int offset = 0; offset < original.length; offset += 7) {
      byte[] damaged = original.clone();
      damaged[offset] ^= 1;
      FileTime modifiedTime = Files.getLastModifiedTime(file);
      Files.write(file, damaged);
      // Only the time of the last modification tells damage to these values from an edit.
      if (!new String(damaged, UTF_8).contains(credentials.clientToken())
          || !new String(damaged, UTF_8).contains(credentials.clusterSecret())) {
        Files.setLastModifiedTime(file, modifiedTime);
      }
      assertThat(scrubAndRead()).as("offset %d", offset).isEqualTo(credentials);
    }
    Files.delete(file);
    assertThat(scrubAndRead()).isEqualTo(credentials);
  }

  @Test
  void keepsANewRootTokenAndNewCredentials() throws IOException {
    ClusterCredentials other = ClusterCredentials.generate();
    ClusterCredentials withNewToken =
        new ClusterCredentials(
            credentials.clusterId(),
            credentials.clusterSecret(),
            other.clientToken(),
            credentials.certificatePem(),
            credentials.privateKeyPem());
    for (ClusterCredentials replacement : List.of(withNewToken, other)) {
      replacement.write(file);
      assertThat(scrubAndRead()).isEqualTo(replacement);
      Files.delete(file);
      assertThat(scrubAndRead()).isEqualTo(replacement);
    }
  }

  @Test
  void keepsAndUsesAnEditThatResemblesTheOldValue() throws IOException {
    String token = credentials.clientToken();
    for (String edited : List.of(token + "2", token.substring(0, 32) + "0".repeat(32))) {
      FileTime modifiedTime = Files.getLastModifiedTime(file);
      Files.writeString(file, Files.readString(file).replace(scrubber.getRootToken(), edited));
      Files.setLastModifiedTime(file, FileTime.from(modifiedTime.toInstant().plusSeconds(1)));
      assertThat(scrubAndRead().clientToken()).isEqualTo(edited);
      assertThat(scrubber.getRootToken()).isEqualTo(edited);
    }
  }

  @Test
  void keepsAReplacementThatItCannotRead() throws IOException {
    replaceWithUnreadableFile();
    scrubber.scrubFile();
    scrubber.scrubFile();
    assertThat(Files.isRegularFile(file)).as("whether the file was written again").isFalse();
  }

  @Test
  void repairsAnUnreadableFileThatHasNotChanged() throws IOException {
    replaceWithUnreadableFile();
    scrubber = new CredentialsScrubber(file, credentials);
    assertThat(scrubAndRead()).isEqualTo(credentials);
  }

  /** Even root cannot open the file of a socket. */
  private void replaceWithUnreadableFile() throws IOException {
    Path socket = file.resolveSibling("s");
    try (ServerSocketChannel channel = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      channel.bind(UnixDomainSocketAddress.of(socket));
    }
    Files.move(socket, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private ClusterCredentials scrubAndRead() {
    scrubber.scrubFile();
    scrubber.scrubFile();
    return ClusterCredentials.read(file);
  }
}
