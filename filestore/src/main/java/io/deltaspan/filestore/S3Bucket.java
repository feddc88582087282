package io.deltaspan.filestore;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** One bucket, whose client is created at its first use. It gives the SDK's failures a meaning. */
final class S3Bucket {
  /** The object is not the version that a request requires, or exists although it must not. */
  static final class PreconditionException extends IOException {
    PreconditionException(String url) {
      super(url + " changed while it was read");
    }
  }

  private static final int REQUEST_TIMEOUT = 408;
  private static final int PRECONDITION_FAILED = 412;
  private static final int NOT_IMPLEMENTED = 501;

  /** The errors with a status below 500 that a new attempt at the whole file can avoid. */
  private static final Set<String> TRANSIENT_ERROR_CODES =
      Set.of(
          "BadDigest",
          "ConditionalRequestConflict",
          "ExpiredToken",
          "IncompleteBody",
          "NoSuchUpload",
          "OperationAborted",
          "RequestTimeout");

  /** A socket has a timeout only for reads, so an upload to a silent server would never end. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);

  /** The SDK makes three, after which a whole multipart upload would be repeated. */
  private static final int DEFAULT_ATTEMPT_COUNT = 8;

  private final String name;

  private @Nullable S3Client client;

  /** Once a request has been signed and sent, no failure of the client is one of its settings. */
  private volatile boolean hasSentRequest;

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
      builder.overrideConfiguration(this::configureRequests);
      client = builder.build();
    }
    return client;
  }

  private void configureRequests(ClientOverrideConfiguration.Builder settings) {
    settings
        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
        .addExecutionInterceptor(new S3ReplyValidator())
        .addExecutionInterceptor(new S3AttemptTracker())
        .addExecutionInterceptor(
            new ExecutionInterceptor() {
              @Override
              public void beforeTransmission(
                  Context.BeforeTransmission context, ExecutionAttributes attributes) {
                hasSentRequest = true;
              }
            });
    settings.retryStrategy(
        retries -> {
          // The SDK does not repeat a request whose reply it cannot parse, such as a cut date.
          retries.retryOnException(
              failure -> hasSentRequest && failure.getClass() == SdkClientException.class);
          if (System.getenv("AWS_MAX_ATTEMPTS") == null) {
            retries.maxAttempts(DEFAULT_ATTEMPT_COUNT);
          }
        });
  }

  /**
   * Runs {@code call}. A failure that outlasts the SDK's retries, but may pass, is {@code
   * UNAVAILABLE}. Only a missing object is a {@link NoSuchFileException}.
   */
  <T> T sendRequest(String objectKey, Function<S3Client, T> call) throws IOException {
    try {
      return call.apply(getClient());
    } catch (S3Exception failure) {
      if (isTransient(failure)) {
        throw createUnavailable(objectKey, failure);
      }
      if (failure instanceof NoSuchKeyException) {
        throw new NoSuchFileException(getUrl(objectKey), null, failure.getMessage());
      }
      throw failure.statusCode() == PRECONDITION_FAILED
          ? new PreconditionException(getUrl(objectKey))
          : new IOException(getUrl(objectKey) + ": " + failure.getMessage());
    } catch (SdkException | UncheckedIOException failure) {
      if (hasSentRequest
          && !(failure.getCause() instanceof S3ReplyValidator.IgnoredRangeException)) {
        throw createUnavailable(objectKey, failure);
      }
      throw new IOException(getUrl(objectKey) + ": " + failure.getMessage());
    }
  }

  private static boolean isTransient(S3Exception failure) {
    AwsErrorDetails details = failure.awsErrorDetails();
    String code = details == null ? null : details.errorCode();
    int status = failure.statusCode();
    return (status >= 500 && status != NOT_IMPLEMENTED)
        || status == REQUEST_TIMEOUT
        || failure.isThrottlingException()
        || (code != null && TRANSIENT_ERROR_CODES.contains(code));
  }

  DeltaspanException createUnavailable(String objectKey, Exception cause) {
    return new DeltaspanException(
        ErrorCode.UNAVAILABLE, "cannot reach " + getUrl(objectKey) + ": " + cause.getMessage());
  }
}
