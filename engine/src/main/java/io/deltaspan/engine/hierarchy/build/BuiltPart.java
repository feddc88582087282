package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What the next level needs of the part of a cell or group. The part stores it beside its sweep, so
 * that a later build, or a later stage of this one, need not contract the same input again.
 *
 * @param inputDigest identifies everything from which the part was contracted
 * @param inputEdgeCount the edges of a cell before pruning, of which a two-way row has two; 0 for a
 *     group
 * @param core the graph that remains
 */
public record BuiltPart(UUID inputDigest, long inputEdgeCount, long sweepArcCount, CoreCell core) {
  private static final String INPUT = "input";

  /**
   * Returns the first 128 bits of the SHA-256 of the arithmetic and of what {@code input} writes.
   */
  static UUID digestInput(SnapshotLayout layout, Consumer<ByteWriter> input) {
    ByteWriter output =
        new ByteWriter()
            .putByte(layout.directed() ? 1 : 0)
            .putByteArray(Json.encode(layout.weightFormat()));
    input.accept(output);
    ByteReader digest = new ByteReader(Hashing.computeSha256(output.toByteArray()));
    return new UUID(digest.getLong(), digest.getLong());
  }

  /** Begins the part with the sections that {@link #readPart} reads. */
  Part.Writer beginPart(boolean directed) {
    Part.Writer part = core.writeGraph(directed);
    part.openSection(INPUT)
        .putLong(inputDigest.getMostSignificantBits())
        .putLong(inputDigest.getLeastSignificantBits())
        .putVarLong(inputEdgeCount)
        .putVarLong(sweepArcCount);
    return part;
  }

  /**
   * Reads only the header of a part and the sections that it needs. Returns nothing for a part of
   * version 1, or one whose digest is not accepted.
   */
  public static Optional<BuiltPart> readPart(
      PartSource index, int partIndex, int wordCount, Predicate<UUID> acceptsDigest) {
    return Part.readSection(index, partIndex, INPUT)
        .flatMap(
            input -> {
              UUID digest = new UUID(input.getLong(), input.getLong());
              return acceptsDigest.test(digest)
                  ? Optional.of(
                      new BuiltPart(
                          digest,
                          input.getVarLong(),
                          input.getVarLong(),
                          CoreCell.readCore(index, partIndex, wordCount)))
                  : Optional.empty();
            });
  }
}
