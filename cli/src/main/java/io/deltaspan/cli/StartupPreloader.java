package io.deltaspan.cli;

import io.deltaspan.api.Job;
import io.deltaspan.client.ClientConfig;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Initializes the JSON mapper and TLS on other threads while the command line is parsed. See
 * journal/client.md.
 */
final class StartupPreloader {
  private StartupPreloader() {}

  static void startPreloading(List<String> arguments) {
    Thread.ofPlatform().daemon().start(StartupPreloader::preloadJson);
    int optionIndex = arguments.indexOf("--config");
    String option =
        optionIndex >= 0 && optionIndex + 1 < arguments.size()
            ? arguments.get(optionIndex + 1)
            : null;
    Thread.ofPlatform().daemon().start(() -> preloadTls(option));
  }

  private static void preloadJson() {
    Json.MAPPER.readerFor(ClientConfig.class);
    Json.MAPPER.readerFor(Job.class);
    Json.MAPPER.writerFor(Job.class);
  }

  private static void preloadTls(@Nullable String configOption) {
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
      }
    } catch (IOException | GeneralSecurityException | RuntimeException _) {
      // The command repeats these steps and reports their failure.
    }
  }
}
