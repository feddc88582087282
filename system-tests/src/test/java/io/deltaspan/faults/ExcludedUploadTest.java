package io.deltaspan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.common.Json;
import io.deltaspan.transport.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A client repeats an upload that its node denies working on, and then moves to another node. */
class ExcludedUploadTest {
  @Test
  void deniesWorkingOnAnUploadOnceTheNodeIsExcluded() throws IOException {
    Path directory = Path.of("target", "fault-test", "excluded-upload").toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    try (FaultyCluster cluster = new FaultyCluster(directory, 1);
        Socket socket = new Socket()) {
      cluster.listNodes().forEach(cluster::startNode);
      FaultyCluster.awaitValue("full redundancy", cluster::findVotersAtFullRedundancy);
      LocalNode node = cluster.selectNodes(each -> !each.leader()).getFirst();
      socket.connect(HostAndPort.parse(node.getHttpAddress()).resolveAddress());
      startSlowUpload(socket.getOutputStream(), cluster.getClientConfig().token());
      awaitActivity(node, true);

      cluster.delayDisks(List.of(node), Long.MAX_VALUE, () -> awaitActivity(node, false));
      assertThat(socket.getInputStream().available()).as("bytes of a response").isZero();
    }
  }

  private static void startSlowUpload(OutputStream output, String token) throws IOException {
    String head =
        "POST /v1/uploads HTTP/1.1\r\nAuthorization: Bearer %s\r\nDeltaspan-Request-Id: upload\r\nContent-Length: 1000000\r\n\r\n"
            .formatted(token);
    output.write(head.getBytes(StandardCharsets.US_ASCII));
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                while (true) {
                  output.write('1');
                  Thread.sleep(50);
                }
              } catch (IOException | InterruptedException _) {
                // The test has ended.
              }
            });
  }

  private static void awaitActivity(LocalNode node, boolean expected) {
    FaultyCluster.awaitValue(
        "request_active " + expected,
        () ->
            Optional.of(fetchHealth(node).get("request_active").asBoolean())
                .filter(isActive -> isActive == expected));
  }

  private static JsonNode fetchHealth(LocalNode node) {
    URI uri = URI.create("http://" + node.getHttpAddress() + "/v1/health?request_id=upload");
    try (InputStream input = uri.toURL().openStream()) {
      return Json.MAPPER.readTree(input);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
