package io.deltaspan.storage;

/** A node that holds blobs. A node that loses its disk returns under a new {@code id}. */
public record StorageNode(int id, String machine, String address) {}
