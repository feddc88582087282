package io.deltaspan.filestore;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/** Finds the attempts of a request without a body that may take effect after it has returned. */
final class S3AttemptTracker implements ExecutionInterceptor {
  private static final ExecutionAttribute<AtomicInteger> UNANSWERED_COUNT =
      new ExecutionAttribute<>("deltaspan.unansweredCount");

  private static final int REQUEST_TIMEOUT = 408;
  private static final int SERVICE_UNAVAILABLE = 503;

  /**
   * Runs {@code request}, which must apply the configuration that it gets. Then runs {@code
   * onUnansweredAttempt} unless each attempt has succeeded or has been refused.
   */
  static void sendRequest(
      ParallelCalls.Action<Consumer<AwsRequestOverrideConfiguration.Builder>> request,
      Runnable onUnansweredAttempt)
      throws IOException {
    AtomicInteger unansweredCount = new AtomicInteger();
    try {
      request.accept(settings -> settings.putExecutionAttribute(UNANSWERED_COUNT, unansweredCount));
      unansweredCount.decrementAndGet();
    } finally {
      if (unansweredCount.get() > 0) {
        onUnansweredAttempt.run();
      }
    }
  }

  private static Optional<AtomicInteger> findCount(ExecutionAttributes attributes) {
    return attributes.getOptionalAttribute(UNANSWERED_COUNT);
  }

  /** After a closed connection, the JDK silently repeats a request unless it streams a body. */
  @Override
  public Optional<RequestBody> modifyHttpContent(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    return findCount(attributes).map(_ -> RequestBody.empty()).or(context::requestBody);
  }

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    return findCount(attributes).isEmpty()
        ? context.httpRequest()
        : context.httpRequest().toBuilder().putHeader("Content-Length", "0").build();
  }

  @Override
  public void beforeTransmission(
      Context.BeforeTransmission context, ExecutionAttributes attributes) {
    findCount(attributes).ifPresent(AtomicInteger::incrementAndGet);
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    if (isRefusal(context.httpResponse())) {
      findCount(attributes).ifPresent(AtomicInteger::decrementAndGet);
    }
  }

  /** A gateway, whose reply has no request id, may answer 503 after it has forwarded a request. */
  private static boolean isRefusal(SdkHttpResponse reply) {
    int status = reply.statusCode();
    return status == SERVICE_UNAVAILABLE
        ? reply.firstMatchingHeader("x-amz-request-id").isPresent()
        : status >= 300 && status < 500 && status != REQUEST_TIMEOUT;
  }
}
