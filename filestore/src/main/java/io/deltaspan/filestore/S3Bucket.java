package io.deltaspan.filestore;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** One bucket, whose client is created at its first use. It gives the SDK's failures a meaning. */
final class S3Bucket {
  private static final int PRECONDITION_FAILED = 412;
  private static final int NOT_FOUND = 404;

  /** The SDK makes three, after which a whole multipart upload would be repeated. */
  private static final int DEFAULT_ATTEMPT_COUNT = 8;

  private final String name;

  private @Nullable S3Client client;

  S3Bucket(String name) {
    this.name = name;
  }

  String getName() {
    return name;
  }

  String getUrl(String objectKey) {
    return S3FileStore.SCHEME + name + (objectKey.isEmpty() ? "" : "/" + objectKey);
  }

  private synchronized S3Client getClient() {
    if (client == null) {
      // Other servers than Amazon's rarely have a host name for each bucket.
      boolean hasEndpoint =
          System.getenv("AWS_ENDPOINT_URL") != null || System.getenv("AWS_ENDPOINT_URL_S3") != null;
      S3ClientBuilder builder =
          S3Client.builder()
              .httpClientBuilder(UrlConnectionHttpClient.builder())
              .forcePathStyle(hasEndpoint);
      if (System.getenv("AWS_MAX_ATTEMPTS") == null) {
        builder.overrideConfiguration(
            settings ->
                settings.retryStrategy(retries -> retries.maxAttempts(DEFAULT_ATTEMPT_COUNT)));
      }
      client = builder.build();
    }
    return client;
  }

  /**
   * Runs {@code call}. A failure that outlasts the SDK's retries, but may pass, is {@code
   * UNAVAILABLE}.
   */
  <T> T sendRequest(String objectKey, Function<S3Client, T> call) throws IOException {
    try {
      return call.apply(getClient());
    } catch (S3Exception failure) {
      if (failure.statusCode() >= 500 || failure.isThrottlingException()) {
        throw createUnavailable(objectKey, failure);
      }
      throw switch (failure.statusCode()) {
        case NOT_FOUND -> new NoSuchFileException(getUrl(objectKey), null, failure.getMessage());
        case PRECONDITION_FAILED ->
            new IOException(getUrl(objectKey) + " changed while it was read");
        default -> new IOException(getUrl(objectKey) + ": " + failure.getMessage());
      };
    } catch (SdkException | UncheckedIOException failure) {
      if (Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
          .anyMatch(cause -> cause instanceof IOException || cause instanceof RetryableException)) {
        throw createUnavailable(objectKey, failure);
      }
      throw new IOException(getUrl(objectKey) + ": " + failure.getMessage());
    }
  }

  DeltaspanException createUnavailable(String objectKey, Exception cause) {
    return new DeltaspanException(
        ErrorCode.UNAVAILABLE, "cannot reach " + getUrl(objectKey) + ": " + cause.getMessage());
  }
}
