package io.deltaspan.transport;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** The link to {@code peerAddress} broke or timed out. */
public final class PeerUnreachableException extends DeltaspanException {
  /** Ends the message of a failure that a new connection to the same peer will not have. */
  public static final String DROPPED_REASON = "the connection was dropped silently";

  /** Ends the message of a failure whose address led to a node that advertises another one. */
  public static final String MISDIRECTED_REASON = " responds at that address";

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

  /**
   * Returns whether {@code failure} is that of a dropped connection of this node to a healthy peer.
   */
  public static boolean isDropped(DeltaspanException failure) {
    return failure instanceof PeerUnreachableException link
        && !link.relayed
        && link.getMessage().endsWith(DROPPED_REASON);
  }

  public boolean isMisdirected() {
    return getMessage().endsWith(MISDIRECTED_REASON);
  }

  public String getPeerAddress() {
    return peerAddress;
  }
}
