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
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The training run of the JVM's ahead-of-time cache, which {@code bin/deltaspan} creates after a
 * build. It runs the client commands against a stub on loopback, only to load their classes.
 */
final class StartupTraining {
  /** One document that decodes as the response to every request of {@link #COMMANDS}. */
  private static final byte[] RESPONSE =
      """
      {"job_id": "1", "kind": "sssp", "state": "complete", "snapshot": "s", "notes": [],
       "metrics": {}, "summary": {"valid": true, "sources": [{"source": "1"}]}, "distance": "1",
       "nodes": [{"state": "down", "zone": "z"}], "snapshot_id": 1, "id_type": "integer",
       "export": {}, "cells": [{"piece_count": 1, "http_addresses": []}], "piece_size_bytes": 1,
       "points": [{"vertex": "1", "snap_distance": 1.5}]}"""
          .getBytes(StandardCharsets.UTF_8);

  /** A word with an extension names a file in the temporary directory. */
  private static final List<String> COMMANDS =
      List.of(
          "sssp s --sources-file ids.txt",
          "mst s --json",
          "verify 1",
          "distance 1 1 1",
          "export 1 --targets-file ids.txt --output output.csv",
          "export 1 --pairs-file pairs.csv --routes --output -",
          "snap s points.csv --output output.csv",
          "job show 1 --json",
          "snapshot list",
          "cluster status",
          "load pairs.csv --name new --directed --json");

  private static final Map<String, String> FILE_CONTENTS =
      Map.of(
          "ids.txt", "1\n2\n",
          "pairs.csv", "source,target,weight\n1,2,3\n",
          "points.csv", "name,longitude,latitude\na,1.5,2.5\n",
          "output.csv", "",
          "client.json", "");

  /** The user's command waits for this run, whose commands would retry for many minutes. */
  private static final int TIMEOUT_SECONDS = 15;

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(() -> System.exit(0));
    Path directory = Files.createTempDirectory("deltaspan-training-");
    directory.toFile().deleteOnExit();
    FILE_CONTENTS.keySet().forEach(name -> directory.resolve(name).toFile().deleteOnExit());
    var _ = runCommands(directory, null);
    var _ = runCommands(directory, ClusterCredentials.generate());
  }

  /** Returns the commands that have failed, and have thus loaded only some of their classes. */
  static List<String> runCommands(Path directory, @Nullable ClusterCredentials credentials)
      throws IOException {
    for (Map.Entry<String, String> file : FILE_CONTENTS.entrySet()) {
      Files.writeString(directory.resolve(file.getKey()), file.getValue());
    }
    HttpServer server = createServer(credentials);
    server.createContext("/", StartupTraining::sendResponse);
    server.start();
    try {
      new ClientConfig(
              List.of("127.0.0.1:" + server.getAddress().getPort()),
              "token",
              credentials == null ? null : credentials.certificatePem())
          .write(directory.resolve("client.json"));
      return COMMANDS.stream().filter(command -> runCommand(directory, command) != 0).toList();
    } finally {
      server.stop(0);
    }
  }

  private static HttpServer createServer(@Nullable ClusterCredentials credentials)
      throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    if (credentials == null) {
      return HttpServer.create(address, 0);
    }
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(credentials.createServerSslContext()));
    return server;
  }

  private static int runCommand(Path directory, String command) {
    String[] words =
        Stream.of((command + " --config client.json").split(" "))
            .map(word -> word.contains(".") ? directory.resolve(word).toString() : word)
            .toArray(String[]::new);
    return Main.runCommand(OutputStream.nullOutputStream(), System.err, words);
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
