package io.deltaspan.transport;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** The link to {@code peerAddress} broke or timed out. */
public final class PeerUnreachableException extends DeltaspanException {
  private final String peerAddress;
  private final boolean relayed;

  public PeerUnreachableException(String peerAddress, String message) {
    this(peerAddress, message, false);
  }

  PeerUnreachableException(String peerAddress, String message, boolean relayed) {
    super(ErrorCode.UNAVAILABLE, message);
    this.peerAddress = peerAddress;
    this.relayed = relayed;
  }

  /** Returns whether another node observed the failure, so that this node's link may be intact. */
  public boolean isRelayed() {
    return relayed;
  }

  public String getPeerAddress() {
    return peerAddress;
  }
}
