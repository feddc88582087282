package io.deltaspan.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCredentialsTest {
  @TempDir Path directory;

  @Test
  void roundTripsThroughAPrivateFile() throws Exception {
    Path file = directory.resolve("credentials.json");
    ClusterCredentials written = ClusterCredentials.generate();
    written.write(file);
    ClusterCredentials credentials = ClusterCredentials.read(file);
    assertThat(credentials).isEqualTo(written);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(credentials.toString()).doesNotContain(credentials.clusterSecret());
    assertThat(credentials.createServerSslContext().getProtocol()).isEqualTo("TLS");
    assertThat(credentials.parseCertificate().getSubjectAlternativeNames())
        .contains(List.of(2, "deltaspan"), List.of(2, "localhost"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "secret", "{\"format_version\":1}", "{\"format_version\":2}"})
  void namesAnInvalidFile(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("credentials.json"), content);
    assertThatThrownBy(() -> ClusterCredentials.read(file))
        .hasMessageContaining(file.toString())
        .hasMessageNotContaining("secret");
  }

  @Test
  void readErrorIsUnavailableAndMissingFileIsInvalid() throws IOException {
    Path file = directory.resolve("credentials.json");
    for (Path invalid : List.of(file, directory)) {
      assertThatThrownBy(() -> ClusterCredentials.read(invalid))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
    }
    Files.createSymbolicLink(file, file); // Java reports ELOOP like EIO.
    assertThatThrownBy(() -> ClusterCredentials.read(file))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining(file.toString());
  }
}
