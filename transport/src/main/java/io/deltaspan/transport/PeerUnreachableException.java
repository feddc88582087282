package io.deltaspan.transport;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** The link from {@code observerAddress} to {@code peerAddress} broke or timed out. */
public final class PeerUnreachableException extends DeltaspanException {
  private final String observerAddress;
  private final String peerAddress;

  PeerUnreachableException(String observerAddress, String peerAddress, String message) {
    super(ErrorCode.UNAVAILABLE, message);
    this.observerAddress = observerAddress;
    this.peerAddress = peerAddress;
  }

  /** Returns the node that detected the failure. It need not be the node that throws. */
  public String getObserverAddress() {
    return observerAddress;
  }

  public String getPeerAddress() {
    return peerAddress;
  }
}
