package io.deltaspan.filestore;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;

/**
 * A byte range of one version of an object. It continues after a cut connection, unlike the SDK.
 */
final class S3InputStream extends InputStream {
  /** Consecutive requests that may fail before their first byte. */
  private static final int MAX_FAILURE_COUNT = 4;

  private final S3Bucket bucket;
  private final String objectKey;
  private final String version;
  private final long endOffset;
  private long offset;
  private @Nullable ResponseInputStream<?> response;

  S3InputStream(S3Bucket bucket, String objectKey, String version, long offset, long endOffset) {
    this.bucket = bucket;
    this.objectKey = objectKey;
    this.version = version;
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
      if (response == null) {
        String range = "bytes=" + offset + "-" + (endOffset - 1);
        response =
            bucket.sendRequest(
                objectKey,
                client ->
                    client.getObject(
                        get ->
                            get.bucket(bucket.getName())
                                .key(objectKey)
                                .ifMatch(version)
                                .range(range)));
      }
      try {
        int count = response.read(bytes, start, length);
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

  /** Keeps the connection only if the whole response has been read. */
  @Override
  public void close() throws IOException {
    ResponseInputStream<?> open = response;
    response = null;
    if (open != null && offset < endOffset) {
      open.abort();
    } else if (open != null) {
      open.close();
    }
  }
}
