package io.deltaspan.transport.exchange;

import io.deltaspan.common.ByteReader;

/**
 * A message inside an exchange group. {@code source} and {@code destination} are ranks for {@code
 * FRAME} and {@code CREDIT}, and member indexes otherwise. {@code sequence} numbers the frames from
 * one rank to another within a superstep. The last reader of {@code payload} runs {@code recycler}.
 */
public record GroupMessage(
    Kind kind,
    long superstep,
    int source,
    int destination,
    int sequence,
    byte[] payload,
    int length,
    Runnable recycler) {
  public static final Runnable NO_RECYCLER = () -> {};

  /** The order of the constants is part of the wire protocol. */
  enum Kind {
    /** Whole records. */
    FRAME,
    /** The number of frame bytes that the source has consumed. */
    CREDIT,
    /** The barrier contribution of the source's subtree. */
    ARRIVAL,
    /** The barrier result for the destination's subtree. */
    RELEASE,
    /** The failure that aborted the group. */
    ABORT,
    /** Asks whether the destination has closed the group. */
    PROBE,
    /** Answers a probe: the source sends nothing more in this group. */
    CLOSED,
    /** Small frames, with their own sources and destinations. */
    BUNDLE
  }

  GroupMessage(Kind kind, long superstep, int source, int destination, byte[] payload) {
    this(kind, superstep, source, destination, 0, payload, payload.length, NO_RECYCLER);
  }

  ByteReader openPayload() {
    return new ByteReader(payload, 0, length);
  }
}
