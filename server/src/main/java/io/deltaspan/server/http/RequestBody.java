package io.deltaspan.server.http;

import io.deltaspan.api.BodyLimit;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** The body of a request, while it arrives. A body that is cut off fails instead of ending. */
final class RequestBody extends InputStream {
  private final HttpConnection connection;
  private final HttpRequest head;
  private BodyLimit limit = BodyLimit.SMALL;
  private @Nullable HttpContent content;
  private volatile boolean hasLastContent;
  private long readBytes;

  RequestBody(HttpConnection connection, HttpRequest head) {
    this.connection = connection;
    this.head = head;
  }

  /**
   * Fails with {@code TOO_LARGE} if the declared length exceeds the limit, or later if a read does.
   */
  void applyLimit(BodyLimit newLimit) {
    limit = newLimit;
    limit.checkSize(HttpUtil.getContentLength(head, 0L));
  }

  long getReadBytes() {
    return readBytes;
  }

  /** Returns whether nothing of this request remains to be received. Thread-safe. */
  boolean isRead() {
    return hasLastContent;
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xff;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    while (content == null || !content.content().isReadable()) {
      if (hasLastContent) {
        return -1;
      }
      if (content == null && HttpUtil.is100ContinueExpected(head)) {
        connection.sendContinue();
      }
      releaseContent();
      content = connection.takeContent();
      hasLastContent = content instanceof LastHttpContent;
    }
    int count = Math.min(length, content.content().readableBytes());
    readBytes += count;
    limit.checkSize(readBytes);
    content.content().readBytes(bytes, offset, count);
    return count;
  }

  void releaseContent() {
    if (content != null) {
      content.release();
      content = null;
    }
  }
}
