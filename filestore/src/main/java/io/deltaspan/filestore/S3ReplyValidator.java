package io.deltaspan.filestore;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Makes the SDK repeat a request whose reply is incomplete, or has another byte range. The JDK's
 * client takes the end of a connection for the end of the headers, and the SDK turns an empty body
 * into a response whose fields are null.
 */
final class S3ReplyValidator implements ExecutionInterceptor {
  /** The cause of the failure of a request for a range that was answered with the whole object. */
  static final class IgnoredRangeException extends IOException {
    IgnoredRangeException(String range) {
      super("the server ignores the header 'Range: " + range + "'");
    }
  }

  private static final int OK = 200;
  private static final int NO_CONTENT = 204;
  private static final int PARTIAL_CONTENT = 206;

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    SdkHttpResponse reply = context.httpResponse();
    try {
      if (reply.statusCode() < OK) {
        throw new IOException("the status line is incomplete");
      }
      if (context.request() instanceof GetObjectRequest request && reply.isSuccessful()) {
        validateRange(request.range(), reply);
      } else if (context.httpRequest().method() != SdkHttpMethod.HEAD
          && reply.statusCode() != NO_CONTENT) {
        return Optional.of(new ByteArrayInputStream(readBody(context)));
      }
      return context.responseBody();
    } catch (IOException failure) {
      if (context.responseBody().orElse(null) instanceof Abortable body) {
        body.abort();
      }
      throw RetryableException.create("invalid reply: " + failure.getMessage(), failure);
    }
  }

  /** {@code range} is {@code bytes=FIRST-LAST}. The reader counts the bytes of the body. */
  private static void validateRange(String range, SdkHttpResponse reply) throws IOException {
    if (reply.statusCode() == PARTIAL_CONTENT) {
      String contentRange = reply.firstMatchingHeader("Content-Range").orElse("");
      if (!contentRange.matches(range.replace('=', ' ') + "/(\\d+|\\*)")) {
        throw new IOException("Content-Range is '%s' for '%s'".formatted(contentRange, range));
      }
    } else if (!range.startsWith("bytes=0-")) {
      throw new IgnoredRangeException(range);
    }
  }

  private static byte[] readBody(Context.ModifyHttpResponse context) throws IOException {
    byte[] content;
    try (InputStream body = context.responseBody().orElseGet(InputStream::nullInputStream)) {
      content = body.readAllBytes();
    }
    SdkHttpResponse reply = context.httpResponse();
    String length = reply.firstMatchingHeader("Content-Length").orElse(null);
    if (length != null && !length.equals(String.valueOf(content.length))) {
      throw new IOException(
          "the body has %d bytes, and Content-Length is '%s'".formatted(content.length, length));
    }
    if (length == null
        && content.length == 0
        && !reply.firstMatchingHeader("Transfer-Encoding").equals(Optional.of("chunked"))) {
      throw new IOException("the headers are incomplete");
    }
    return content;
  }

  @Override
  public void afterUnmarshalling(
      Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
    boolean isComplete =
        switch (context.response()) {
          case ListObjectsV2Response page -> isCompletePage(page);
          case HeadObjectResponse object ->
              object.contentLength() != null && isCompleteTag(object.eTag());
          case CopyObjectResponse copy ->
              copy.copyObjectResult() != null && isCompleteTag(copy.copyObjectResult().eTag());
          case CreateMultipartUploadResponse upload -> upload.uploadId() != null;
          case UploadPartResponse part -> isCompleteTag(part.eTag());
          case CompleteMultipartUploadResponse object -> isCompleteTag(object.eTag());
          default -> true;
        };
    if (!isComplete) {
      throw RetryableException.create(
          "invalid reply: %s lacks a required field"
              .formatted(context.response().getClass().getSimpleName()));
    }
  }

  private static boolean isCompletePage(ListObjectsV2Response page) {
    String token = page.nextContinuationToken();
    return page.isTruncated() != null
        && (!page.isTruncated() || (token != null && !token.isEmpty()));
  }

  /** Some servers do not quote their entity tags. */
  private static boolean isCompleteTag(@Nullable String eTag) {
    return eTag != null && eTag.matches("(W/)?\".*\"|[^\"]+");
  }
}
