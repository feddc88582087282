package io.deltaspan.storage;

/** The nodes, on distinct machines, that hold a durable copy of one part. */
public record PartPlacement(int partIndex, int sizeBytes, int[] nodeIds) {}
