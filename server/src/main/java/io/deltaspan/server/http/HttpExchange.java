package io.deltaspan.server.http;

import io.deltaspan.api.ApiRevision;
import io.deltaspan.api.ClusterHeaders;
import io.deltaspan.api.ErrorResponse;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.ClusterAffiliation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One request and its response. One thread uses it, and may block. */
final class HttpExchange implements AutoCloseable {
  static final long UNKNOWN_SIZE = -1;

  /** A response holds two such blocks: one that is being sent, and one that is being filled. */
  private static final int BLOCK_BYTES = 128 << 10;

  /** A message may quote the request. */
  private static final int MAX_MESSAGE_LENGTH = 16 << 10;

  /** A browser runs only the dashboard's own files, and stores no response. */
  private static final Map<String, String> SECURITY_HEADERS =
      Map.of(
          "Content-Security-Policy",
              "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
          "X-Content-Type-Options", "nosniff",
          "Cache-Control", "no-store");

  private final HttpConnection connection;
  private final HttpRequest head;
  private final RequestBody body;
  private HttpResponse response = createResponse(200);
  private ClusterAffiliation affiliation = ClusterAffiliation.NONE;
  private @Nullable ByteBuf block;
  private @Nullable ChannelFuture lastWrite;
  private boolean isComplete;

  HttpExchange(HttpConnection connection, HttpRequest head) {
    this.connection = connection;
    this.head = head;
    body = new RequestBody(connection, head);
  }

  HttpRequest getHead() {
    return head;
  }

  RequestBody getBody() {
    return body;
  }

  /** Any thread may call this; see {@link HttpConnection#isActive}. */
  boolean isActive() {
    return connection.isActive();
  }

  void setAffiliation(ClusterAffiliation affiliation) {
    this.affiliation = affiliation;
  }

  int getStatus() {
    return response.status().code();
  }

  private static HttpResponse createResponse(int status) {
    HttpResponse created =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
    SECURITY_HEADERS.forEach(created.headers()::set);
    created.headers().set(ApiRevision.HEADER, ApiRevision.CURRENT);
    return created;
  }

  void sendNoContent() {
    response = createResponse(204);
    writeBlock(true);
  }

  /** Nothing is sent until a block is full, so an earlier failure can still get its own status. */
  void sendContent(String contentType, long sizeBytes, Route.ContentWriter writer)
      throws IOException {
    response.headers().set("Content-Type", contentType);
    if (sizeBytes != UNKNOWN_SIZE) {
      HttpUtil.setContentLength(response, sizeBytes);
    }
    writer.writeTo(new BlockStream());
    awaitLastWrite();
    writeBlock(true);
  }

  /** Sends what the writer of {@link #sendContent} has written, and with that the status. */
  void flushContent() throws IOException {
    awaitLastWrite();
    writeBlock(false);
  }

  /**
   * Does not block. A response that has begun stays incomplete, and is cut off by {@link #close}.
   */
  void sendError(DeltaspanException error, int retryAfterSeconds) {
    if (lastWrite != null) {
      return;
    }
    response = createResponse(error.getCode().getHttpStatus());
    response.headers().set("Content-Type", "application/json");
    if (error.getCode() == ErrorCode.BUSY) {
      response.headers().set("Retry-After", retryAfterSeconds);
    } else if (error.getCode() == ErrorCode.UNAUTHORIZED) {
      response.headers().set("WWW-Authenticate", "Bearer");
    }
    String message = error.getMessage();
    if (message.length() > MAX_MESSAGE_LENGTH) {
      message = message.substring(0, MAX_MESSAGE_LENGTH) + "...";
    }
    releaseBlock();
    block = Unpooled.wrappedBuffer(Json.encode(new ErrorResponse(error.getCode(), message)));
    writeBlock(true);
  }

  /** Ends the exchange without blocking. */
  void refuseAsBusy(String reason) {
    sendError(new DeltaspanException(ErrorCode.BUSY, reason + "; retry later"), 1);
    close();
  }

  private void awaitLastWrite() throws IOException {
    if (lastWrite != null) {
      connection.awaitWrite(lastWrite);
    }
  }

  private void writeBlock(boolean isLast) {
    ByteBuf content = block == null ? Unpooled.EMPTY_BUFFER : block;
    block = null;
    if (lastWrite == null) {
      if (affiliation.hasLeader() && affiliation.clusterId() != null) {
        response.headers().set(ClusterHeaders.CLUSTER_ID, affiliation.clusterId());
        if (affiliation.seesOtherCluster()) {
          response.headers().set(ClusterHeaders.OTHER_CLUSTER, true);
        }
      }
      boolean supportsChunks = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
      if (!HttpUtil.isContentLengthSet(response)) {
        if (isLast) {
          HttpUtil.setContentLength(response, content.readableBytes());
        } else {
          HttpUtil.setTransferEncodingChunked(response, supportsChunks && !isHeadRequest());
        }
      }
      HttpUtil.setKeepAlive(
          response, supportsChunks && HttpUtil.isKeepAlive(head) && body.isRead());
      var _ = connection.getChannel().write(response);
    }
    if (isHeadRequest()) {
      content.release();
      content = Unpooled.EMPTY_BUFFER;
    }
    lastWrite =
        connection
            .getChannel()
            .writeAndFlush(
                isLast ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content));
    isComplete = isLast;
  }

  private boolean isHeadRequest() {
    return head.method().equals(HttpMethod.HEAD);
  }

  private void releaseBlock() {
    if (block != null) {
      block.release();
      block = null;
    }
  }

  @Override
  public void close() {
    releaseBlock();
    body.releaseContent();
    if (isComplete && lastWrite != null) {
      connection.finishRequest(lastWrite, HttpUtil.isKeepAlive(response), body.isRead());
    } else {
      connection.abort();
    }
  }

  private final class BlockStream extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int end = offset + length; offset < end; ) {
        if (block == null) {
          int capacity = lastWrite == null ? Math.min(length, BLOCK_BYTES) : BLOCK_BYTES;
          block = connection.getChannel().alloc().ioBuffer(capacity, BLOCK_BYTES);
        }
        int count = Math.min(end - offset, block.maxWritableBytes());
        block.writeBytes(bytes, offset, count);
        offset += count;
        if (block.maxWritableBytes() == 0) {
          awaitLastWrite();
          writeBlock(false);
        }
      }
    }
  }
}
