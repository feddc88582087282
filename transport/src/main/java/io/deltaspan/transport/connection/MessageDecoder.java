package io.deltaspan.transport.connection;

import io.deltaspan.common.ByteReader;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Reassembles messages from a byte stream, copying each payload once. */
final class MessageDecoder {
  private static final Message.Type[] TYPES = Message.Type.values();

  private final byte[] prefix = new byte[Message.PREFIX_BYTES];
  private int prefixPosition;
  private @Nullable Message message;
  private int headerPosition;
  private int payloadPosition;

  /** Returns the next message, or null once {@code input} is exhausted. */
  @Nullable Message readMessage(ByteBuf input, int maxPayloadBytes) {
    Message current = message;
    if (current == null) {
      prefixPosition = fillArray(input, prefix, prefixPosition);
      if (prefixPosition < prefix.length) {
        return null;
      }
      current = allocateMessage(maxPayloadBytes);
      message = current;
    }
    headerPosition = fillArray(input, current.header(), headerPosition);
    payloadPosition = fillArray(input, current.payload(), payloadPosition);
    if (headerPosition < current.header().length || payloadPosition < current.length()) {
      return null;
    }
    message = null;
    prefixPosition = 0;
    headerPosition = 0;
    payloadPosition = 0;
    return current;
  }

  boolean hasPartialMessage() {
    return prefixPosition > 0;
  }

  private Message allocateMessage(int maxPayloadBytes) {
    ByteReader fields = new ByteReader(prefix);
    int length = fields.getInt();
    int headerLength = fields.getByte();
    int typeIndex = fields.getByte();
    if (length < 0 || length > maxPayloadBytes || typeIndex >= TYPES.length) {
      throw new IllegalArgumentException(
          "malformed message: type %d, payload of %d bytes (limit %d)"
              .formatted(typeIndex, length, maxPayloadBytes));
    }
    return new Message(TYPES[typeIndex], new byte[headerLength], new byte[length]);
  }

  private static int fillArray(ByteBuf input, byte[] target, int position) {
    int count = Math.min(input.readableBytes(), target.length - position);
    input.readBytes(target, position, count);
    return position + count;
  }
}
