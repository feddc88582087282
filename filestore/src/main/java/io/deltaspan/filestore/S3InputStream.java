package io.deltaspan.filestore;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * A byte range of one version of an object. It continues after a cut connection, unlike the SDK.
 */
final class S3InputStream extends InputStream {
  /** Consecutive requests that may fail before their first byte. */
  private static final int MAX_FAILURE_COUNT = 4;

  private final S3Bucket bucket;
  private final String objectKey;
  private final FileStore.FileInfo file;
  private final long endOffset;
  private long offset;
  private @Nullable ResponseInputStream<GetObjectResponse> response;

  S3InputStream(
      S3Bucket bucket, String objectKey, FileStore.FileInfo file, long offset, long endOffset) {
    this.bucket = bucket;
    this.objectKey = objectKey;
    this.file = file;
    this.offset = offset;
    this.endOffset = endOffset;
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    if (length == 0 || offset >= endOffset) {
      return length == 0 ? 0 : -1;
    }
    for (int failureCount = 1; ; failureCount++) {
      boolean isNew = response == null;
      if (response == null) {
        response = requestRange();
      }
      try {
        if (isNew) {
          requireListedSize(response.response());
        }
        int count = response.read(bytes, start, (int) Math.min(length, endOffset - offset));
        if (count < 0) {
          throw new EOFException("the response ended at byte " + offset);
        }
        offset += count;
        return count;
      } catch (IOException | UncheckedIOException | SdkException failure) {
        close();
        if (failureCount == MAX_FAILURE_COUNT) {
          throw bucket.createUnavailable(objectKey, failure);
        }
      }
    }
  }

  private ResponseInputStream<GetObjectResponse> requestRange() throws IOException {
    String range = "bytes=" + offset + "-" + (endOffset - 1);
    return bucket.sendRequest(
        objectKey,
        client ->
            client.getObject(
                get ->
                    get.bucket(bucket.getName())
                        .key(objectKey)
                        .ifMatch(file.version())
                        .range(range)));
  }

  /** The size of {@code file} may come from a reply to HEAD that was cut inside Content-Length. */
  private void requireListedSize(GetObjectResponse reply) throws IOException {
    String size =
        reply.contentRange() != null
            ? reply.contentRange().substring(reply.contentRange().indexOf('/') + 1)
            : Objects.toString(reply.contentLength(), "*");
    if (!size.equals("*") && !size.equals(String.valueOf(file.sizeBytes()))) {
      throw new IOException(
          "replies give its size as %d and as %s bytes".formatted(file.sizeBytes(), size));
    }
  }

  /** Keeps the connection only if the whole response has been read. */
  @Override
  public void close() throws IOException {
    ResponseInputStream<GetObjectResponse> open = response;
    response = null;
    if (open != null && (offset < endOffset || open.response().contentRange() == null)) {
      open.abort();
    } else if (open != null) {
      open.close();
    }
  }
}
