package io.deltaspan.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.deltaspan.api.ApiRevision;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The training run of the JVM's ahead-of-time cache, which {@code bin/deltaspan} creates after a
 * build. It runs the client commands against a stub on loopback, only to load their classes.
 */
final class StartupTraining {
  /** One document that decodes as a job, a snapshot, a distance, a status and an export plan. */
  private static final byte[] RESPONSE =
      """
      {"job_id": "1", "kind": "sssp", "state": "complete", "snapshot": "s", "notes": [],
       "metrics": {}, "summary": {"valid": true, "sources": [{"source": "1"}]}, "distance": "1",
       "nodes": [{"state": "down"}], "pieces": [{"http_addresses": []}]}"""
          .getBytes(StandardCharsets.UTF_8);

  /** The user's command waits for this run, whose commands would retry for many minutes. */
  private static final int TIMEOUT_SECONDS = 15;

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(() -> System.exit(0));
    InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    runCommands(HttpServer.create(address, 0), null);
    ClusterCredentials credentials = ClusterCredentials.generate();
    HttpsServer secureServer = HttpsServer.create(address, 0);
    secureServer.setHttpsConfigurator(new HttpsConfigurator(credentials.createServerSslContext()));
    runCommands(secureServer, credentials.certificatePem());
  }

  private static void runCommands(HttpServer server, @Nullable String certificate)
      throws IOException {
    server.createContext("/", StartupTraining::sendResponse);
    server.start();
    Path file = Files.createTempFile("deltaspan-training-", ".json");
    file.toFile().deleteOnExit();
    try {
      new ClientConfig(List.of("127.0.0.1:" + server.getAddress().getPort()), "token", certificate)
          .write(file);
      for (String command :
          List.of(
              "sssp s --source 1",
              "mst s --json",
              "verify 1",
              "distance 1 1 1",
              "export 1 --output -",
              "job show 1 --json",
              "snapshot list",
              "cluster status",
              "load FILE --name new --directed --json")) {
        String[] words =
            Stream.of((command + " --config FILE").split(" "))
                .map(word -> word.equals("FILE") ? file.toString() : word)
                .toArray(String[]::new);
        Main.runCommand(OutputStream.nullOutputStream(), System.err, words);
      }
    } finally {
      server.stop(0);
    }
  }

  private static void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      boolean isList = exchange.getRequestURI().getPath().equals("/v1/snapshots");
      byte[] content = isList ? new byte[] {'[', ']'} : RESPONSE;
      exchange.getResponseHeaders().set(ApiRevision.HEADER, String.valueOf(ApiRevision.CURRENT));
      exchange.sendResponseHeaders(200, content.length);
      exchange.getResponseBody().write(content);
    }
  }
}
