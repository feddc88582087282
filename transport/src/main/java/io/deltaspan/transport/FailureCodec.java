package io.deltaspan.transport;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** The wire form of a failure: its code, its message and, if any, the unreachable peer. */
public final class FailureCodec {
  private FailureCodec() {}

  public static byte[] encode(DeltaspanException failure) {
    ByteWriter output =
        new ByteWriter().putString(failure.getCode().name()).putString(failure.getMessage());
    if (failure instanceof PeerUnreachableException link) {
      output.putString(link.getPeerAddress());
    }
    return output.toByteArray();
  }

  public static DeltaspanException decode(ByteReader input) {
    ErrorCode code = ErrorCode.valueOf(input.getString());
    String message = input.getString();
    return input.hasRemaining()
        ? new PeerUnreachableException(input.getString(), message, /* relayed= */ true)
        : new DeltaspanException(code, message);
  }
}
