package io.deltaspan.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** What can happen to one request to an {@link S3Server}. */
public enum S3Fault {
  LOST_REQUEST,
  LOST_REPLY,
  CUT_HEADERS,
  /** Cuts the headers of a reply without a body. */
  CUT_BODY,
  DELAY,
  SERVER_ERROR,
  /** A read that starts after the first byte gets status 200 and other bytes. */
  IGNORED_RANGE,
  /** The only fault that a client does not retry. */
  ACCESS_DENIED;

  private static final int MAX_DELAY_MILLIS = 200;

  /** Returns the bytes that the client receives. */
  public byte[] answerRequest(S3Request request, RandomGenerator random)
      throws IOException, InterruptedException {
    return switch (this) {
      case LOST_REQUEST -> new byte[0];
      case LOST_REPLY -> Arrays.copyOf(request.forwardToServer(), 0);
      case CUT_HEADERS, CUT_BODY -> {
        byte[] reply = request.forwardToServer();
        int headLength = countHeadBytes(reply);
        boolean cutsBody = this == CUT_BODY && headLength < reply.length;
        yield Arrays.copyOf(
            reply,
            cutsBody ? random.nextInt(headLength, reply.length) : random.nextInt(1, headLength));
      }
      case DELAY -> {
        Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
        yield request.forwardToServer();
      }
      case SERVER_ERROR -> request.createError(500, "InternalError");
      case IGNORED_RANGE -> {
        byte[] reply = request.forwardToServer();
        if (request.findHeader("Range").orElse("bytes=0-").startsWith("bytes=0-")) {
          yield reply;
        }
        int bodyLength = reply.length - countHeadBytes(reply);
        yield ("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: "
                + bodyLength
                + S3Request.HEAD_END
                + "7".repeat(bodyLength))
            .getBytes(ISO_8859_1);
      }
      case ACCESS_DENIED -> request.createError(403, "AccessDenied");
    };
  }

  private static int countHeadBytes(byte[] reply) {
    return new String(reply, ISO_8859_1).indexOf(S3Request.HEAD_END) + S3Request.HEAD_END.length();
  }
}
