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
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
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

/**
 * One request and its response. One thread uses it, and may block. For a {@link LongRead}, the I/O
 * thread also calls the synchronized methods.
 */
final class HttpExchange implements AutoCloseable {
  /** Sends and releases a block of a response's content. */
  interface BlockSink {
    void sendBlock(ByteBuf block, boolean isLast) throws IOException;
  }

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
  private BlockSink sink = this::writeChunk;
  private volatile @Nullable ChannelFuture lastWrite;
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

  Channel getChannel() {
    return connection.getChannel();
  }

  /** Returns whether the client names {@code contentType}, and can receive it in chunks. */
  boolean acceptsType(String contentType) {
    return supportsChunks()
        && !isHeadRequest()
        && head.headers().containsValue("Accept", contentType, true);
  }

  private boolean supportsChunks() {
    return !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
  }

  synchronized void setHeader(String name, String value) {
    response.headers().set(name, value);
  }

  /** Returns whether the response is unfinished, and the connection has taken all of it so far. */
  synchronized boolean isWritable() {
    ChannelFuture write = lastWrite;
    return !isComplete && (write == null || write.isSuccess());
  }

  void abortConnection() {
    connection.abort();
  }

  /** Only a write shows whether a client that has closed its side of the connection has gone. */
  synchronized void probeHalfClosedClient() {
    if (lastWrite == null && supportsChunks() && connection.hasInputEnded()) {
      connection.sendContinue();
    }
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
    writeChunk(Unpooled.EMPTY_BUFFER, true);
  }

  /** Nothing is sent until a block is full, so an earlier failure can still get its own status. */
  void sendContent(String contentType, long sizeBytes, Route.ContentWriter writer)
      throws IOException {
    response.headers().set("Content-Type", contentType);
    if (sizeBytes != UNKNOWN_SIZE) {
      HttpUtil.setContentLength(response, sizeBytes);
    }
    writeBlocks(writer, this::writeChunk);
  }

  /** Passes each block of {@code writer} to {@code blockSink} once the previous one is sent. */
  void writeBlocks(Route.ContentWriter writer, BlockSink blockSink) throws IOException {
    sink = blockSink;
    writer.writeTo(new BlockStream());
    sendBlock(true);
  }

  /** Sends what the writer of {@link #sendContent} has written, and with that the status. */
  void flushContent() throws IOException {
    sendBlock(false);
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
    writeChunk(Unpooled.wrappedBuffer(Json.encode(describeError(error))), true);
  }

  static ErrorResponse describeError(DeltaspanException error) {
    String message = error.getMessage();
    if (message.length() > MAX_MESSAGE_LENGTH) {
      message = message.substring(0, MAX_MESSAGE_LENGTH) + "...";
    }
    return new ErrorResponse(error.getCode(), message);
  }

  /** Ends the exchange without blocking. */
  void refuseAsBusy(String reason) {
    sendError(new DeltaspanException(ErrorCode.BUSY, reason + "; retry later"), 1);
    close();
  }

  private void sendBlock(boolean isLast) throws IOException {
    ChannelFuture write = lastWrite;
    if (write != null) {
      connection.awaitWrite(write);
    }
    ByteBuf content = block == null ? Unpooled.EMPTY_BUFFER : block;
    block = null;
    sink.sendBlock(content, isLast);
  }

  /** Sends and releases {@code content}, after the headers if it is the first. Does not block. */
  synchronized void writeChunk(ByteBuf content, boolean isLast) {
    if (lastWrite == null) {
      if (affiliation.hasLeader() && affiliation.clusterId() != null) {
        response.headers().set(ClusterHeaders.CLUSTER_ID, affiliation.clusterId());
        if (affiliation.seesOtherCluster()) {
          response.headers().set(ClusterHeaders.OTHER_CLUSTER, true);
        }
      }
      if (!HttpUtil.isContentLengthSet(response)) {
        if (isLast) {
          HttpUtil.setContentLength(response, content.readableBytes());
        } else {
          HttpUtil.setTransferEncodingChunked(response, supportsChunks() && !isHeadRequest());
        }
      }
      HttpUtil.setKeepAlive(
          response, supportsChunks() && HttpUtil.isKeepAlive(head) && body.isRead());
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
                isLast ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content))
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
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
  public synchronized void close() {
    releaseBlock();
    body.releaseContent();
    ChannelFuture write = lastWrite;
    if (isComplete && write != null) {
      connection.finishRequest(write, HttpUtil.isKeepAlive(response), body.isRead());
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
          sendBlock(false);
        }
      }
    }
  }
}
