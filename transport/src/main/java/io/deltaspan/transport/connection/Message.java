package io.deltaspan.transport.connection;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.transport.exchange.GroupMessage;

/**
 * The unit of a connection. On the wire: payload length (4 bytes, little endian), header length (1
 * byte), type (1 byte), header, payload. {@code recycler} runs once the payload has been copied.
 */
public record Message(
    Type type, byte[] header, byte[] payload, int length, Runnable recycler, long createdNanos) {
  static final int PREFIX_BYTES = 6;
  public static final int MAX_HEADER_BYTES = 255;
  public static final byte[] EMPTY = new byte[0];

  /** The order of the constants is part of the wire protocol. */
  public enum Type {
    HELLO,
    CHALLENGE,
    PROOF,
    /** Asks for an acknowledgment. */
    PING,
    /** The number of messages that the accepting side has received. */
    ACKNOWLEDGMENT,
    REQUEST,
    RESPONSE,
    FAILURE,
    /** The response is large; the caller fetches it over its bulk connection. */
    RESPONSE_READY,
    FETCH,
    EXCHANGE,
    /** The sender has found its earlier connections dropped. */
    RESET,
    /** The call has ended without its response, which the caller will not fetch. */
    DISCARD
  }

  public Message(Type type, byte[] header, byte[] payload, int length, Runnable recycler) {
    this(type, header, payload, length, recycler, System.nanoTime());
  }

  public Message(Type type, byte[] header, byte[] payload) {
    this(type, header, payload, payload.length, GroupMessage.NO_RECYCLER);
  }

  /** Creates a message whose header is one number. */
  public Message(Type type, long number, byte[] payload) {
    this(type, new ByteWriter(Long.BYTES).putLong(number).toByteArray(), payload);
  }

  long getWireBytes() {
    return (long) PREFIX_BYTES + header.length + length;
  }
}
