package io.deltaspan.format;

/** Receives the parts of an artifact; {@code worker::writePart} is one. */
@FunctionalInterface
public interface PartSink {
  /** Writes the part with the {@link io.deltaspan.common.PartId} {@code partId}, at most once. */
  void writePart(int partId, byte[] content);
}
