package io.deltaspan.storage;

/**
 * A node that holds blobs. A node that loses its disk returns under a new {@code id}.
 *
 * @param zone the rack or availability zone; the machine's name if none was given
 * @param diskBytes the size of the file system that holds its data directory, or 0 if unknown
 */
public record StorageNode(int id, String machine, String zone, String address, long diskBytes) {}
