package io.deltaspan.transport;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** A step cannot use one peer: its link is broken or silent, or it cannot store a replica. */
public final class PeerUnreachableException extends DeltaspanException {
  private final String peerAddress;

  public PeerUnreachableException(String peerAddress, String cause) {
    super(ErrorCode.UNAVAILABLE, "node " + peerAddress + " is unavailable: " + cause);
    this.peerAddress = peerAddress;
  }

  public String getPeerAddress() {
    return peerAddress;
  }
}
