package io.deltaspan.client;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code client.json}.
 *
 * @param addresses {@code HOST:PORT} of the HTTP API of some nodes
 * @param certificate the cluster's certificate in PEM form. If present, connections use TLS and
 *     trust only this certificate
 */
public record ClientConfig(List<String> addresses, String token, @Nullable String certificate) {
  public static final String FILE_NAME = "client.json";

  /** Reads {@code file}; a missing or incomplete file fails with {@code INVALID_INPUT}. */
  public static ClientConfig read(Path file) {
    ClientConfig config;
    try {
      config = Json.MAPPER.readValue(Files.readAllBytes(file), ClientConfig.class);
    } catch (JsonProcessingException failure) {
      // The parser's message may quote the token.
      JsonLocation location = Objects.requireNonNullElse(failure.getLocation(), JsonLocation.NA);
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "cannot read the client configuration %s: it must be a JSON object with \"addresses\" and \"token\", but is malformed at line %d, column %d"
              .formatted(file, location.getLineNr(), location.getColumnNr()));
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read the client configuration " + file, failure);
    }
    if (config == null
        || config.addresses == null
        || config.addresses.isEmpty()
        || config.token == null) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, file + " must contain \"addresses\" and \"token\"");
    }
    return config;
  }

  /** Replaces {@code file} atomically; only its owner may read it. */
  public void write(Path file) {
    LocalFiles.writePrivateJson(file, this);
  }

  @Override
  public String toString() {
    return "ClientConfig" + addresses;
  }
}
