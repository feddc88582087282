package io.deltaspan.transport;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** The link to {@code peerAddress} broke or timed out. */
public final class PeerUnreachableException extends DeltaspanException {
  private final String peerAddress;

  public PeerUnreachableException(String peerAddress, String message) {
    super(ErrorCode.UNAVAILABLE, message);
    this.peerAddress = peerAddress;
  }

  public String getPeerAddress() {
    return peerAddress;
  }
}
