package io.deltaspan.storage;

/**
 * A written part, and the nodes, on distinct machines, that hold a durable copy of it.
 *
 * @param digest see {@link Manifest#computeDigest}
 */
public record PartPlacement(int partId, int sizeBytes, long digest, int[] nodeIds) {}
