package io.deltaspan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.common.Json;
import io.deltaspan.testing.ExpectedFailure;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old nodes that are paused or cut off are not taken for stopped ones. */
class UpgradeGuardTest {
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);

  private final List<Closeable> sockets = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeSockets() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesWhileAnySeedIsPaused(boolean tls) throws IOException {
    List<String> seeds = new ArrayList<>();
    for (int index = 0; index < 9; index++) {
      seeds.add(createStoppedNode());
    }
    writeReleasedIdentity(seeds.subList(0, 5));
    assertThatCode(() -> checkUpgrade(seeds, tls)).doesNotThrowAnyException();
    seeds.add("127.0.0.1:" + createListener(16).getLocalPort());
    assertThatThrownBy(() -> checkUpgrade(seeds, tls))
        .hasMessageContaining("may be paused at " + seeds.getLast());
  }

  @Test
  void pausedSeedDoesNotStopANewMachine() throws IOException {
    List<String> seeds = List.of("127.0.0.1:" + createListener(16).getLocalPort());
    assertThatCode(() -> checkUpgrade(seeds, false)).doesNotThrowAnyException();
  }

  @Test
  void refusesWhileMostVotersAreCutOff() throws IOException {
    List<String> voters = List.of(createStoppedNode(), createCutOffNode(), createCutOffNode());
    writeReleasedIdentity(voters);
    assertThatThrownBy(() -> checkUpgrade(voters, false)).hasMessageContaining("cannot be reached");
    assertThatCode(() -> checkUpgrade(voters.subList(0, 1), false)).doesNotThrowAnyException();

    writeReleasedIdentity(List.of(voters.get(0), voters.get(1), createStoppedNode()));
    assertThatCode(() -> checkUpgrade(voters, false)).doesNotThrowAnyException();
  }

  /** The old node still listens, but a firewall rejects connections to its known address. */
  @Test
  @ExpectedFailure("the refusal of the upgrade")
  void refusesWhileAnOldNodeRunsBehindARejectingFirewall() throws IOException {
    var _ = createListener(16);
    List<String> voters = List.of(createStoppedNode());
    writeReleasedIdentity(voters);
    assertThat(catchThrowable(() -> checkUpgrade(voters, false)))
        .as("the refusal of the upgrade")
        .isNotNull();
  }

  private void checkUpgrade(List<String> seeds, boolean tls) {
    Path credentials = directory.resolve("credentials.json");
    ClusterCredentials.generate().write(credentials);
    UpgradeGuard.checkUpgrade(
        new NodeConfig(
            directory,
            "node:1",
            "node:1",
            "a",
            null,
            seeds,
            credentials,
            1,
            1,
            1 << 20,
            2,
            1,
            tls,
            List.of(),
            null),
        PROBE_TIMEOUT);
  }

  private void writeReleasedIdentity(List<String> voters) throws IOException {
    byte[] json = Json.encode(Map.of("version", 1, "disk_id", "disk", "voter_addresses", voters));
    CRC32C checksum = new CRC32C();
    checksum.update(json);
    Files.writeString(
        directory.resolve("node.json"),
        "%s\n%x\n".formatted(new String(json, StandardCharsets.UTF_8), checksum.getValue()));
  }

  /** A bound socket that does not listen refuses connections, and keeps its port from others. */
  private String createStoppedNode() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return "127.0.0.1:" + socket.getLocalPort();
  }

  /** A listener whose backlog is full drops connection requests, as a cut link does. */
  private String createCutOffNode() throws IOException {
    ServerSocket listener = createListener(1);
    try {
      while (true) {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.connect(listener.getLocalSocketAddress(), (int) PROBE_TIMEOUT.toMillis());
      }
    } catch (SocketTimeoutException _) {
      return "127.0.0.1:" + listener.getLocalPort();
    }
  }

  private ServerSocket createListener(int backlog) throws IOException {
    ServerSocket listener = new ServerSocket(0, backlog, InetAddress.getLoopbackAddress());
    sockets.add(listener);
    return listener;
  }
}
