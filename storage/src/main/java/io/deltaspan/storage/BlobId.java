package io.deltaspan.storage;

/** One part of an artifact. Artifact ids are never reused, so an id has one content forever. */
public record BlobId(long artifactId, int partIndex) {}
