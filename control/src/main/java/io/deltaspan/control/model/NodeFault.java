package io.deltaspan.control.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Why stages leave out the machine of a node that answers.
 *
 * @param address the node whose check failed
 * @param peerAddress the other end of a broken link
 * @param detail the measurement, for operators
 * @param repeatCount how often the exclusion's duration has doubled
 * @param ended whether the exclusion is over, and is only remembered for the next one's duration
 */
public record NodeFault(
    Kind kind,
    String address,
    @Nullable String peerAddress,
    String detail,
    int repeatCount,
    boolean ended) {
  /** The API shows these names in lower case. */
  public enum Kind {
    SLOW_DISK,
    HUNG_DISK,
    FAILING_DISK,
    FULL_DISK,
    SLOW_NODE,
    SLOW_LINK,
    PACKET_LOSS,
    BROKEN_LINK;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public NodeFault(Kind kind, String address, String detail) {
    this(kind, address, null, detail, 0, false);
  }

  public static NodeFault createBrokenLink(String address, String peerAddress, String detail) {
    return new NodeFault(Kind.BROKEN_LINK, address, peerAddress, detail, 0, false);
  }

  public NodeFault replaceRepeatCount(int count) {
    return new NodeFault(kind, address, peerAddress, detail, count, ended);
  }

  public NodeFault markEnded() {
    return new NodeFault(kind, address, peerAddress, detail, repeatCount, true);
  }
}
