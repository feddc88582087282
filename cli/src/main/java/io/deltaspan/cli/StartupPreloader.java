package io.deltaspan.cli;

import io.deltaspan.api.Distance;
import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.Job;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Initializes the JSON mapper and TLS on other threads while the command line is parsed, and
 * connects the commands of jobs and reads to a node. See journal/client.md.
 */
final class StartupPreloader {
  private record PreparedClient(ClientConfig config, DeltaspanClient client) {}

  /** By command that always calls a cluster, the types that it reads and writes beside jobs. */
  private static final Map<String, List<Class<?>>> TYPES_BY_COMMAND =
      Map.of(
          "snapshot", List.of(Snapshot[].class, UploadedChunk.class, LoadRequest.class),
          "sssp", List.of(SsspRequest.class),
          "export", List.of(ExportPlan.class, ExportPiece.class),
          "distance", List.of(Distance.class),
          "path", List.of(ShortestPath.class),
          "mst", List.of(MstRequest.class),
          "job", List.of());

  private static final AtomicReference<@Nullable PreparedClient> PREPARED = new AtomicReference<>();

  private StartupPreloader() {}

  /** Returns the connected client once, if it has {@code config}. */
  static Optional<DeltaspanClient> takeClient(ClientConfig config) {
    return Optional.ofNullable(PREPARED.getAndSet(null))
        .filter(prepared -> prepared.config().equals(config))
        .map(PreparedClient::client);
  }

  static void startPreloading(List<String> arguments) {
    List<Class<?>> types = TYPES_BY_COMMAND.getOrDefault(arguments.getFirst(), List.of());
    Thread.ofPlatform().daemon().start(() -> preloadJson(types));
    // The configuration of the other form is not looked up here.
    boolean connects =
        TYPES_BY_COMMAND.containsKey(arguments.getFirst())
            && arguments.stream().noneMatch(word -> word.matches("-h|--help|--config=.*"));
    int optionIndex = arguments.indexOf("--config");
    String option =
        optionIndex >= 0 && optionIndex + 1 < arguments.size()
            ? arguments.get(optionIndex + 1)
            : null;
    Thread.ofPlatform().daemon().start(() -> preloadTls(option, connects));
  }

  private static void preloadJson(List<Class<?>> types) {
    Json.MAPPER.readerFor(ClientConfig.class);
    Json.MAPPER.readerFor(Job.class);
    for (Class<?> type : types) {
      Json.MAPPER.readerFor(type);
      Json.MAPPER.writerFor(type);
    }
    Json.MAPPER.writerFor(Job.class);
  }

  private static void preloadTls(@Nullable String configOption, boolean connects) {
    try {
      Path file = Main.findConfigFile(configOption == null ? null : Path.of(configOption));
      // Parsing would wait for the other thread. A pipe must be left to the command.
      if (Files.isRegularFile(file) && Files.readString(file).contains("CERTIFICATE")) {
        SSLContext.getDefault();
        for (String algorithm : List.of("X25519", "EC")) {
          KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
          generator.initialize(algorithm.equals("EC") ? 256 : 255);
          generator.generateKeyPair();
        }
        if (connects) {
          ClientConfig config = ClientConfig.read(file);
          DeltaspanClient client = new DeltaspanClient(config);
          PREPARED.set(new PreparedClient(config, client));
          client.prepareConnection();
        }
      }
    } catch (IOException | GeneralSecurityException | RuntimeException _) {
      // The command repeats these steps and reports their failure.
    }
  }
}
